"""An iteration has gathered results that take seconds to cross a link.

These allow for a busy machine. tests/known/test_holdups.py holds such scenes to the second.
"""

import contextlib
import signal
import subprocess

import pytest
from harness import program
from harness.machines import Site

pytestmark = pytest.mark.long
CAP = "root tbf rate 40mbit burst 64k latency 20ms".split()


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


def longest_standstill(job, mark):
    """Of the supersteps since then, once a new coordinator has run five."""
    since = job.events.wait("coordinator", after=mark)["t"]
    for _ in range(5):
        since = job.events.wait("step", t=lambda t: t > since)["t"]
    times = [step["t"] for step in job.events.all("step") if step["step"] >= 470]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def test_a_recovery_has_the_results_cross_only_once(job, late_in_a_shot):
    mark = job.events.mark()
    job.nodes[late_in_a_shot].kill()
    assert longest_standstill(job, mark) < 15
    assert [event["node"] for event in job.events.all("lost")] == [late_in_a_shot]
    assert [event["source"] for event in job.events.all("rollback")] == ["memory"]


def test_the_job_steps_while_the_results_go_to_a_successor(job, late_in_a_shot):
    mark = job.events.mark()
    job.nodes[late_in_a_shot].signal(signal.SIGTERM)
    assert longest_standstill(job, mark) < 6
    assert not job.events.all("lost") and not job.events.all("rollback")
