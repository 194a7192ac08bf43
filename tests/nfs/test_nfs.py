"""One job's life on two NFS clients, judged against a run in one process."""

import json
import os
import signal
import subprocess

import h5py
import numpy as np
import pytest
from guests import PATIENCE_S, SHARED
from harness import Workload, program, wait_until
from harness.job import flags

# Caching is as by default. Version 3 has neither delegations nor, here, locks.
VERSION_3, VERSION_4 = "vers=3,nolock", "vers=4.2"
JOB = f"{SHARED}/job"
# Its main snapshots have 3.6 MB, so that every node writes a share of each.
ALBUM = Workload("album {steps} 4 300000 50")
QUICK_ALBUM = Workload("album {steps} 4 0 50")  # Without the sleeps.
# Enough snapshots for one of the large ones to have been shared out since the resize.
TAKES_PART = ("joined", "resize_commit", *["snapshot"] * 4, "saved")
TILE = "64,56,9"  # Whole planes, which take few writes.


class Seat:
    """The job as it looks from one machine."""

    def __init__(self, guest):
        self.guest = guest
        self.followers = []

    def command(self, verb, *args, **options):
        return self.guest.run(program("bellows", verb, JOB, *flags(options), *args), verb)

    def spawn(self, verb, **options):
        return self.guest.spawn(program("bellows", verb, JOB, *flags(options)), verb)

    def node(self, name):
        return self.spawn("node", name=name, threads=1, listen=self.guest.address)

    def status(self):
        return json.loads(self.command("status", json=True))

    def follow(self):
        self.followers.append(self.spawn("events", follow=True))

    def followed(self):
        return [json.loads(line) for line in self.followers[-1].stdout.split("\n")[:-1]]

    def wait_for(self, *kinds, after):
        """Waits for such events, in this order, beyond the first `after` of the history."""

        def have_come():
            seen = (event["event"] for event in self.followed()[after:])
            return all(kind in seen for kind in kinds)

        wait_until(lambda: not self.followers[-1].running or have_come(), kinds, PATIENCE_S)
        assert have_come(), self.followed()[-5:]

    def join(self, name):
        """Returns a new node once it has had a part in a snapshot and a save."""
        mark = len(self.command("events").splitlines())
        node = self.node(name)
        self.wait_for(*TAKES_PART, after=mark)
        return node

    def outlast(self, coordinator):
        """Holds a node, or a whole machine, still until the job has gone on without it.

        Returns once the node, which wakes in the belief that it coordinates, has joined again.
        """
        mark = len(self.command("events").splitlines())
        coordinator.signal(signal.SIGSTOP)
        self.wait_for("rollback", "step", "snapshot", after=mark)
        coordinator.signal(signal.SIGCONT)
        self.wait_for(*TAKES_PART, after=mark)


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): hash(path.read_bytes()) for path in files}


def step_of_export(path):
    """Checks it against the formula that `album` fills its cells by."""
    with h5py.File(path) as file:
        z, y, x = np.indices((50, 56, 64))
        code, step = x + 1000 * y + 1_000_000 * z, file.attrs["step"]
        assert np.array_equal(file["u"], code + step / 3)
        assert np.array_equal(file["flow"], np.stack([x, y, z], axis=-1))
        assert np.array_equal(file["wave"], x - 1j * y)
        assert np.array_equal(file["dust"]["mass"], code / 2)
        assert np.array_equal(file["planes"], [code, code + 1])
        return step


def assert_unbroken(history, last_step):
    step = 0
    for event in history:
        if event["event"] == "step":
            assert event["step"] == step + 1
        if event["event"] in ("step", "rollback"):
            step = event["step"]
    assert step == last_step


def start(server, east, west):
    """Gives the ledger, the coordinator on `east`, and a node on `west`."""
    east.command("create", "--", *ALBUM.command(), nodes=1, tile=TILE, failure_timeout=30)
    ledger = server.spawn("ledger", listen=server.guest.address)
    first = east.node("first")
    for seat in (east, west):
        seat.follow()
    west.wait_for("step", after=0)
    return ledger, first, west.join("second")


@pytest.mark.parametrize("mount", [VERSION_3, VERSION_4])
def test_a_job_goes_through_handovers_pauses_and_a_suspension(site, mount, tmp_path):
    server, east, west = map(Seat, site(mount))
    ledger, first, second = start(server, east, west)
    west.command("export", f"{SHARED}/running.h5")

    west.command("release", names="first", wait=True)
    assert first.wait() == 0
    third = east.join("third")
    assert east.status()["coordinator"] == "second"
    east.outlast(second)
    assert west.status()["coordinator"] == "third"
    west.outlast(east.guest)

    east.command("suspend")
    ledger.signal(signal.SIGTERM)
    assert [process.wait() for process in (second, third, ledger)] == [0, 0, 0]
    assert east.status()["state"] == "suspended"
    suspended_at = east.status()["checkpoint_step"]
    iterations = suspended_at // 3 + 9
    west.command("amend", "--", *ALBUM.command(iterations))
    east.command("run", nodes=2, threads=1)
    west.command("export", f"{SHARED}/finished.h5")

    # What counts is what the server's disk holds.
    server.guest.shell(f"cp -r {JOB}/snapshots {SHARED}/*.h5 /media")
    kept, solo = server.guest.folder, tmp_path / "solo"
    environment = os.environ | {"BELLOWS_SNAPSHOTS": str(solo), "BELLOWS_TILE": TILE}
    said = subprocess.check_output(QUICK_ALBUM.command(iterations), env=environment, text=True)
    told = server.command("events")
    for seat in (east, west):
        assert seat.status()["outcome"] == said.split()[-1]
        assert seat.command("events") == told
        assert seat.followers[-1].wait() == 0 and told.startswith(seat.followers[-1].stdout)
    assert contents(kept / "snapshots") == contents(solo)
    assert 0 < step_of_export(kept / "running.h5") < suspended_at
    assert step_of_export(kept / "finished.h5") == 3 * iterations
    history = list(map(json.loads, told.splitlines()))
    assert_unbroken(history, 3 * iterations)
    coordinators = [event["node"] for event in history if event["event"] == "coordinator"]
    assert coordinators[:4] == ["first", "second", "third", "second"]
    published = sorted(event["file"] for event in history if event["event"] == "snapshot")
    assert published == sorted(f"snapshots/{name}" for name in contents(solo) if ".h5" in name)
    west.command("verify")


def test_a_takeover_does_not_wait_for_the_lease_of_a_dead_machine(site):
    server, east, west = map(Seat, site(VERSION_4, lease_s=3600))
    start(server, east, west)
    mark = len(west.followed())
    east.guest.signal(signal.SIGSTOP)
    west.wait_for("lost", "rollback", "step", after=mark)
