"""`--ports`, for sites with a firewall."""

import random
import subprocess

from harness import GAUNTLET, children_of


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
