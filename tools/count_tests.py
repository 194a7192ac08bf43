#!/usr/bin/python3
"""count_tests.py FOLDER [FAILED_STAGE...] adds up the JUnit files in FOLDER/STAGE/."""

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


def main(results, *failed):
    stages = Path(results).iterdir()
    total = sum((count_stage(stage, stage.name in failed) for stage in stages), Counter())
    skipped = f", {total['skipped']} skipped" if total["skipped"] else ""
    print(f"{total['passed']} passed, {total['failed']} failed{skipped}")


if __name__ == "__main__":
    main(*sys.argv[1:])
