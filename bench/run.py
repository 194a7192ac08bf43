#!/usr/bin/python3
"""Runs benchmark scenarios, and writes JSON, a table and plots. See bench/README.md."""

import argparse
import json
import os
import sys
import time
from dataclasses import asdict, replace
from pathlib import Path

import run_limits
from harness import plots, results, rivals, scenario, tables
from harness.runner import Run, Runner
from harness.series import Series, worst_series

ROOT = Path(__file__).resolve().parent.parent


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="scenarios, suites or files (default: all)")
    add("--list", action="store_true", help="show the scenarios")
    add("--move-by", metavar="A,B", help=f"of {', '.join(plots.STYLES)} (default: the scenario's)")
    add("--repeats", type=int, default=1, help="the table shows the worst")
    add("--skip", type=int, default=0, metavar="N", help="leave out the first N of the repeats")
    add("--parallel", type=int, default=1, help="paced runs at a time, as far as memory allows")
    add("--skew", action="store_true", help="make a few regions 10 to 40 times costlier")
    add("--tcp", choices=["bbr", "cubic"])
    add("--hint", action="store_true", help="tell nodes their link's rate")
    add("--racks", metavar="N:1", help="racks with uplinks so oversubscribed")
    add("--scale", type=float, default=1, help="multiplies every count of nodes")
    add("--set", action="append", default=[], metavar="KEY=TOML", help="override a scenario's key")
    add("--program", choices=["wave", "kestrel"], default="wave")
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    add(
        "--rivals-bin",
        type=Path,
        metavar="DIR",
        help=f"a build of {rivals.COMMIT} (default: make it)",
    )
    add(
        "--out", type=Path, default=ROOT / "out/bench" / time.strftime("%m%d-%H%M%S"), metavar="DIR"
    )
    add("--hosts", type=Path, metavar="FILE", help="run on these hosts instead of the testbed")
    add("--brief", action="store_true", help="print each run as in bench/results")
    add("--series", action="store_true", help="print each superstep's time too")
    add("--report", action="store_true", help="run nothing: report on the runs that are in --out")
    add("--redraw", type=Path, metavar="FILE", help="run nothing: plot what --series printed")
    return parser.parse_args()


def choose(names):
    known = scenario.load_all()
    chosen = []
    for name in names:
        found = (
            [scenario.load(Path(name))]
            if name.endswith(".toml")
            else [each for each in known if name in (each.name, each.suite)]
        )
        chosen += found or sys.exit(f"there is no scenario or suite called {name}: try --list")
    return chosen or known


def vary(base, arguments):
    changes = {}
    if arguments.tcp:
        changes["tcp"] = arguments.tcp
    if arguments.hint:
        changes["hint"] = True
    if arguments.racks:
        changes["oversubscription"] = float(arguments.racks.split(":")[0])
    varied = replace(base.overridden(arguments.set), **changes).scaled(arguments.scale)
    return varied.skewed() if arguments.skew else varied


def runs_of(arguments):
    runs = []
    for each in (vary(base, arguments) for base in choose(arguments.names)):
        methods = (
            arguments.move_by.split(",") if arguments.move_by else [results.OURS, *each.compare]
        )
        if arguments.program != "wave" or arguments.hosts:
            methods = [method for method in methods if method != "mpi"]
        repeats = range(arguments.skip, arguments.repeats)
        runs += [Run(each, method, i) for i in repeats for method in methods]
    return runs


def run(arguments):
    if not arguments.hosts and os.geteuid() != 0:
        sys.exit("the testbed makes network namespaces: run this as root")
    names = {"bellows": "bellows", "program": arguments.program, "wave-mpi": "wave-mpi"}
    programs = {role: str((arguments.bin / name).resolve()) for role, name in names.items()}
    runs = runs_of(arguments)
    for role in ["bellows", "program"] + ["wave-mpi"] * any(r.method == "mpi" for r in runs):
        if not os.path.exists(programs[role]):
            sys.exit(f"{programs[role]} is missing: ./run bench builds it")

    by_method = {each.method: programs for each in runs}
    if wanted := rivals.METHODS.intersection(by_method):
        folder = (arguments.rivals_bin or rivals.build(ROOT)).resolve()
        by_method |= dict.fromkeys(
            wanted, {role: str(folder / name) for role, name in names.items()}
        )

    def show(record):
        line_of = tables.recorded if arguments.brief else tables.every_figure
        print(*map(line_of, results.rows_of([record])), sep="\n", flush=True)

    print(f"{len(runs)} runs, into {arguments.out}", flush=True)
    hosts = arguments.hosts and str(arguments.hosts.resolve())
    return Runner(programs, by_method, arguments.out.resolve(), hosts).run_all(
        runs, arguments.parallel, show
    )


def report(records, arguments):
    rows = results.tabulate(records)
    series = worst_series(Series.of(record) for record in records if not record["failure"])
    (arguments.out / "results.json").write_text(json.dumps(list(map(asdict, rows)), indent=1))
    (arguments.out / "table.md").write_text(tables.markdown(rows))
    (arguments.out / "series.txt").write_text("".join(f"{each}\n" for each in series))
    plots.write_plots(series, arguments.out)
    print()
    if arguments.series:
        print(*series, sep="\n")
    if not arguments.brief:
        print(tables.compact(rows))
    return int(any(row.faults for row in rows))


def main():
    arguments = parse_arguments()
    if arguments.list:
        for each in choose(arguments.names):
            print(f"{each.suite:7} {each.name:14} {each.about}")
        for name, measure in run_limits.SCENARIOS.items():
            print(f"{'limits':7} {name:14} {measure.__doc__}")
        return 0
    wants_all = not arguments.names and not (arguments.report or arguments.redraw)
    limits = [
        name
        for name in run_limits.SCENARIOS
        if wants_all or {name, "limits"}.intersection(arguments.names)
    ]
    run_limits.run(limits * arguments.repeats, arguments.bin)
    arguments.names = [name for name in arguments.names if name not in (*limits, "limits")]
    if limits and not wants_all and not arguments.names:
        return 0
    arguments.out.mkdir(parents=True, exist_ok=True)
    if arguments.redraw:
        lines = arguments.redraw.read_text().splitlines()
        every = [Series.parse(line) for line in lines if line.startswith("series ")]
        plots.write_plots(worst_series(every), arguments.out)
        return 0
    if arguments.report:
        paths = sorted(arguments.out.glob("*/record.json"))
        return report([json.loads(path.read_text()) for path in paths], arguments)
    return report(run(arguments), arguments)


if __name__ == "__main__":
    sys.exit(main())
