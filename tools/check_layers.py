#!/usr/bin/python3
"""Checks the direction of includes between folders, and that the pure layers stay pure."""

import os
import re
import sys
from pathlib import Path

# The parts of each folder, lowest first. A part may include only itself and those before it. Every
# sub-folder must be listed. Files that are not listed lie above all that is.
ORDER = {
    "src": "base wire grid plan store hdf5 protocol net ledger node hooks bindings cli",
    "src/grid": "tiling call slip float_mode in_copy user_code drafts chapters "
    "coarse frames transit members labels validate reduce engine tile loop skew check",
    "src/plan": "apartness problem geometry planner preemptibles owners",
    "src/protocol": "carrier channels task_clock world copies core bulk member work coordinator",
    "src/store": "disk shelf checkpoint snapshot history publish",
    "src/protocol/work": "tuning tiles save move audit",
    "src/protocol/coordinator": "tuning history record state costs sickness writing save failure "
    "audit resize release",
    "src/node": "computation state",
    "src/cli": "os show client local slurm top report commands parse",
}
LAYERS = ORDER["src"].split()

# A seeded simulator runs these, so they touch no socket, clock, thread or disk.
PURE = {"grid", "plan", "protocol"}
IMPURE_HEADER = re.compile(
    r"(chrono|ctime|time\.h|thread|mutex|shared_mutex|condition_variable|future|semaphore|latch"
    r"|barrier|stop_token|pthread\.h|filesystem|fstream|iostream|cstdio|stdio\.h|unistd\.h|fcntl\.h"
    r"|csignal|signal\.h|netdb\.h|poll\.h|asio\.hpp|hdf5\.h|store/disk/posix_disk\.hpp"
    r"|base/(environment|clock)\.hpp|(sys|netinet|arpa|asio|openssl|curl|spdlog|tbb|hdf5)/.*)"
)

INCLUDE = re.compile(r'\s*#\s*include\s*[<"]([^>"]+)[>"]')


def parts_of(folder):
    return ORDER.get(str(folder), "").split()


def upward(path, header):
    """Says so if the header lies above the file, in the folder where their ways part."""
    folder = Path(os.path.commonpath([path.parent, header.parent]))
    ours, theirs = (Path(file.relative_to(folder).parts[0]).stem for file in (path, header))
    order = parts_of(folder)
    if ours in order and theirs not in order[: order.index(ours) + 1]:
        return f"in {folder}, {ours} lies below {theirs}"
    return None


def objection(path, header):
    """Says why the file at `path`, relative to the root, may not include `header`."""
    top, layer = path.parts[:2]
    target = header.split("/")[0]
    if ".." in header.split("/"):
        return "name headers from the top of src/ or include/"
    if top == "include":
        return "a public header may include only public ones" if target in LAYERS else None
    if top != "src":
        private = target in LAYERS or header.startswith("bellows/detail/")
        return "programs use only the public API" if private else None
    if layer in PURE and IMPURE_HEADER.fullmatch(header):
        return f"{layer} touches no socket, clock, thread or disk"
    return upward(path, Path("src", header)) if target in LAYERS else None


def violations(root):
    for folder in sorted({file.parent.relative_to(root) for file in root.glob("src/*/**/*.?pp")}):
        if folder.name not in parts_of(folder.parent):
            yield f"{folder}: give it a place in ORDER, in tools/check_layers.py"
    for top in ("include", "src", "apps", "examples"):
        for file in sorted((root / top).rglob("*.[ch]pp")):
            path = file.relative_to(root)
            for number, line in enumerate(file.read_text().splitlines(), 1):
                included = INCLUDE.match(line)
                why = included and objection(path, included[1])
                if why:
                    yield f"{path}:{number}: includes {included[1]}, but {why}"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(__file__).resolve().parents[1])) or 0)
