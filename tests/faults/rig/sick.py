"""A storm in which nodes also stay alive and misbehave, disks fill, and the program has faults.

Sicknesses come one at a time, so that the record can say who was to blame. Grants, reclaims and
ordinary faults go on meanwhile. A fault that no node met is cured and not counted.
"""

import random
import time

from .network import Network
from .storm import Storm

KERNEL_TIMEOUT_S = 20
POISONS = ("poison_segfault", "poison_abort", "poison_exit", "poison_throw", "poison_hang")
_LANDS_WITHIN_S = 20
_NODES_TO_RESUME = 6


def see_the_job_stop(job, poison, began):
    """Returns when it did. A hang may be a long kernel, so the job warns, and its user stops it."""

    def is_warned():
        return any("job waits" in event["why"] for event in job.client.events("warning", began))

    if poison == "poison_hang":
        job.client.wait_until(is_warned, "a warning that the kernel hangs elsewhere too")
        job.must("suspend")
    stopped = job.client.wait("suspended" if poison == "poison_hang" else "failed", began)
    job.wait_for_exits()
    return stopped["t"]


class SickStorm(Storm):
    """`only` names the methods to draw from, without their underscore."""

    def __init__(self, job, seed, only=None):
        super().__init__(job, seed)
        self._client, self._only = job.client, only
        # The scheduler of a real cluster does not wipe a node before its process has ended.
        job.wipes_released = random.Random(f"wipes {seed}").random() < 0.5

    def _job_options(self):
        return [*super()._job_options(), "--kernel-timeout", KERNEL_TIMEOUT_S]

    def _kinds(self):
        retiring = [self._bad_writes, self._bad_mount, self._bad_reads, self._bad_reads_on_resume]
        retiring += [self._full_scratch, self._failing_allocations, self._bad_kernels]
        retiring += [self._odd_kernels]
        others = [self._odd_arithmetic, self._poison, self._slow_program, self._slow_store]
        others += [self._ordinary] * 2
        if isinstance(self._job.network, Network):
            retiring, others = [*retiring, self._long_crawl], [*others, self._full_disk]
        kinds = others + retiring
        if self._only:
            return [getattr(self, f"_{name}") for name in self._only]
        return kinds

    def _ordinary(self, names):
        return self._draw.choice(super()._kinds())(names)

    def _bad_writes(self, names):
        return self._sicken_one(names, "failing_writes")

    def _bad_mount(self, names):
        return self._sicken_one(names, self._draw.choice(["stale_mount", "hung_mount"]))

    def _failing_allocations(self, names):
        return self._sicken_one(names, "failing_allocations", self._draw.choice([4, 16]) << 10)

    def _bad_kernels(self, names):
        return self._sicken_one(names, self._draw.choice(["hung_kernels", "crashing_kernels"]))

    def _bad_reads(self, names):
        """Two other nodes die, so that the job goes back to a checkpoint."""
        ailment = self._draw.choice(["failing_reads", "flipped_reads"])
        layout, names = self._job.layout(), self._staying(names)
        pairs = [pair for pair in layout["holders"] if len(pair) == 2 and {*pair} <= {*names[1:]}]
        if len(names) < 5 or not pairs or not self._client.events("checkpoint"):
            return False
        sickness = self._sicken(names[0], ailment)
        self._faults.kill(*pairs[0])
        return self._see_through(names[0], sickness)

    def _bad_reads_on_resume(self, _):
        ailment = self._draw.choice(
            ["failing_reads", "flipped_reads", "odd_library", "odd_rounding"]
        )
        if self._busy:
            return False
        with self._scheduling:
            self._job.steps(2)
            self._job.suspend()
            stopped = time.time()
            name, sickness = self._grant_sick(ailment)
            self._resume(stopped)
        return self._see_through(name, sickness, is_brief=False)

    def _full_scratch(self, _):
        with self._scheduling:
            (name,) = self._job.grant(1, "--memory", self._job.program.tight_memory)
            self._spared.add(name)
        if not self._comes_soon(lambda: self._faults.spilled(name)):
            self._spared.discard(name)
            return False
        return self._see_through(name, self._sicken(name, "full_scratch"))

    def _odd_arithmetic(self, _):
        with self._scheduling:
            name, sickness = self._grant_sick(self._draw.choice(["odd_library", "odd_rounding"]))
        return self._see_through(name, sickness, is_brief=False)

    def _odd_kernels(self, _):
        """Only a shadow can find this out, so no recovery may put the node to work meanwhile."""
        if self._busy:
            return False
        self._job.steps(2)
        with self._scheduling:
            name, sickness = self._grant_sick("odd_kernels")
        return self._see_through(name, sickness, is_brief=False, is_alone=True)

    def _poison(self, _):
        """The job must stop. Once the program is mended, it is resumed."""
        ailment = self._draw.choice(POISONS)
        if self._busy:
            return False
        self._job.steps(2)
        status = self._client.wait_status(lambda status: status["step_s"], "a superstep's time")
        step, began = status["step"] + 3 + int(1.5 / status["step_s"]), time.time()
        self._client.failures_expected = len(self._client.events("failed")) + 1
        poison = self._faults.trouble(ailment, step)
        try:
            self._client.wait_until(
                lambda: poison.has_landed() or self._client.events("step", began, step=step + 1),
                "the poisoned superstep",
            )
            if not poison.has_landed():
                return False
            with self._scheduling:
                stopped = see_the_job_stop(self._job, ailment, began)
                poison.heal()
                self._resume(stopped)
            return True
        finally:
            poison.heal()

    def _slow_program(self, names):
        """One call takes three failure timeouts, which is nobody's fault."""
        ailment = self._draw.choice(["long_kernel", "slow_between"])
        name = self._job.coordinator() if ailment == "slow_between" else names[0]
        seconds = 3 * self._job.failure_timeout
        slowness = self._faults.trouble(ailment, seconds * 1e6, [name])
        if has_landed := self._comes_soon(slowness.has_landed):
            time.sleep(seconds)
        slowness.heal()
        return has_landed

    def _slow_store(self, _):
        """A node's part of a checkpoint takes some seconds. Other faults come meanwhile."""
        if "store" in self._busy:
            return False
        slowness = self._faults.trouble("slow_store", self._draw.choice([1e5, 4e5]))
        has_landed = self._comes_soon(slowness.has_landed)
        return self._for_a_while(["store"], lambda: slowness.heal) and has_landed

    def _full_disk(self, _):
        heal = self._faults.keep_disk_full()
        time.sleep(self._draw.uniform(5, 20))
        heal()
        return True

    def _long_crawl(self, names):
        """Its link still carries heartbeats."""
        name, mbit = names[0], self._job.network.mbit / self._draw.choice([100, 400, 2000])
        self._spared.add(name)
        heal = self._faults.crawl(name, mbit)
        self._comes_soon(lambda: name not in self._job.alive(), 45)
        heal()
        self._spared.discard(name)
        return True

    def _staying(self, names):
        return [name for name in names if name not in self._asked_back]

    def _sicken(self, name, ailment, setting=1):
        """Left to itself, the scheduler would often reclaim the node before the job found it."""
        if self._draw.random() < 0.8 or ailment.startswith("odd"):
            self._spared.add(name)
        return self._faults.sicken(name, ailment, setting)

    def _sicken_one(self, names, ailment, setting=1):
        return any(
            self._see_through(name, self._sicken(name, ailment, setting))
            for name in self._staying(names)[:1]
        )

    def _grant_sick(self, ailment):
        dealt = []
        (name,) = self._job.grant(1, prepare=lambda name: dealt.append(self._sicken(name, ailment)))
        return name, dealt[0]

    def _see_through(self, name, sickness, is_brief=None, is_alone=False):
        """Most last until the node's process has ended. Returns whether the node met it."""
        chance, others = self._draw.random(), [n for n in self._victims() if n != name]
        is_brief = chance < 0.15 if is_brief is None else is_brief

        def is_gone():
            return name not in self._job.alive()

        try:
            self._comes_soon(lambda: sickness.has_landed() or is_gone())
            if not sickness.has_landed():
                return False
            time.sleep(self._draw.uniform(0, 2))
            if chance > 0.7 and not is_alone and len(others) >= 3:
                self._ordinary([other for other in others if other in self._job.alive()] or others)
            if not is_brief:
                self._client.wait_until(is_gone, f"{name}, which is sick, to exit")
            return True
        finally:
            sickness.heal()
            self._spared.discard(name)

    def _resume(self, stopped):
        self._job.grant(_NODES_TO_RESUME)
        self._job.resumed_from(stopped)

    def _comes_soon(self, condition, seconds=_LANDS_WITHIN_S):
        deadline = time.monotonic() + seconds
        while not (met := condition()) and time.monotonic() < deadline:
            time.sleep(0.05)
        return bool(met)
