#!/usr/bin/python3
"""Checks rules of src/protocol: each part of the order and of the record has one writer, and no
predicate arms a timer."""

import collections
import re
import sys
from pathlib import Path

EDIT = re.compile(r"edit_order\(\)\s*\.(?:set|mutable|clear|add)_(\w+)\(\)?(->\w+_deputies)?")
# The compiler keeps the rest of the record to office/draft.
EDIT_OF_RECORD = re.compile(r"changes\.edit_(\w+)\(")
# A recovery rewinds these before the era's order has a cursor. Their writers start only after it.
REWOUND = {"failure/recovery.cpp", "failure/fallback.cpp"}

PREDICATE = re.compile(
    r"^ {0,2}bool (?:\w+::)?((?:is|are|has|may|can|should|knows|do)_\w+)\(", re.M
)
ARMING = re.compile(r"\.(due|after|wake_at)\(")


def writers(folder):
    found = collections.defaultdict(set)
    for file in sorted(folder.rglob("*.cpp")):
        name = str(file.relative_to(folder))
        for field, deputies in EDIT.findall(file.read_text()) if name not in REWOUND else []:
            found["order's " + field + ".deputies" * bool(deputies)].add(name)
        for field in EDIT_OF_RECORD.findall(file.read_text()):
            found["record's " + field].add(name)
    for field, files in found.items():
        if len(files) > 1:
            yield f"the {field} is written by {' and '.join(sorted(files))}"


def body(text, start):
    """Of the function whose declaration begins there; empty if it is only declared."""
    opening = re.compile(r"[{;]").search(text, start).start()
    depth = 0
    for end in range(opening, len(text)):
        depth += {"{": 1, "}": -1}.get(text[end], 0)
        if depth == 0:
            return text[opening:end]
    return ""


def predicates(folder):
    for file in sorted(folder.rglob("*.?pp")):
        text = file.read_text()
        for match in PREDICATE.finditer(text):
            if ARMING.search(body(text, match.start())):
                yield f"{file.name}: {match[1]}() arms a timer; let it ask has_passed()"


def main():
    folder = Path(__file__).resolve().parent.parent / "src/protocol"
    objections = [*writers(folder / "coordinator"), *predicates(folder)]
    print(*objections, sep="\n", end="\n" * bool(objections))
    return bool(objections)


if __name__ == "__main__":
    sys.exit(main())
