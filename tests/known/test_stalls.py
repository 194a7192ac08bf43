"""No superstep should outlast one at rest, on the smaller size, by more than the stall budget.

Those with no mark are of bugs that have been mended. They take minutes or idle cores, so CI runs
their likes in tests/scripted.
"""

import itertools
import math
import statistics
import subprocess
import time

import pytest
from harness import program
from harness.known import still_open

BUDGET_S = 2
# What moving bytes costs depends on the machine. With this budget it shows on a fast one too.
SMALL_BUDGET_S = 0.3


def supersteps(job):
    """Their events, each with how long it `took`."""
    steps = job.events.all("step")
    return [{**b, "took": b["t"] - a["t"]} for a, b in itertools.pairwise(steps)]


def shrink(job, leavers):
    """Returns the supersteps that ended during the release, and the one in which it ended."""
    asked = job.release(*leavers, wait=False)
    began = job.events.wait("release_requested")["t"]
    ended = max(job.events.wait("released", node=name, timeout=125)["t"] for name in asked["names"])
    job.events.wait("step", t=lambda t: t > ended)
    return [
        step for step in supersteps(job) if step["t"] > began and step["t"] - step["took"] < ended
    ]


def judge(job, stall_s, budget_s=BUDGET_S):
    assert not job.events.all("lost")
    if stall_s > budget_s:
        pytest.fail(f"a superstep stalled for {stall_s:.2f} s")


def unannounced(job, steps, longest_s):
    """Only a deadline excuses a stall, and only if the job says so before that has begun."""
    warnings = job.events.all("warning", why=lambda why: why.startswith("to meet a deadline"))
    warned_at = min((warning["t"] for warning in warnings), default=math.inf)
    return [step for step in steps if step["t"] - step["took"] + longest_s < warned_at]


@still_open("a-small-stall-budget-is-overshot.md")
def test_a_grow_leaves_the_kernels_their_core(job, cores):
    step_s = 8
    command = program("toil", "--size", 16000, "--pace", step_s, "--computes")
    job.create(1, command, tile="800,800", save_every=0, stall_budget=SMALL_BUDGET_S)
    job.ledger()
    job.node("old", launcher=cores[0], memory="8G")
    job.events.wait("step", step=3)
    at_rest_s = min(step["took"] for step in supersteps(job))
    assert at_rest_s < 1.25 * step_s, "the cores are not idle"
    for number in (1, 2, 3):
        job.node(f"new{number}", launcher=cores[number], memory="8G")
    job.events.wait("step", nodes=4, timeout=300)
    judge(job, max(step["took"] for step in supersteps(job)[2:]) - at_rest_s, SMALL_BUDGET_S)


def test_a_shrink_leaves_the_kernels_their_core(job, cores):
    """The two that stay compute. The leavers sleep in their kernels, so they can share cores."""
    step_s, leavers = 2.5, [f"leaver{number}" for number in range(6)]
    command = program("toil", "--size", 14400, "--pace", 8 * step_s)
    job.create(8, command, tile="600,600", checkpoint_every=0, stall_budget=SMALL_BUDGET_S)
    job.ledger()
    for number in (0, 1):
        job.node(f"stays{number}", launcher=cores[number], memory="6G", env={"TOIL_COMPUTES": "1"})
    for name, launcher in zip(leavers, itertools.cycle(cores[2:])):
        job.node(name, launcher=launcher, memory="6G")
    job.events.wait("step", step=job.events.wait("saved")["step"] + 4)
    at_rest_s = min(step["took"] for step in supersteps(job))
    assert at_rest_s < 1.25 * step_s, "the cores are not idle"
    steps = unannounced(job, shrink(job, leavers), 4 * at_rest_s + SMALL_BUDGET_S)
    judge(job, max((step["took"] for step in steps), default=0) - 4 * at_rest_s, SMALL_BUDGET_S)


def stall_of_a_grow(job, network, edge, before, after):
    def grant(numbers):
        for number in numbers:
            place = network.place()
            job.node(f"n{number}", launcher=place.launcher, listen=place.address, host_id=number)

    job.create(before, program("reef", "--edge", edge, "--steps", 10**9), save_every=0)
    job.ledger(launcher=network.core.launcher, listen=network.core.address)
    grant(range(before))
    job.events.wait("step", step=20)
    at_rest = supersteps(job)
    grant(range(before, after))
    job.events.wait("step", nodes=after, timeout=300)
    longest_s = max(step["took"] for step in supersteps(job)[len(at_rest) :])
    return longest_s - statistics.median(step["took"] for step in at_rest)


@still_open("a-grow-on-full-links-stalls.md")
def test_a_grow_leaves_the_halos_their_links(links, job):
    judge(job, stall_of_a_grow(job, links(mbit=3), edge=127, before=4, after=10))


def test_a_grow_starves_no_halos_behind_a_short_queue(links, job):
    judge(job, stall_of_a_grow(job, links(mbit=600), edge=451, before=2, after=11))


def test_a_light_phase_is_not_held_for_as_long_as_a_heavy_one(job):
    names, light_s = [f"n{number}" for number in range(8)], 0.4
    job.start(
        names, program("toil", "--size", 1024, "--pace", 48, "--light", light_s), tile="64,64"
    )
    job.events.wait("step", step=4)
    time.sleep(0.6)  # The request must come early in a heavy superstep.
    light = [step["took"] for step in shrink(job, names[2:]) if step["step"] % 2 == 0]
    judge(job, max(light) - light_s / 2)


def test_no_superstep_waits_for_a_save_to_spill(job):
    """Each survivor has memory for 2.2 times its new share, and a disk that takes 24 s for one."""
    names, pace = [f"n{number}" for number in range(8)], 8
    job.create(
        8, program("toil", "--size", 5792, "--pace", pace), tile="362,362", checkpoint_every=0
    )
    job.ledger()
    for name in names:
        job.node(name, memory="280M", scratch=job.folder, env={"TOIL_DISK_MB_S": "5.6"})
    job.events.wait("saved")
    judge(job, max(step["took"] for step in shrink(job, names[2:])) - 1.1 * pace / 2)


@pytest.mark.parametrize("threads", [1, 3])
def test_a_stripped_program_repeats_no_kernel_in_a_release(job, tmp_path, threads):
    """Each node has one tile."""
    kernel_s = 4
    subprocess.run(["strip", "-o", tmp_path / "toil", *program("toil")], check=True)
    job.create(3, [tmp_path / "toil", "--size", "192", "--pace", str(3 * kernel_s)], tile="192,64")
    job.ledger()
    for name in "abc":
        job.node(name, threads=threads)
    job.events.wait("step", step=6, timeout=120)
    leaver = max(set("abc") - {job.status()["coordinator"]})
    longest_s = max(step["took"] for step in shrink(job, [leaver]))
    judge(job, longest_s - kernel_s * (2 if threads == 1 else 1))
