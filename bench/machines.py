#!/usr/bin/python3
"""Plays a scenario on separate machines, with no remote shell. See bench/README.md."""

import argparse
import sys
from pathlib import Path

from apart.client import ClientPart
from apart.host import HostPart
from apart.timetable import NOTICE_S, Timetable
from harness import scenario
from harness.processes import RunFailed


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("part", choices=["host", "client", "report"])
    add("scenario", type=Path, help="its file")
    add("--hosts", type=int, required=True, metavar="N", help="how many there are for nodes")
    add("--out", type=Path, required=True, metavar="DIR", help="for the record")
    add("--job", type=Path, metavar="DIR", help="the job's folder, as this host sees it")
    add("--start", type=float, metavar="T", help="of the first nodes, in Unix time")
    add("--listen", default="127.0.0.1", metavar="ADDRESS", help="this host's")
    add("--link", default="lo", metavar="INTERFACE", help="host: whose bytes are counted")
    add("--index", type=int, help="host: which one this is, from 0")
    add("--local", type=Path, metavar="DIR", help="host: for its nodes' logs and scratch")
    add("--program", choices=["wave", "kestrel"], default="wave")
    add("--notice", type=float, default=NOTICE_S, metavar="S", help="for hosts to read the history")
    add("--ports", metavar="LOW-HIGH", help="client: as for `bellows create`")
    add("--clocks-differ", action="store_true", help="client: time events as they are seen")
    add("--scale", type=float, default=1, help="multiplies every count of nodes")
    add("--set", action="append", default=[], metavar="KEY=TOML", help="override a scenario's key")
    options = parser.parse_args()
    needs = {"host": ["job", "start", "index", "local"], "client": ["job", "start"], "report": []}
    for name in needs[options.part]:
        if getattr(options, name) is None:
            parser.error(f"{options.part} needs --{name}")
    return options


def main():
    options = parse_arguments()
    chosen = scenario.load(options.scenario).overridden(options.set).scaled(options.scale)
    timetable = Timetable(chosen, options.hosts, options.start or 0, options.notice)
    for folder in filter(None, (options.out, options.local)):
        folder.mkdir(parents=True, exist_ok=True)
    if options.part == "report":
        from apart.report import report  # Only this part needs more than Python's own library.

        return report(timetable, options)
    return (HostPart if options.part == "host" else ClientPart)(timetable, options).play()


if __name__ == "__main__":
    try:
        sys.exit(main())
    except RunFailed as error:
        sys.exit(str(error))
