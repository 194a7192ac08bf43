#!/usr/bin/python3
"""sum_up.py FOLDER STAGE... prints a line for each stage, and the count of tests.

FOLDER/STAGE/ holds JUnit files, and a `verdict`: the stage's exit status and its seconds.
"""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcome(case):
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    ran = case.find("skipped") is None and case.get("status") != "disabled"
    return "passed" if ran else "skipped"


def count_stage(folder, failed):
    """The stage is itself a test if it ran none, as lint, or failed outside them, as a build."""
    reports = map(ElementTree.parse, folder.glob("*.xml"))
    counts = Counter(outcome(case) for report in reports for case in report.iter("testcase"))
    if failed:
        counts["failed"] = max(counts["failed"], 1)
    return counts or Counter(passed=1)


def main(results, *stages):
    print()
    total = Counter()
    for stage in stages:
        folder = Path(results, stage)
        status, seconds = map(int, (folder / "verdict").read_text().split())
        print(f"{stage:6} {'FAILED' if status else 'passed'} in {seconds} s")
        total += count_stage(folder, status != 0)
    skipped = f", {total['skipped']} skipped" if total["skipped"] else ""
    print(f"{total['passed']} passed, {total['failed']} failed{skipped}")
    return 1 if total["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
