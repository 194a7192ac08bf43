#!/usr/bin/python3
"""Measures the bulk data path with real compute, beside its limits. See bench/README.md."""

import argparse
import itertools
import os
import sys
from pathlib import Path

from bulk.scenarios import SCENARIOS, Site
from harness.processes import RunFailed

BIN = Path(__file__).resolve().parent.parent / "build/bin"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="+", choices=["bulk", *SCENARIOS], help="`bulk` is all of them")
    add("--bin", type=Path, default=BIN, metavar="DIR", help="the build to measure")
    add("--beside", type=Path, metavar="DIR", help="another build, to run in turn with it")
    add("--repeats", type=int, default=1)
    add("--node-mib", type=int, default=4096, help="a node's share of the state")
    add("--threads", type=int, default=8)
    add("--lanes", type=int, help="for bulk-saves (default: the node's own choice)")
    add("--nodes", type=int, default=9, help="for bulk-reclaim: how many become two")
    add("--brief", metavar="LABEL", help="print one line for each, as in bench/results")
    arguments = parser.parse_args()
    names = list(SCENARIOS) if "bulk" in arguments.names else arguments.names
    if "bulk-floor" in names and not os.environ.get("OWN_NETWORK"):
        if os.geteuid() != 0:
            sys.exit("bulk-floor makes network namespaces: run this as root")
        script = 'ip link set lo up && OWN_NETWORK=1 exec "$@"'
        os.execvp("unshare", ["unshare", "-n", "sh", "-c", script, "-", sys.executable, *sys.argv])
    limit = BIN / "bulk-limit" if BIN.exists() else arguments.bin.resolve() / "bulk-limit"
    builds = {"": arguments.bin} | ({"-beside": arguments.beside} if arguments.beside else {})
    options = {"bulk-saves": {"lanes": arguments.lanes}, "bulk-reclaim": {"nodes": arguments.nodes}}
    has_failed = False
    for name, _, which in itertools.product(names, range(arguments.repeats), builds):
        site = Site(builds[which].resolve(), limit, arguments.node_mib, arguments.threads)
        try:
            rows = SCENARIOS[name](site, **options.get(name, {}))
        except RunFailed as error:
            print(f"{name}{which} failed: {error}", flush=True)
            has_failed = True
            continue
        if arguments.brief:
            print(name + which, arguments.brief, *(row.brief() for row in rows), flush=True)
        else:
            print(f"{name}{which}: {SCENARIOS[name].__doc__}", *rows, sep="\n  ", flush=True)
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
