"""Each fault really happens, and its cure ends it. The witness is the kernel, not the job."""

import contextlib
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from rig import clocks
from rig.faults import flip_a_bit, truncate

from bench.harness.namespace import Namespace

NAMES = ("node1", "node2", "node3", "node4")
LEDGER = "ledger"


def states_of(program, folder):
    """Of each thread that runs the program on the folder, found without the rig's process ids."""
    states = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            line = (process / "cmdline").read_bytes() + (process / "environ").read_bytes()
            if (process / "comm").read_text().strip() == program and bytes(folder) in line:
                stats = process.glob("task/*/stat")
                states += [stat.read_text().rpartition(")")[2].split()[0] for stat in stats]
    return set(states)


def node_states(job, name):
    return states_of("gauntlet", job.nodes[name].scratch)


def etcd_states(job):
    return states_of("etcd", job.path)


def wait_for(job, states, wanted):
    def condition():
        now = states()
        return {"gone": not now, "stopped": now == {"T"}, "running": now and "T" not in now}[wanted]

    job.client.wait_until(condition, f"a process to be {wanted}")


def open_socket(job, name, kind):
    place = job.network.core if name == LEDGER else job.nodes[name].place
    namespace = Namespace(os.open(place.launcher[1].removeprefix("--net="), os.O_RDONLY))
    with contextlib.closing(namespace), namespace.entered():
        end = socket.socket(type=kind)
    end.bind((place.address, 0))
    return end


class Probes:
    """A datagram socket in every place, and a connection to the ledger's that predates any cut."""

    def __init__(self, job):
        self._ends = {name: open_socket(job, name, socket.SOCK_DGRAM) for name in (*NAMES, LEDGER)}
        with open_socket(job, LEDGER, socket.SOCK_STREAM) as listener:
            listener.listen()
            self._near = open_socket(job, NAMES[0], socket.SOCK_STREAM)
            self._near.connect(listener.getsockname())
            self._far = listener.accept()[0]

    def unheard(self, seconds):
        """The pairs of sender and receiver between which nothing passed in that time."""
        pairs = {(one, other) for one in self._ends for other in self._ends if one != other}
        stamp, until = str(time.monotonic()), time.monotonic() + seconds
        while pairs and time.monotonic() < until:
            for one, other in pairs:
                self._ends[one].sendto(f"{stamp} {one}".encode(), self._ends[other].getsockname())
            time.sleep(0.05)
            for name, end in self._ends.items():
                with contextlib.suppress(BlockingIOError):
                    while words := end.recv(100, socket.MSG_DONTWAIT).decode().split():
                        pairs -= {(words[1], name)} if words[0] == stamp else set()
        return pairs

    def connection_carries(self, seconds):
        self._near.send(b"x")
        self._far.settimeout(seconds)
        with contextlib.suppress(TimeoutError):
            return bool(self._far.recv(100))
        return False


