"""An iteration has gathered results that take seconds to cross a link.

These count bytes and supersteps. The scripts ThinLinks time the same scenes by a simulated clock,
and tests/known/test_holdups.py by a real one.
"""

import contextlib
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import program
from harness.machines import Site

pytestmark = pytest.mark.long
CAP = "root tbf rate 40mbit burst 64k latency 20ms".split()
RESULTS = 30 << 20


@pytest.fixture
def late_in_a_shot(job, tmp_path):
    """Five nodes, whose links are capped once 30 MiB have been gathered. Yields the coordinator."""
    with contextlib.closing(Site(tmp_path)) as site:
        machines = [site.machine(name) for name in "abcde"]
        for number, machine in enumerate(machines, 1):
            site.plug(machine, "eth0", "switch", f"10.9.0.{number}/24")
        site.closet.ip("address add 10.9.0.250/24 dev switch")
        shot = ("--receivers", 8192, "--shot", 700, "--paced-after", 470, "--pace", 2)
        job.create(5, program("shooter", *shot), tile="64,64", save_every=10, failure_timeout=10)
        job.ledger(launcher=site.closet.launcher, listen="10.9.0.250")
        for machine in machines:
            job.node(machine.name, host_id=machine.name, launcher=machine.launcher, listen="eth0")
        job.events.wait("saved", step=lambda step: step > 470, timeout=300)
        for machine in machines:
            for end, card in ((machine, "eth0"), (site.closet, f"{machine.name}-eth0")):
                subprocess.run([*end.launcher, "tc", "qdisc", "add", "dev", card, *CAP], check=True)
        yield job.events.all("coordinator")[-1]["node"]


def received_by(node):
    (line,) = (
        line for line in Path(f"/proc/{node.pid}/net/dev").read_text().split("\n") if "eth0" in line
    )
    return int(line.partition(":")[2].split()[0])


def replace_coordinator(job, name, number):
    """Signals it, and waits until the next has run five supersteps. Gives the next one's event, and
    some readings of the bytes that each other node has received since, with a time after each."""
    others = {other: node for other, node in job.nodes.items() if other != name}
    at_first = {other: received_by(node) for other, node in others.items()}
    readings, is_over, mark = [], threading.Event(), job.events.mark()

    def read():
        counts = {other: received_by(node) - at_first[other] for other, node in others.items()}
        readings.append((time.time(), counts))

    def keep_reading():
        while not is_over.wait(0.05):
            read()

    read()
    (reader := threading.Thread(target=keep_reading)).start()
    try:
        job.nodes[name].signal(number)
        latest = successor = job.events.wait("coordinator", after=mark)
        for _ in range(5):
            latest = job.events.wait("step", t=lambda t: t > latest["t"])
    finally:
        is_over.set()
        reader.join()
    read()
    return successor, readings


def test_a_recovery_has_the_results_cross_only_once(job, late_in_a_shot):
    _, readings = replace_coordinator(job, late_in_a_shot, signal.SIGKILL)
    assert [event["node"] for event in job.events.all("lost")] == [late_in_a_shot]
    (rollback,) = job.events.all("rollback")
    assert rollback["source"] == "memory"
    assert max(sum(counts.values()) for t, counts in readings if t < rollback["t"]) < 1.3 * RESULTS
    # If the dead node held the first tile, its second copy is made anew, with the results.
    assert sum(readings[-1][1].values()) < 2.5 * RESULTS


def test_the_job_steps_while_the_results_go_to_a_successor(job, late_in_a_shot):
    successor, readings = replace_coordinator(job, late_in_a_shot, signal.SIGTERM)
    shares = [(t, counts[successor["node"]] / RESULTS) for t, counts in readings]
    assert next(share for t, share in shares if t > successor["t"]) > 0.9
    under_way = max(t for t, share in shares if share < 0.3)
    assert len(job.events.all("step", t=lambda t: under_way < t < successor["t"])) >= 3
    assert not job.events.all("lost") and not job.events.all("rollback")
