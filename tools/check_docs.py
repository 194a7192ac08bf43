#!/usr/bin/python3
"""Checks that the pages' links and paths lead somewhere, and that the journal's index is whole."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = "apps bench cmake docs examples include journal packages src tests tools".split()

LINK = re.compile(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)")
PATH = re.compile(r"`([a-z_0-9]+/[a-z_0-9/.-]*)`")  # Whole, or its end, with any extension or none.


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    for name, anchor in LINK.findall(page.read_text()):
        target = page.parent / (name or page.name)
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield f"the link to {name}{anchor and '#' + anchor} is broken"


def stale_paths(page, tree):
    folders = {path.name for path in tree if path.is_dir()}
    for named in map(Path, PATH.findall(page.read_text())):
        is_ours = named.parts[0] in folders
        if is_ours and not any(p.match(str(named)) or p.match(f"{named}.*") for p in tree):
            yield f"there is no {named}"


def complaints():
    tree = [path for name in FOLDERS for path in (ROOT / name, *(ROOT / name).rglob("*"))]
    for page in [*ROOT.glob("*.md"), *(path for path in tree if path.suffix == ".md")]:
        for complaint in [*broken_links(page), *stale_paths(page, tree)]:
            yield f"{page.relative_to(ROOT)}: {complaint}"
    index = ROOT / "journal" / "README.md"
    listed = {index.name} | {name for name, _ in LINK.findall(index.read_text())}
    for entry in index.parent.glob("*.md"):
        if entry.name not in listed:
            yield f"journal/README.md: it does not list {entry.name}"


if __name__ == "__main__":
    sys.exit("\n".join(complaints()) or 0)
