"""Each scenario gives rows of: what was measured, the figure, its limit, and the target."""

import json
import math
import os
import re
import statistics
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from harness.processes import RunFailed, output_of
from harness.scenario import MIB, PAYLOAD_SHARE, Scenario
from harness.testbed import Testbed

from .job import Job, on


@dataclass(frozen=True)
class Site:
    programs: Path
    limit: Path  # The program that shows what the machine can carry.
    node_mib: int
    threads: int

    def kestrel(self, nodes, steps):
        return ["--state-mib", nodes * self.node_mib, "--noise", 7, "--steps", steps]

    def carried(self, streams, cores=None):
        return json.loads(output_of(on(cores or os.sched_getaffinity(0), self.limit, streams)))


@dataclass(frozen=True)
class Row:
    key: str
    what: str
    figure: float
    limit: float | None = None
    at_most: float = math.inf
    at_least: float = 0

    def __str__(self):
        parts = [f"{self.what}: {self.figure:.2f}"]
        if self.limit is not None:
            parts.append(f"limit {self.limit:.2f}")
        if self.at_least or self.at_most < math.inf:
            target = f"least {self.at_least:.2f}" if self.at_least else f"most {self.at_most:.2f}"
            is_met = self.figure <= self.at_most and (
                not self.at_least or self.figure >= self.at_least
            )
            parts.append(f"at {target}: {'met' if is_met else 'MISSED'}")
        return "; ".join(parts)

    def brief(self):
        limit = f" {self.key}_limit={self.limit:.2f}" if self.limit else ""
        return f"{self.key}={self.figure:.2f}{limit}"


def _undisturbed(site, nodes, arguments):
    """The same job with no saves and no resize. Gives its digest and its `step` events."""
    with Job(site.programs, nodes, arguments, ["--save-every", 0]) as job:
        job.start(nodes, "--threads", site.threads)
        return job.digest(), job.of("step")


@cache
def _answer(site, nodes, *arguments):
    return _undisturbed(site, nodes, arguments)[0]


def _check(job, digest):
    if job.digest() != digest or job.of("rollback"):
        raise RunFailed("the answer is wrong, or the job rolled back")


def _durations(steps):
    return [later["t"] - step["t"] for step, later in zip(steps, steps[1:])]


def _between(job, first, last):
    return [step for step in job.of("step") if first["t"] < step["t"] <= last["t"]]


def saves(site, lanes=None):
    """Two nodes save back to back, on loopback"""
    arguments = site.kestrel(2, 240)
    digest = _answer(site, 2, *arguments)
    limit = site.carried(4)["gbit_per_s"] / 2
    with Job(site.programs, 2, arguments, ["--save-every", 1]) as job:
        job.start(2, "--threads", site.threads, *(["--lanes", lanes] if lanes else []))
        _check(job, digest)
    first_s = job.wait("saved")["t"] - job.wait("started")["t"]
    # The first two saves touch memory that the node has never had. A slow one may make no more.
    saved = job.of("saved")
    steps = _between(job, saved[1], saved[-1]) if len(saved) > 3 else job.of("step")
    rate = sum(step["save_bytes"] for step in steps[1:]) / 2 / (steps[-1]["t"] - steps[0]["t"])
    return [
        Row("first_save_s", "the first save, s", first_s),
        Row(
            "gbit_per_s",
            "saves back to back, Gbit/s each way",
            8e-9 * rate,
            limit,
            at_least=0.8 * limit,
        ),
    ]


def seeds(site):
    """One node becomes two, with saves off"""
    arguments = site.kestrel(2, 120)
    digest = _answer(site, 1, *arguments)
    limit = site.carried(2)
    with Job(site.programs, 1, arguments, ["--save-every", 0]) as job:
        job.start(1, "--threads", site.threads)
        job.wait("step", 5)
        job.start(1, "--threads", site.threads)
        began, before = job.wait("resize_begin"), job.runtime_core_s()
        committed, after = job.wait("resize_commit"), job.runtime_core_s()
        _check(job, digest)
    gigabytes = 1e-9 * sum(step["seed_bytes"] for step in job.of("step"))
    return [
        Row("doubling_s", "the doubling, s", committed["t"] - began["t"]),
        Row(
            "core_s_per_gb",
            "core-seconds for a GB seeded",
            (after - before) / gigabytes,
            limit["core_s_per_gb"],
            at_most=1.5,
        ),
        Row(
            "fresh_core_s_per_gb", "to touch a fresh GB, which the limit leaves out", limit["fresh"]
        ),
    ]


