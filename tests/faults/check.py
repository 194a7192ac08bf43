#!/usr/bin/python3
"""Judges records, made here or on other machines, against docs/promises.md."""

import argparse
import sys

from checker import PROMISES, TIMED_PROMISES, Record, judge
from checker.figures import describe, figures_of


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--timed", action="store_true", help="also stalls and recovery times")
    options = parser.parse_args()
    promises = PROMISES + (TIMED_PROMISES if options.timed else ())
    figures, broken = [], 0
    for path in options.records:
        record = Record.load(path)
        figures.append(figures_of(record))
        for breach in judge(record, promises):
            print(f"{path}: {breach}")
            broken += 1
    print(*describe(figures), sep="\n")
    print(f"{len(figures)} records, {len(promises)} promises, {broken} breaches")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
