#!/usr/bin/python3
"""sum_up.py FOLDER STAGE... prints a line for each stage and each failure, and the count of tests.

FOLDER/STAGE/ holds JUnit files, and a `verdict`: the stage's exit status and its seconds.
`strays` there lists the processes that the stage left behind.
"""

import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

CAUSE_WIDTH = 200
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
    words = f"{message} {printed[trouble.start() :] if trouble else printed[-CAUSE_WIDTH:]}".split()
    return " ".join(words)[:CAUSE_WIDTH]


def name_of(case):
    module, name = case.get("classname"), case.get("name")
    return name if module in (None, "", name) else f"{module}::{name}"


def read_stage(folder, failed):
    """Gives the count of each outcome, and a line for each failure.

    The stage is itself a test if it ran none, as lint, or failed outside them, as a build.
    """
    reports = map(ElementTree.parse, folder.glob("*.xml"))
    cases = [case for report in reports for case in report.iter("testcase")]
    counts = Counter(map(outcome, cases))
    failures = [f"{name_of(case)}: {cause_of(case)}" for case in cases if outcome(case) == "failed"]
    if failed and not failures:
        left = (folder / "strays").read_text().partition("\n")[0][:CAUSE_WIDTH]
        failures = [left or "outside its tests: in a build, a linter or a sanitizer's report"]
        counts["failed"] = 1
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