def reclaim(site, nodes=9, memory_shares=None):
    """Nine nodes with a quarter of the usual share each become two: 200 of 256, but for the size"""
    # A survivor has its cores to itself, as on a machine of its own. So have the plain streams.
    cores = sorted(os.sched_getaffinity(0))
    each = max(1, min(site.threads, len(cores) // 6))
    limit = site.carried(2 * each, cores[: 4 * each])["gbit_per_s"] / 2
    share_mib, link_bytes_per_s = site.node_mib // 4, 25e9 / 8
    arguments = ["--state-mib", nodes * share_mib, "--noise", 7, "--steps", 160]
    options = ["--threads", each]
    if memory_shares:
        options += ["--memory", f"{int(memory_shares * share_mib)}M"]
    digest = _answer(site, nodes, *arguments)
    with Job(site.programs, nodes, arguments) as job:
        job.start(1, *options, cores=cores[:each])
        job.start(1, *options, cores=cores[each : 2 * each])
        job.start(nodes - 2, *options, cores=cores[2 * each :])
        job.wait("saved")
        job.wait("step", len(job.of("step")) + 3)
        before = job.core_s(2)
        job.release(range(2, nodes))
        ended = job.wait("released", nodes - 2)["t"]
        used, peak = job.core_s(2) - before, job.peak_bytes(2)
        _check(job, digest)
    began = job.wait("release_requested")["t"]
    if not any(began < saved["t"] <= ended for saved in job.of("saved")):
        raise RunFailed("the leavers went before a new save had two copies")
    # A survivor is owed its part of the leavers' tiles, and then of the whole save. To send more
    # than that earns nothing.
    owed = (nodes - 2 + nodes) / 2 * share_mib * MIB
    rate = owed / (ended - began)
    full_bytes = (200 + 256) / 56 * 6e12 / 256
    for_a_gb = {name: core_s / 2e-9 / owed for name, core_s in used.items()}
    in_all, computing = sum(for_a_gb.values()), for_a_gb.get("compute", 0)
    return [
        Row("release_s", "the release, s", ended - began),
        Row("commit_s", "until the commit, s", job.wait("resize_commit")["t"] - began),
        Row("stall_s", "the stall, s", _stall(job, began, ended), at_most=2),
        Row("gbit_per_s", "into each survivor, Gbit/s", 8e-9 * rate, limit, at_least=13),
        Row("carrying", "its core-seconds a GB, but for kernels", in_all - computing, at_most=0.8),
        Row("lanes", "of those, on its lanes", for_a_gb.get("lane", 0)),
        Row("computing", "and on the kernels' threads", computing),
        Row("idle", "and idle", each / (1e-9 * rate) - in_all),
        Row("peak_shares", "its peak, in its new shares", peak / (nodes / 2 * share_mib * MIB)),
        Row(
            "full_size_s",
            "200 of 256 at that rate or 25 Gbit/s, s",
            full_bytes / min(rate, 0.85 * link_bytes_per_s),
            full_bytes / link_bytes_per_s,
            at_most=120,
        ),
    ]


def tight_reclaim(site, nodes=9):
    """The same with a local disk, and memory that stands for 256 GB"""
    return reclaim(site, nodes, memory_shares=256e9 / (6e12 / 256))


def _stall(job, began, ended):
    """The longest superstep of that time, less the usual one afterwards."""
    times = [step["t"] for step in job.of("step")]
    spans = list(zip(times, times[1:]))
    after = [end - start for start, end in spans if start >= ended]
    if len(after) < 3:
        raise RunFailed("the job ended too soon after the release")
    during = [end - start for start, end in spans if end > began and start < ended]
    return max(during) - statistics.mean(after)


def _added_by_saves(job, plain):
    """The most that a superstep took beyond the same one of an undisturbed run."""
    return max(ours - theirs for ours, theirs in zip(_durations(job.of("step")), _durations(plain)))


def _lost_to(job, saved):
    """Seconds by which the supersteps of a save outlast those on either side of it. A machine
    drifts, so the times of two whole runs cannot be compared to a percent."""
    longest_save_s, calm_s = 15, 15

    def durations(start, length):
        return _durations(
            _between(job, {"t": saved["t"] + start}, {"t": saved["t"] + start + length})
        )

    during = durations(-longest_save_s, longest_save_s + 1)
    calm = durations(-longest_save_s - calm_s, calm_s) + durations(1, calm_s)
    return sum(during) - len(during) * statistics.mean(calm)


def budget(site):
    """Two nodes save as often as they do by default"""
    arguments = site.kestrel(2, 5000)
    digest, plain = _undisturbed(site, 2, arguments)
    with Job(site.programs, 2, arguments) as job:
        job.start(2, "--threads", site.threads)
        memory = job.watch_memory()
        _check(job, digest)
    # The job knows what saves cost once it has made three.
    first, last = job.wait("saved", 3), job.wait("saved", max(4, len(job.of("saved"))))
    every_s = (last["t"] - first["t"]) / (len(job.of("saved")) - 3)
    lost_s = statistics.mean(_lost_to(job, saved) for saved in job.of("saved")[1:])
    held = statistics.median(size for at, size in memory if first["t"] < at < last["t"])
    return [
        Row("every_s", "between saves, s", every_s),
        Row("lost_s", "lost to each, s", lost_s),
        Row("cost_percent", "what they cost, %", 100 * lost_s / every_s, at_most=2),
        Row(
            "added_s", "the most added to a superstep, s", _added_by_saves(job, plain), at_most=0.5
        ),
        Row("rest_shares", "memory at rest, in shares", held / site.node_mib / MIB, 3, 3.3),
    ]


def memory(site):
    """Two nodes save every 50 supersteps, without --noise, until the model has been updated"""
    arguments = ["--state-mib", 2 * site.node_mib, "--shots", 2, "--iterations", 1]
    arguments += ["--frequency", 15, "--duration", 0.3]
    digest = _answer(site, 2, *arguments)
    with Job(site.programs, 2, arguments, ["--save-every", 50]) as job:
        job.start(2, "--threads", site.threads)
        samples = job.watch_memory()
        _check(job, digest)
    steps = int(re.search(r"steps=(\d+)", job.of("output")[0]["text"])[1]) + 1
    ends = {step["step"]: step["t"] for step in job.of("step")}

    def peak(first, last):
        return (
            max(size for at, size in samples if ends[first] < at < ends[last]) / site.node_mib / MIB
        )

    # The fifth pass is the second shot's forward one, in which no field is dead. In its second half
    # no save is left of the pass before.
    return [
        Row(
            "forward", "peak shares in a forward pass", peak(9 * steps // 2, 5 * steps), at_most=4.3
        ),
        Row("adjoint", "in an adjoint pass", peak(11 * steps // 2, 6 * steps - 1)),
        Row("peak_shares", "in the whole job", peak(1, max(ends)), at_most=4.3),
    ]


def spills(site):
    """Two nodes with memory for 2.5 times their share save every 100 supersteps"""
    arguments = site.kestrel(2, 400)
    digest, plain = _undisturbed(site, 2, arguments)
    with Job(site.programs, 2, arguments, ["--save-every", 100]) as job:
        job.start(2, "--threads", site.threads, "--memory", f"{int(2.5 * site.node_mib)}M")
        memory = job.watch_memory()
        _check(job, digest)
    peak = max(size for _, size in memory)
    return [
        Row("saves", "saves made", len(job.of("saved"))),
        Row(
            "added_s", "the most added to a superstep, s", _added_by_saves(job, plain), at_most=0.5
        ),
        Row(
            "peak_shares", "memory at its peak, in shares", peak / site.node_mib / MIB, at_most=2.5
        ),
    ]


@cache
def _testbed(link_mbit):
    """A process can make only one."""
    return Testbed(Scenario("floor", "", 0, nodes=8, link_mbit=link_mbit))


def floor(site):
    """Four nodes become eight, on links that halos fill in supersteps of about 60 ms"""
    node_mib, link_mbit = 48, 100
    wire = link_mbit * 125_000 * PAYLOAD_SHARE
    arguments = ["--state-mib", 4 * node_mib, "--noise", 7, "--steps", 400]
    testbed = _testbed(link_mbit)
    digest = _answer(site, 4, *arguments)
    options = ["--save-every", 100_000]
    with Job(site.programs, 4, arguments, options, testbed.hosts, testbed.driver_address) as job:
        job.start(4, "--threads", 2)
        save_s = job.wait("saved")["t"] - job.wait("started")["t"]
        rested = len(job.of("step")) + 20
        job.wait("step", rested)
        quiet = job.of("step")[rested - 15 : rested]
        job.start(4, "--threads", 2)
        _check(job, digest)
    grown = next((step for step in job.of("step") if step["nodes"] == 8), {"t": math.inf})
    step_s = statistics.median(_durations(quiet))
    save_need_s = node_mib * MIB / wire
    return [
        Row("step_ms", "a superstep, ms", 1000 * step_s),
        Row(
            "halo_percent",
            "halos' share of the link, %",
            100 * quiet[-1]["halo_bytes"] / 4 / step_s / wire,
        ),
        Row("save_s", "a save, s", save_s, save_need_s, at_most=4 * save_need_s),
        Row(
            "doubling_s",
            "the doubling, s",
            grown["t"] - job.wait("resize_begin")["t"],
            save_need_s / 2,
            at_most=2 * save_need_s,
        ),
    ]


SCENARIOS = {
    "bulk-saves": saves,
    "bulk-seeds": seeds,
    "bulk-reclaim": reclaim,
    "bulk-tight-reclaim": tight_reclaim,
    "bulk-budget": budget,
    "bulk-memory": memory,
    "bulk-spills": spills,
    "bulk-floor": floor,
}
