#!/usr/bin/python3
"""Checks that the pages' links and paths lead somewhere, that the lists of the journal's pages and
of the test programs are whole, that the invariants name functions which assert something, and that
the open bugs are the same on their pages, in their index and in the manual."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = "apps bench cmake docs examples include journal packages src tests tools".split()
BUGS = ROOT / "journal" / "bugs"
OPEN_MARK = "**Still open"

LINK = re.compile(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)")
PATH = re.compile(r"`([a-z_0-9]+/[a-z_0-9/.-]*)`")  # Whole, or its end, with any extension or none.
ASSERTION = re.compile(r"`([\w/]+\.cpp)`: `([\w:]+)\(\)`")


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for name, anchor in LINK.findall(page.read_text()):
        target = page.parent / (name or page.name)
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield f"the link to {name}{anchor and '#' + anchor} is broken"


def stale_paths(page: Path, tree: list[Path]) -> Iterator[str]:
    folders = {path.name for path in tree if path.is_dir()}
    for named in map(Path, PATH.findall(page.read_text())):
        is_ours = named.parts[0] in folders
        if is_ours and not any(p.match(str(named)) or p.match(f"{named}.*") for p in tree):
            yield f"there is no {named}"


def linked_from(page: Path, section: str = "") -> set[Path]:
    """What `page` links to: all of it, or only the section whose heading begins with `section`."""
    text = page.read_text()
    if section:
        text = text.partition(f"\n## {section}")[2].partition("\n## ")[0]
    return {(page.parent / name).resolve() for name, _ in LINK.findall(text)}


def unlisted_entries(folder: Path) -> Iterator[str]:
    index = folder / "README.md"
    for entry in sorted(set(folder.glob("*.md")) - linked_from(index) - {index}):
        yield f"{index.relative_to(ROOT)}: it does not list {entry.name}"


def unlisted_programs() -> Iterator[str]:
    """A helper such as tour_physics.py goes by the name of its program."""
    index = ROOT / "tests/programs/README.md"
    listed = set(re.findall(r"`(\w+)`", index.read_text()))
    for path in sorted(index.parent.iterdir()):
        is_source = path.suffix in (".c", ".cpp", ".f90", ".py")
        if is_source and not {path.stem, path.stem.rpartition("_")[0]} & listed:
            yield f"{index.relative_to(ROOT)}: it does not list {path.name}"


def lost_assertions() -> Iterator[str]:
    page = "docs/protocol-invariants.md"
    for name, function in ASSERTION.findall((ROOT / page).read_text()):
        source = ROOT / name if name.startswith("src/") else ROOT / "src/protocol" / name
        text = source.read_text() if source.exists() else ""
        # From its definition to the first brace that is indented no further.
        body = re.search(rf"^( *)\w[^=(\n]* {function}\([^;{{]*{{\n.*?^\1}}", text, re.M | re.S)
        if not body or "BELLOWS_CHECK" not in body[0]:
            yield f"{page}: {name} has no {function}() with an assertion"


def misplaced_bugs() -> Iterator[str]:
    index = BUGS / "README.md"
    pages = set(BUGS.glob("*.md")) - {index}
    marked = {page for page in pages if OPEN_MARK in page.read_text()}
    for lister, section in (index, "Open"), (ROOT / "docs/known-issues.md", ""):
        where = lister.relative_to(ROOT)
        listed = linked_from(lister, section) & pages
        for page in sorted(marked - listed):
            yield f"{where} lacks {page.name}, which is marked as still open"
        for page in sorted(listed - marked):
            yield f"{where} has {page.name}, which is not marked as still open"


def complaints() -> Iterator[str]:
    tree = [path for name in FOLDERS for path in (ROOT / name, *(ROOT / name).rglob("*"))]
    for page in [*ROOT.glob("*.md"), *(path for path in tree if path.suffix == ".md")]:
        # A page of the journal names files as they were when it was written.
        stale = [] if BUGS.parent in page.parents else stale_paths(page, tree)
        for complaint in [*broken_links(page), *stale]:
            yield f"{page.relative_to(ROOT)}: {complaint}"
    yield from unlisted_entries(BUGS.parent)
    yield from unlisted_entries(BUGS)
    yield from unlisted_programs()
    yield from lost_assertions()
    yield from misplaced_bugs()


if __name__ == "__main__":
    sys.exit("\n".join(complaints()) or 0)
