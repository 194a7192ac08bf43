"""The deadline of `bellows release` counts from the start of the command."""

import signal
import time

import pytest
from harness import GAUNTLET


@pytest.mark.parametrize("fault", ["is paused", "falls silent for good"])
def test_the_time_spent_waiting_for_a_coordinator_counts(job, fault):
    job.start("abcd", GAUNTLET.command(pace=0.1), failure_timeout=6)
    coordinator = job.wait_steady(4)["coordinator"]
    leaver = max(set(job.nodes) - {coordinator})
    job.events.wait("saved")
    job.nodes[coordinator].signal(signal.SIGSTOP)
    asked_at = time.time()
    release = job.spawn("release", names=leaver, wait=True)
    if fault == "is paused":
        time.sleep(4)
        job.nodes[coordinator].signal(signal.SIGCONT)
    granted = job.events.wait("release_requested", node=leaver)
    assert granted["t"] > asked_at + 3
    assert granted["deadline"] == pytest.approx(asked_at + 120, abs=1.5)
    assert release.wait() == 0
