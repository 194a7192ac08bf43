#!/usr/bin/python3
"""Makes small jobs with one release of Bellows, and packs them for tests/e2e/test_old_formats.py.

    tools/store_jobs.py BIN tests/e2e/stored_jobs/format-N.tar.xz

BIN is build/bin in a checkout of that release. The archive has a folder for each job,
without its keys, logs and copy of the program, and beside it that release's own export.
"""

import argparse
import json
import os
import shutil
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

KESTREL = "kestrel --grid 12,12,12 --shots 1 --duration 0.3 --iterations 1"
# Each job's command, and the step from which on it is suspended. With None, it runs to its end.
JOBS: dict[str, tuple[str, int | None]] = {
    "flow-suspended": ("flow 16 1000000 1000", 20),
    "flow-finished": ("flow 16 6 3", None),
    "kestrel-suspended": (KESTREL + " --pace 0.02", 430),  # In an adjoint pass, after a reduction.
    "kestrel-stopped": (KESTREL + " --steps 450", None),
    "kestrel-finished": (KESTREL, None),
    "reef-suspended": ("reef --edge 7 --steps 1000000 --pace 0.05", 20),
    "reef-finished": ("reef --edge 7 --steps 20", None),
    "rtm-suspended": ("rtm 24 4000 1000000 1000", 20),  # With frames.
    "pic-suspended": ("pic 16 200 100000000", 20),  # With particles.
    "elastic-suspended": ("elastic 12 12 12 100000000 1000", 20),  # In Fortran.
    "heat-c-suspended": ("heat-c 16 100000000", 20),
    "heat.py-suspended": ("heat.py 16 100000000", 20),
    "counter_log.py-suspended": ("counter_log.py 100000000", 20),  # With a file of its own.
    "chronicle.py-suspended": ("chronicle.py 100000000", 20),  # With files that were staged.
}
FLAT = ("flow", "pic", "heat", "counter_log", "chronicle")
LEFT_OUT = {"credentials", "ledger", "logs", "program"}


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the job makes no progress")
        time.sleep(0.02)


def make_job(work: Path, name: str, command: str, suspend_at: int | None) -> None:
    def line(verb: str, options: str = "") -> list[str]:
        return ["./bellows", verb, f"jobs/{name}", *options.split()]

    def run(verb: str, options: str = "") -> str:
        return subprocess.check_output(line(verb, options), cwd=work, text=True)

    tile = "8,8" if command.startswith(FLAT) else "12,12,6"
    interpreter = "/usr/bin/python3" if ".py" in command else ""
    run("create", f"--nodes 2 --tile {tile} -- {interpreter} ./{command}")
    ledger = subprocess.Popen(line("ledger", "--listen 127.0.0.1"), cwd=work)
    options = "--name {0} --host-id host-{0} --listen 127.0.0.1 --threads 1"
    nodes = [subprocess.Popen(line("node", options.format(node)), cwd=work) for node in "ab"]
    try:
        if suspend_at is not None:
            step = suspend_at
            wait_until(lambda: int(json.loads(run("status", "--json"))["step"]) >= step)
            run("suspend")
        if any(node.wait() for node in nodes):
            raise RuntimeError(f"a node of {name} has failed")
    finally:
        for process in [*nodes, ledger]:
            process.terminate()
            process.wait()
    print(run("export", f"jobs/{name}.h5"), end="")


def without_private_parts(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return None if LEFT_OUT & set(Path(member.name).parts) else member


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("bin", type=Path)
    parser.add_argument("archive", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        (work / "jobs").mkdir()
        for program in "bellows", "kestrel", "flow", "reef", "rtm", "pic", "elastic", "heat-c":
            shutil.copy(args.bin / program, work)
        build = args.bin.resolve().parent
        for script in "examples/heat.py", "tests/programs/counter_log.py":
            shutil.copy(build.parent / script, work)
        shutil.copy(Path(__file__).parents[1] / "tests/programs/chronicle.py", work)
        os.environ["PYTHONPATH"] = str(shutil.copytree(build / "python", work / "python"))
        for name, (command, suspend_at) in JOBS.items():
            make_job(work, name, command, suspend_at)
        with tarfile.open(args.archive, "w:xz") as archive:
            archive.add(work / "jobs", ".", filter=without_private_parts)


if __name__ == "__main__":
    main()
