"""Leavers that miss their deadline beside a slow or sick site."""

import contextlib
import signal
import subprocess
import time

import pytest
from harness import GAUNTLET, Process, children_of, program, wait_until
from harness.known import still_open

HARSHEST = (
    "--weather storm --last-copy --lasting-sickness --several-sick --lasting-full-disk "
    "--stuck-copies --snapshots"
)


@still_open("several-sick-nodes-make-leavers-late.md")
def test_leavers_go_on_time_beside_several_lasting_faults():
    """Which seeds show it changes with the protocol's timing, so this searches."""
    for first in range(1, 3000, 50):
        command = program("bellows-sim", "--seeds", f"{first}..{first + 49}", *HARSHEST.split())
        lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        assert lines[-1].startswith("50 seeds")
        if late := [line for line in lines if "missed its deadline" in line]:
            pytest.fail(late[0])


@contextlib.contextmanager
def slow_syncs(pid, log_stem):
    calls = "fsync,fdatasync"
    options = f"-f -o /dev/null -p {pid} -e trace={calls} -e inject={calls}:delay_enter=2s"
    tracer = Process(["strace", *options.split()], log_stem)
    try:
        wait_until(lambda: "attached" in tracer.stderr, "strace to attach")
        yield
    finally:
        tracer.kill()


@still_open("slow-disk-stopped-the-ledger.md")
def test_a_coordinator_goes_at_short_notice_though_each_sync_of_etcd_takes_2_s(job):
    ledger = job.start(["a", "b", "c"], GAUNTLET.command(pace=0.3), release_within=20)
    leaver = job.nodes[job.wait_steady(3)["coordinator"]]
    job.events.wait("saved")
    (etcd,) = children_of(ledger.pid)
    with slow_syncs(etcd, job.folder / "strace"):
        leaver.signal(signal.SIGTERM)
        asked_at = time.monotonic()
        code = leaver.wait()
        if (took := time.monotonic() - asked_at) > 20 or code != 0:
            pytest.fail(f"it exited with {code} after {took:.0f} s")
