"""Code that is run again leaves the files that one process would."""

import os
import signal
import sys
from pathlib import Path

import pytest

from harness.programs import ROOT
from test_file_idioms import command, go_on, python_module, suspend  # noqa: F401
from test_files import home  # noqa: F401


def script(iterations, word):
    return sys.executable, str(ROOT / "tests/programs/repeats.py"), str(iterations), word


@pytest.mark.parametrize("old, new, result", [("negated", "plain", 9), ("plain", "negated", -9)])
def test_an_amended_program_replaces_a_result_that_fortran_writes_over(job, old, new, result):
    job.command("run", "--", *command("fortran", 9, ["result", old]), nodes=1, threads=1)
    job.command("amend", "--", *command("fortran", 9, ["result", new]))
    job.command("run", nodes=1, threads=1)
    assert Path("result").read_text() == f"{result}\nend\n"


def test_an_amended_program_replaces_the_dumps_beyond_the_checkpoint(job):
    runner = job.run(1, command("fortran", 10**6, ["staged", "sums", "slow"]), save_every=10**6)
    go_on(job, 5)
    job.command("checkpoint")
    go_on(job, 60)
    os.kill(job.status()["nodes"][0]["pid"], signal.SIGKILL)
    runner.wait()
    last = len(list(Path().glob("staged*"))) + 5
    amended = command("fortran", last, ["staged", "sums", "negated"])
    job.command("amend", "--unchecked", "iteration", "--", *amended, unchecked="audits")
    job.command("run", nodes=1, threads=1)
    later = range(job.events.all("amended")[-1]["step"] // 2 + 1, last + 1)
    assert len(later) > 20
    assert [n for n in later if Path(f"staged{n}").read_text() != f"{-n}\n"] == []
    for n in range(7, last + 1, 7):
        assert set(range(n - 6, n + 1)) <= set(map(int, Path(f"turned-{n}").read_text().split()))


def test_a_kernel_may_use_a_temporary_directory(job):
    job.command("run", "--", *script(3, "scratch"), nodes=1, threads=1)
    assert os.listdir() == []


def test_a_replayed_command_reads_what_the_replay_has_written(job):
    job.run(3, script(10**6, "frames"), tile=8)
    for _ in range(2):
        go_on(job, 14)
        job.release(job.status()["coordinator"])
    go_on(job, 14)
    suspend(job)
    frames = list(Path().glob("frame-*"))
    assert len(frames) >= 40
    assert [frame.name for frame in frames if frame.read_text() != frame.name] == []
