"""A time loop whose body takes long to come to where the job stands."""

import itertools

import pytest
from harness import program
from harness.known import still_open


@still_open("a-successor-replays-the-loop-in-one-stall.md")
def test_a_coordinator_leaves_late_in_an_iteration_without_a_stall(job):
    job.start(["a", "b", "c"], program("thinker"), tile=8)
    job.events.wait("step", step=100)
    job.release(job.status()["coordinator"])
    job.events.wait("released")
    job.events.wait("step", step=job.status()["step"] + 3)
    times = [event["t"] for event in job.events.all("step")]
    longest = max(later - earlier for earlier, later in itertools.pairwise(times))
    if longest > 2.1:
        pytest.fail(f"a superstep of 0.05 s took {longest:.1f} s")
