#!/usr/bin/python3
"""Checks rules of src/protocol: each piece of shared state has one writer, no predicate arms a
timer, the numbers that steer it are in a tuning.hpp, and copies are ordered in one way."""

import collections
import re
import sys
from pathlib import Path

# What writes each kind of shared state. The compiler keeps the rest of the record to record/draft.
EDITS = {
    "order": r"edit_order\(\)\s*\.(?:set|mutable|clear|add)_(\w+)\(\)?(?:->\w+(_extras))?",
    "record": r"changes\.edit_(\w+)\(()",
    "report": r"edit_report\(\)\s*\.(?:set|mutable|clear|add)_(\w+)\(()",
    # Anyone may ask for a review.
    "state": r"\bstate_?\.(?!needs_review)(\w+)(?: =\s|\.(?:insert|erase|clear|reset|\w+_back))()",
}
# These set the state up before a term or an era has a cursor. Its writers start only after that.
OPENERS = {"recovery.cpp", "fallback.cpp", "succession.cpp"}

# These take turns: a writing's extras are the second's once it has its manifest.
IN_TURN = {"order's extras": {"parts.cpp", "second_copies.cpp"}}

CONSTANT = re.compile(r"constexpr [\w:]+ (k\w+) = [-\d]")
# These describe a format or the hardware, and steer nothing.
FACTS = {
    "kTermShift",
    "kTick",
    "kLevelsInDoubling",
    "kHighestLevel",
    "kLeastCost",
    "kCacheLine",
    "kNoRoom",
}

PREDICATE = re.compile(
    r"^ {0,2}bool (?:\w+::)?((?:is|are|has|may|can|should|knows|do)_\w+)\(", re.M
)
ARMING = re.compile(r"\.(due|after|wake_at)\(")

REPLACED = re.compile(
    r"\b(?:SaveOrder|SaveLevel|[Dd]eput(?:y|ies)|[Ss]tandbys?|Reserve|[Aa]bsentees?)\b"
)


def writers(folder):
    found = collections.defaultdict(set)
    for file in sorted(folder.rglob("*.cpp")):
        for state, edit in EDITS.items() if file.name not in OPENERS else []:
            for field in re.findall(edit, file.read_text()):
                found[f"{state}'s {''.join(field)}"].add(file.name)
    for field, files in found.items():
        if len(files) > 1 and files != IN_TURN.get(field):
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


def constants(folder):
    for file in sorted(folder.rglob("*.?pp")):
        for name in CONSTANT.findall(file.read_text()) if file.name != "tuning.hpp" else []:
            if name not in FACTS:
                yield f"{file.name}: put {name} in its folder's tuning.hpp, with unit and reason"


def second_designs(folder):
    for file in sorted(folder.rglob("*.?pp")):
        for name in sorted(set(REPLACED.findall(file.read_text()))):
            yield f"{file.name}: goals and holders replace {name}; see docs/protocol-saves.md"


def main():
    folder = Path(__file__).resolve().parent.parent / "src/protocol"
    objections = [
        *writers(folder),
        *predicates(folder),
        *constants(folder),
        *second_designs(folder),
    ]
    print(*objections, sep="\n", end="\n" * bool(objections))
    return bool(objections)


if __name__ == "__main__":
    sys.exit(main())
