#!/usr/bin/python3
"""Fills the tables and the picture of the README and docs/ from the runs in bench/results.

A page has `<!-- table NAME -->` and `<!-- end -->`. Between them goes bench/results/tables/NAME.md,
in which each `{FILE; START; KEY}` becomes the range of KEY over the lines of bench/results/FILE.txt
that begin with START. A fourth part, `%`, shows a ratio as a percentage. With `median` before it,
the range follows the median.

With --check it writes nothing, and fails if a page is out of date.
"""

import re
import statistics
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
RESULTS = ROOT / "bench" / "results"
TABLE = re.compile(r"(<!-- table (\S+) -->\n).*?(<!-- end -->)", re.DOTALL)
FIGURE = re.compile(r"\{([^{}]+;[^{}]+)\}")


def rounded(value):
    """To two digits, since runs differ by more than the third."""
    value = max(value, 0)  # A stall is measured against a median, so it can come out below zero.
    return f"{value:,.0f}" if value >= 10 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"


def figure(match):
    file, start, key, *unit = (part.strip() for part in match[1].split(";"))
    has_median = unit[:1] == ["median"]
    unit = unit[has_median:]
    lines = (RESULTS / f"{file}.txt").read_text().splitlines()
    values = [
        float(found[1]) * (100 if unit else 1)
        for line in lines
        if line.startswith(start + " ") and (found := re.search(rf"\b{key}=(-?[\d.e+-]+)", line))
    ]
    if not values:
        sys.exit(f"bench/results/{file}.txt has no line of '{start}' with {key}")
    span = "-".join(dict.fromkeys([rounded(min(values)), rounded(max(values))]))
    sign = "".join(unit)
    return f"{rounded(statistics.median(values))}{sign} ({span})" if has_median else span + sign


def table(match):
    template = (RESULTS / "tables" / f"{match[2]}.md").read_text()
    return match[1] + FIGURE.sub(figure, template) + match[3]


def draw_tour():
    from harness.plots import write_tour
    from harness.series import Series, worst_series

    lines = (RESULTS / "tour.txt").read_text().splitlines()
    (series,) = worst_series(Series.parse(line) for line in lines if line.startswith("series "))
    write_tour(series, ROOT / "docs" / "tour.png")


def main(only_checks):
    for page in [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]:
        text = page.read_text()
        filled = TABLE.sub(table, text)
        if filled != text and only_checks:
            sys.exit(f"{page.relative_to(ROOT)} is out of date: run bench/publish.py")
        if filled != text:
            page.write_text(filled)
    if not only_checks:
        draw_tour()


if __name__ == "__main__":
    main("--check" in sys.argv)
