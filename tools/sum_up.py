#!/usr/bin/python3
"""sum_up.py FOLDER STAGE... prints a line for each stage and each failure, and the count of tests.

FOLDER/STAGE/ holds JUnit files, and a `verdict`: the stage's exit status and its seconds.
`strays` there lists the processes that the stage left behind, NAME.failed is the output of a
build or a linter that failed, and `reports/` has what the sanitizers wrote.
"""

import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

CAUSE_WIDTH = 200
# CI keeps only the last 20 lines, so a report gets one long one.
REPORT_WIDTH = 900
REPORTS_SHOWN = 4
ADDRESSES_AND_FOLDERS = re.compile(r"={5,}|0x[0-9a-f]+ in |(?<=[ (])[./][\w./+-]*/")
# Where GoogleTest, a sanitizer or an invariant begins to say what went wrong.
TROUBLE = re.compile(r"^.*(: Failure$|ERROR: |WARNING: Thread|broken invariant|FAILED)", re.M)


def outcome(case):
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    ran = case.find("skipped") is None and case.get("status") != "disabled"
    return "passed" if ran else "skipped"


def cause_of(case):
    """pytest gives it as the message. CTest gives a word at most, and all that was printed."""
    message = next(part for part in case if part.tag in ("failure", "error")).get("message", "")
    printed = case.findtext("system-out", "")
    trouble = TROUBLE.search(printed)
    printed = printed[trouble.start() :] if trouble else printed[-CAUSE_WIDTH:]
    return in_one_line(f"{message} {printed}", CAUSE_WIDTH)


def name_of(case):
    module, name = case.get("classname"), case.get("name")
    return name if module in (None, "", name) else f"{module}::{name}"


def in_one_line(text, width):
    return " ".join(text.split())[:width]


def failed_tools(folder):
    for path in sorted(folder.glob("*.failed")):
        printed = path.read_text(errors="replace")
        error = re.search(r"^.*\berror\b:", printed, re.M)
        cause = in_one_line(printed[error.start() if error else 0 :], CAUSE_WIDTH)
        yield f"in {path.stem}: {cause}"


def sanitizer_reports(folder):
    paths = [path for path in sorted(folder.glob("reports/*")) if path.stat().st_size]
    for number, path in enumerate(paths[:REPORTS_SHOWN], 1):
        lines = ADDRESSES_AND_FOLDERS.sub("", path.read_text(errors="replace")).splitlines()
        # A frame begins with its function and ends with its line. The arguments are in between.
        short = (line if len(line) < 130 else f"{line[:80]}...{line[-40:]}" for line in lines)
        head = in_one_line(" ".join(short), REPORT_WIDTH)
        yield f"in a sanitizer's report, {number} of {len(paths)}, {path.name}: {head}"


def read_stage(folder, failed):
    """Gives the count of each outcome, and a line for each failure.

    The stage is itself a test if it ran none, as lint, or failed outside them, as a build.
    """
    reports = map(ElementTree.parse, folder.glob("*.xml"))
    cases = [case for report in reports for case in report.iter("testcase")]
    counts = Counter(map(outcome, cases))
    failures = [f"{name_of(case)}: {cause_of(case)}" for case in cases if outcome(case) == "failed"]
    if failed:
        failures += [*failed_tools(folder), *sanitizer_reports(folder)]
        failures += [
            left[:CAUSE_WIDTH] for left in (folder / "strays").read_text().splitlines()[:1]
        ]
        failures = failures or ["in CTest or pytest itself, or in a fuzzer or a known seed"]
        counts["failed"] = counts["failed"] or 1
    return counts or Counter(passed=1), failures


def main(results, *stages):
    print()
    total, failures = Counter(), []
    for stage in stages:
        folder = Path(results, stage)
        status, seconds = map(int, (folder / "verdict").read_text().split())
        print(f"{stage:6} {'FAILED' if status else 'passed'} in {seconds} s")
        counts, lines = read_stage(folder, status != 0)
        total += counts
        failures += [f"FAILED {stage} {line}" for line in lines]
    for line in failures:
        print(line)
    skipped = f", {total['skipped']} skipped" if total["skipped"] else ""
    print(f"{total['passed']} passed, {total['failed']} failed{skipped}")
    return 1 if total["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
