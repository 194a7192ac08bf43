"""Ports: `--ports`, for sites with a firewall, and those that another process takes."""

import random
import shutil
import subprocess
import sys

import pytest
from harness import GAUNTLET, HEAT, children_of


def listening_ports(pids):
    lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    ours = [line for line in lines if any(f"pid={pid}," in line for pid in pids)]
    return [int(line.split()[3].rsplit(":", 1)[1]) for line in ours]


def test_nodes_and_the_ledger_listen_only_within_the_range(running):
    lowest = random.randrange(5000, 15000)
    job = running(4, ports=f"{lowest}-{lowest + 19}")
    ports = listening_ports(children_of(job.runner.pid))
    assert len(ports) == 4 + 2
    assert all(lowest <= port <= lowest + 19 for port in ports)


def test_a_backward_range_is_refused(job):
    assert "ports" in job.refused("create", "--", *GAUNTLET.command(), nodes=1, ports="9100-9000")


# Stands in for etcd. For its first few starts, the port has been taken since it was chosen.
LATE_ETCD = """#!{python}
import os, socket, sys
if "--version" in sys.argv:
    os.execv("{etcd}", sys.argv)
with open("{starts}", "a") as starts:
    starts.write("x")
if os.path.getsize("{starts}") <= {taken}:
    url = next(word for word in sys.argv if word.startswith("--listen-{kind}-urls="))
    thief = socket.create_server(("127.0.0.1", int(url.rpartition(":")[2])))
    thief.set_inheritable(True)
os.execv("{etcd}", sys.argv)
"""


@pytest.fixture
def take_etcds_port(tmp_path, monkeypatch):
    """Gives a function that counts etcd's starts."""

    def take(kind, times):
        starts, stand_in = tmp_path / "starts", tmp_path / "etcd"
        names = {"python": sys.executable, "etcd": shutil.which("etcd"), "starts": starts}
        stand_in.write_text(LATE_ETCD.format(kind=kind, taken=times, **names))
        stand_in.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
        return lambda: len(starts.read_text())

    return take


@pytest.mark.parametrize("kind", ["client", "peer"])
def test_etcd_is_started_again_if_its_port_was_taken(job, reference, take_etcds_port, kind):
    expected = reference(HEAT.command(20))
    starts = take_etcds_port(kind, times=2)
    job.run(2, HEAT.command(20))
    assert job.digest() == expected
    assert starts() >= 3


def test_etcd_is_not_started_for_ever(job, take_etcds_port):
    job.create(1, HEAT.command())
    starts = take_etcds_port("client", times=1000)
    assert "address already in use" in job.refused("ledger")
    assert starts() == 4