def seconds_to_send(job, sender, receiver, size):
    with open_socket(job, receiver, socket.SOCK_STREAM) as listener:
        listener.listen()
        with open_socket(job, sender, socket.SOCK_STREAM) as near:
            near.connect(listener.getsockname())
            began = time.monotonic()
            with listener.accept()[0] as far:
                for _ in range(size // 10_000):
                    near.sendall(bytes(10_000))
                    far.recv(10_000, socket.MSG_WAITALL)
            return time.monotonic() - began


def start(new_job, **options):
    return new_job("gauntlet", pace=0.5, failure_timeout=4, **options).start(len(NAMES))


def test_signals_reach_the_nodes(new_job):
    job = start(new_job)
    paused, killed, restarted = job.followers()
    heal = job.faults.pause(paused)
    wait_for(job, lambda: node_states(job, paused), "stopped")
    heal()
    wait_for(job, lambda: node_states(job, paused), "running")
    wait_for(job, lambda: node_states(job, killed), "running")
    job.faults.kill(killed)
    assert not node_states(job, killed)
    job.settle()

    old, scratch = job.nodes[restarted].process.pid, job.nodes[restarted].scratch
    (scratch / "mark").touch()
    job.faults.restart(restarted, keep_scratch=False)
    assert not Path(f"/proc/{old}").exists() and not (scratch / "mark").exists()
    job.settle()
    job.release([restarted], "--wait")
    job.client.wait("released", node=restarted)
    assert not node_states(job, restarted) and not scratch.exists()


@pytest.mark.parametrize("how, state", [("pause_ledger", "stopped"), ("kill_ledger", "gone")])
def test_signals_reach_etcd(new_job, how, state):
    job = start(new_job)
    wait_for(job, lambda: etcd_states(job), "running")
    heal = getattr(job.faults, how)()
    wait_for(job, lambda: etcd_states(job), state)
    job.client.wait_status(lambda status: status["ledger_away"], "the ledger to be missed")
    heal()
    wait_for(job, lambda: etcd_states(job), "running")
    job.settle()


def between(senders, receivers):
    return {(one, other) for one in senders for other in receivers}


OUTWARD, INWARD = between(NAMES[:2], NAMES[2:]), between(NAMES[2:], NAMES[:2])
CUTS = {
    "partition": (lambda f: f.partition(NAMES[:2]), OUTWARD | INWARD),
    "mute": (lambda f: f.partition(NAMES[:2], deaf=False), OUTWARD),
    "deaf": (lambda f: f.partition(NAMES[:2], mute=False), INWARD),
    "from-core": (
        lambda f: f.partition(NAMES[:2], from_core=True),
        OUTWARD | INWARD | between(NAMES[:2], [LEDGER]),
    ),
    "bad-link": (lambda f: f.bad_link(*NAMES[:2]), {NAMES[:2], NAMES[1::-1]}),
    "one-way": (lambda f: f.bad_link(*NAMES[:2], both_ways=False), {NAMES[:2]}),
}


@pytest.mark.parametrize("cut", CUTS)
def test_a_cut_loses_what_it_names_and_no_more(new_job, cut):
    job = start(new_job, mbit=16)
    probes, (inflict, lost) = Probes(job), CUTS[cut]
    assert not probes.unheard(60) and probes.connection_carries(60)
    heal = inflict(job.faults)
    assert probes.unheard(2) == lost
    assert not probes.connection_carries(1) if cut == "from-core" else probes.connection_carries(60)
    heal()
    assert not probes.unheard(60)
    job.settle()


def test_links_are_capped_both_ways(new_job):
    job = start(new_job, mbit=16)
    ways, burst = (NAMES[:2], NAMES[1::-1]), 12_000
    heal = job.faults.crawl(NAMES[0], 0.8)
    for way in ways:
        assert seconds_to_send(job, *way, 60_000) > (60_000 - burst) * 8 / 0.8e6
    heal()
    for way in ways:
        assert 1e6 * 8 / 16e6 < seconds_to_send(job, *way, 1_000_000 + 2 * burst) < 1e6 * 8 / 0.8e6
    job.settle()


def test_spoilt_links_are_late_and_lossy(new_job):
    job = start(new_job, mbit=16)
    job.network.spoil(delay_s=0.02, loss=0.05)
    near, far = (open_socket(job, name, socket.SOCK_DGRAM) for name in NAMES[:2])
    sent, delays = 400, []
    far.settimeout(1)
    for _ in range(sent // 100):
        for _ in range(100):
            near.sendto(str(time.monotonic()).encode(), far.getsockname())
        with contextlib.suppress(TimeoutError):
            while stamp := far.recv(100):
                delays.append(time.monotonic() - float(stamp))
    assert min(delays) >= 0.02 and sent / 2 < len(delays) < sent


@pytest.mark.parametrize("seconds", [-3600, 3600])
def test_wrong_clocks_are_wrong(seconds):
    if why := clocks.why_no_wrong_clocks():
        pytest.skip(why)
    script = "import time; print(time.time(), time.monotonic())"
    said = subprocess.check_output([*clocks.launcher(seconds), sys.executable, "-c", script])
    date, uptime = map(float, said.split())
    assert date - time.time() == pytest.approx(seconds, abs=60)
    assert uptime - time.monotonic() == pytest.approx(abs(seconds), abs=60)


@pytest.mark.parametrize("spoil", [flip_a_bit, truncate])
def test_damage_changes_the_file(tmp_path, spoil):
    path = tmp_path / "file"
    path.write_bytes(b"whole")
    spoil(path)
    assert path.read_bytes() != b"whole"
