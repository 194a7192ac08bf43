#!/usr/bin/python3
"""Checks that includes point only down the layers, and that the pure layers stay pure."""

import re
import sys
from pathlib import Path

# Lowest first. A layer may include its own headers and those of the layers before it.
LAYERS = "base wire grid plan store hdf5 protocol net ledger node cli".split()
CLI_LAYERS = "os show client local slurm report commands".split()  # The same, within src/cli/.

# A seeded simulator runs these, so they touch no socket, clock, thread or disk.
PURE = {"grid", "plan", "protocol"}
IMPURE_HEADER = re.compile(
    r"(chrono|ctime|time\.h|thread|mutex|shared_mutex|condition_variable|future|semaphore|latch"
    r"|barrier|stop_token|pthread\.h|filesystem|fstream|iostream|cstdio|stdio\.h|unistd\.h|fcntl\.h"
    r"|csignal|signal\.h|netdb\.h|poll\.h|asio\.hpp|hdf5\.h|store/posix_disk\.hpp"
    r"|base/environment\.hpp|(sys|netinet|arpa|asio|openssl|curl|spdlog|tbb|hdf5)/.*)"
)

INCLUDE = re.compile(r'\s*#\s*include\s*[<"]([^>"]+)[>"]')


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
    if layer not in LAYERS:
        return f"src/{layer} is not a layer"
    if target in LAYERS and LAYERS.index(target) > LAYERS.index(layer):
        return f"{layer} lies below {target}"
    part, used = path.parts[2], header.removeprefix("cli/").split("/")[0]
    if layer == target == "cli" and part in CLI_LAYERS and used in CLI_LAYERS:
        if CLI_LAYERS.index(used) > CLI_LAYERS.index(part):
            return f"cli/{part} lies below cli/{used}"
    if layer in PURE and IMPURE_HEADER.fullmatch(header):
        return f"{layer} touches no socket, clock, thread or disk"
    return None


def violations(root):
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
