"""Exports that several processes write."""

import filecmp
import os
import re
import signal
import subprocess
import time

import h5py
import pytest
from harness import GAUNTLET, children_of, program, wait_until

KESTREL = program("kestrel", "--state-mib", 250, "--noise", 1, "--steps", 10**6, "--pace", 1)

# Launchers. Those that hold the command still meanwhile have the shares to themselves.
EAGER = "sh -c 'kill -STOP $PPID; \"$@\"; kill -CONT $PPID' sh"
KILLED = """sh -c 'kill -STOP $PPID; before=$(ls $4); "$@" &
                  while [ "$(ls $4)" = "$before" ]; do :; done
                  kill -KILL $!; kill -CONT $PPID' sh"""
# One that takes whatever is free, and is never heard of again.
DOOMED = """sh -c 'for mark in $4/*.free; do mv $mark ${mark%free}taken; done
                  echo no machines; exit 1' sh"""


def export(job, out, *options, missing=None):
    """On one core, so with one thread. Gives the percentage that others wrote, and the warnings."""
    core = str(min(os.sched_getaffinity(0)))
    command = ["taskset", "-c", core, *program("bellows", "export", job.path, out, *options)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == (1 if missing else 0), result.stderr
    if missing:
        *warnings, error = result.stderr.splitlines(keepends=True)
        assert f"the checkpoint of step {missing} is missing" in error
        result.stderr = "".join(warnings)
    assert sorted(os.listdir(out.parent)) == ["out.h5", "out.xdmf"]
    share = re.search(r"other processes wrote (\d+)%", result.stdout)
    return int(share[1]) if share else 0, result.stderr


@pytest.mark.sanitize
def test_nodes_and_launched_writers_write_what_one_process_would(job, tmp_path):
    shared, alone = tmp_path / "shared/out.h5", tmp_path / "alone/out.h5"
    job.run(3, KESTREL)
    job.events.wait("step")
    # Nodes that are busy with a save leave it all to the command.
    wait_until(lambda: export(job, shared)[0] > 0, "an export that the nodes take part in")
    job.command("suspend")
    assert job.runner.wait() == 0
    newest = job.status()["checkpoint_step"]

    # With the suspension's checkpoint out of the way, the newest is the one that was exported.
    with h5py.File(shared) as file:
        step = file.attrs["step"]
    for checkpoint in (job.path / "checkpoints").glob("*-*-*"):
        if int(checkpoint.name.split("-")[0]) > step:
            (checkpoint / "manifest").unlink()
    missing = newest if newest > step else None
    assert export(job, alone, missing=missing) == (0, "")
    assert filecmp.cmp(shared, alone, shallow=False)

    def export_with(launcher):
        shared.unlink()
        outcome = export(job, shared, "--with", launcher, missing=missing)
        assert shared.read_bytes() == alone.read_bytes()
        return outcome

    assert export_with(EAGER)[0] > 0
    export_with(KILLED)
    assert "--with failed: no machines" in export_with(DOOMED)[1]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")
def test_nodes_write_nothing_for_another_user(job, tmp_path):
    """Who could put a link to any of the owner's files in the draft's place."""
    job.start(["a"], program("kestrel", "--state-mib", 100, "--steps", 10**6, "--pace", 1))
    job.events.wait("step")
    colleague = "setpriv --euid 65534 --inh-caps +dac_override --ambient-caps +dac_override".split()
    command = [*colleague, *program("bellows", "export", job.path, tmp_path / "out.h5")]

    def is_refused():
        assert "other processes" not in subprocess.check_output(command, text=True)
        return "another user can write" in job.nodes["a"].stderr

    wait_until(is_refused, "the node to be invited in time")


def test_a_disk_that_fills_keeps_the_older_export_and_nothing_else(small_disk, job):
    folder, set_size = small_disk
    out = folder / "out.h5"
    job.run(2, KESTREL)
    job.events.wait("step")
    job.command("export", out, fields="pressure")
    older = out.read_bytes()
    set_size(len(older) + 100_000_000)
    assert "No space left" in job.refused("export", out)
    assert sorted(os.listdir(folder)) == ["out.h5", "out.xdmf"] and out.read_bytes() == older
    job.command("suspend")
    assert job.runner.wait() == 0 and not job.events.all("lost")


@pytest.mark.parametrize("wakes", [True, False])
def test_a_job_that_is_silent_is_not_taken_for_one_that_has_stopped(job, wakes):
    ledger = job.start(["a"], GAUNTLET.command(pace=0.1), failure_timeout=10 if wakes else 1)
    job.events.wait("step")
    old = int(job.command("checkpoint").split()[-1])
    wait_until(lambda: job.status()["step"] > old + 2, "more supersteps")
    pids = job.nodes["a"].pid, *children_of(ledger.pid)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    export = job.spawn("export", job.folder / "out.h5")
    time.sleep(6) if wakes else export.wait()
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert export.wait() == (0 if wakes else 1)
    assert (f"wrote step {old} " in export.stdout) != wakes
    assert wakes or f"may be beyond step {old}" in export.stderr


def test_an_export_fails_if_the_newest_checkpoint_is_missing(running):
    job = running(1)
    older = int(job.command("checkpoint").split()[-1])
    job.events.wait("step", step=older + 2)
    job.command("suspend")
    max(job.path.glob("checkpoints/*/manifest")).unlink()
    export = job.attempt("export", job.folder / "out.h5")
    assert export.returncode == 1 and "is missing" in export.stderr
    assert f"wrote step {older} " in export.stdout
