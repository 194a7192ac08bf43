"""What all scenes are made of."""

import contextlib
import subprocess
import time

from rig.lying import LyingStorm
from rig.programs import BIN, ENDLESS, PROGRAMS, Marsh
from rig.storm import Storm

MOUNT_AND_MEMORY = [
    ("stale_mount", 1),
    ("hung_mount", 1),
    ("failing_allocations", 4096),
    ("failing_allocations", 16384),
]
SICKNESSES = [
    ("failing_writes", 1),
    ("flipped_writes", 1),
    *MOUNT_AND_MEMORY,
    ("hung_kernels", 1),
    ("crashing_kernels", 1),
    ("failing_reads", 1),
    ("flipped_reads", 1),
]
ANY_NUMBER = 99


class WholeMarsh(Marsh):
    """Its last superstep changes no field, and can be exported too."""

    def reference(self, steps, exported=()):
        known = super().reference(steps, {*exported, steps - 1})
        known["fields"][str(steps)] = known["fields"].get(str(steps - 1))
        return known


class Scene(LyingStorm):
    """Unless it has a `play` of its own, a storm of so many faults, drawn from `_kinds`."""

    faults = 12
    links = (200,)  # In Mbit/s. One of these is drawn.
    paces = (0,)  # In node-seconds a superstep. So is one of these.
    failure_timeout = 4
    can_sicken = True
    needs_the_machine = False  # Such a scene is played only when it is named.

    def __init__(self, job, seed):
        super().__init__(job, seed)
        self.seed = seed

    @staticmethod
    def program(draw):
        marsh = WholeMarsh.of(30, snapshot_every=100, thin=3, tight_memory="4M")
        return draw.choice([PROGRAMS["reef"], marsh])

    def play(self):
        self.blow(self.faults)
        self._job.finish()

    def abandon(self):
        self._calm.set()

    def _kinds(self):
        return Storm._kinds(self)

    def by_seed(self, *choices):
        """For what a few seeds in a row should all cover."""
        return choices[self.seed % len(choices)]

    def expect(self, condition, what, seconds):
        """Notes a wait in vain, and goes on."""
        if not (met := self._comes_soon(condition, seconds)):
            self._job.notes.add("gave_up", what=what, status=self._client.poll("status"))
        return met

    def require(self, promise, holds, what):
        """For a promise of which the rest of the record would not tell."""
        self._job.notes.add("trial", promise=promise, held=bool(holds), what=what)

    def aside(self, verb, folder, *args):
        """A command on another folder than the job's, which is none of the record's business."""
        line = [*self._job.network.core.launcher, BIN / "bellows", verb, folder, *args]
        return subprocess.run([*map(str, line)], capture_output=True, text=True, timeout=120)

    def comes_next(self, kind, seconds):
        now = time.time()
        return self._comes_soon(lambda: self._client.events(kind, now), seconds)

    def steps_on(self, seconds=150):
        now = time.time()
        return self.expect(lambda: self._client.events("step", now), "a superstep", seconds)

    def have_exited(self, names):
        return not set(names) & set(self._job.alive())

    def members(self):
        """The healthy nodes that have joined and are to stay, in a random order."""
        names = self._staying(self._victims())
        return [name for name in names if self._client.events("joined", node=name)]

    def after(self, seconds, task, *args):
        self._later(lambda: (time.sleep(seconds), task(*args)))

    def join(self):
        """Waits for all that was put off, which heals every fault that lasts a while."""
        while self._tasks:
            with contextlib.suppress(ProcessLookupError):  # A paused etcd has gone meanwhile.
                self._tasks.pop().result()

    def upset(self):
        """One ordinary fault that waits for nothing, on however few nodes."""
        names = self._victims()
        kinds = [self._kill] * 2 + [self._kill_two, self._restart, self._upset_ledger]
        kinds += [self._partition] + [self._pause] * 2 + [self._bad_link] * (len(names) > 1)
        kinds += [self.refuse]
        return names and self._draw.choice(kinds)(names)

    def refuse(self, names):
        """A firewall refuses the connections of a node or two, one way or both."""
        side = names[: self._draw.choice([1, 1, 2])]
        how = self._draw.choice([{}, {"inward": False}, {"outward": False}])
        return self._for_a_while(["network", *side], lambda: self._faults.refuse(side, **how))

    def pause_all(self, names):
        return any([self._pause([name]) for name in names])

    def reclaim(self, names):
        """By signal or by command."""
        self._reclaim(names, self._draw.random() < 0.5)

    def amend(self, shorter_by):
        return self._client.command("amend", "--", *self._job.program.command(ENDLESS - shorter_by))

    def top_up(self, nodes):
        self._job.grant(max(0, nodes - len(self._staying(self._job.alive()))))

    def end(self):
        self.join()
        # A job that was about to suspend itself may take some along, and one node never settles.
        for _ in range(2):
            self.top_up(3)
            self.comes_next("step", 10)
        self.top_up(3)
        self._job.settle(resume=lambda: self._job.grant(6))
        self._job.finish()


class Worse:
    """Makes a scene's faults passing sicknesses, a full disk, or the death of everything."""

    def __init__(self, job, seed):
        super().__init__(job, seed)
        self._dealt = set()

    def upset(self):
        names, draw = self._victims(), self._draw
        how = draw.choice(["sick"] * 4 + ["full", "full", "all", "ordinary"])
        if how == "sick" and names:
            self._sicken_for(draw.uniform(1, 25), names[0], *draw.choice(SICKNESSES))
        elif how == "full":
            self._for_a_while(["disk"], self._faults.keep_disk_full)
        elif how == "all":
            self._faults.kill(*self._job.alive())
            if draw.random() < 0.5:
                self._for_a_while(["ledger"], self._faults.kill_ledger)
        else:
            super().upset()

    def _sicken_for(self, seconds, name, ailment, setting):
        """Not while it has that ailment, as the chart would forget that the node had met it."""
        if (name, ailment) not in self._dealt:
            self._dealt.add((name, ailment))
            heal = self._faults.sicken(name, ailment, setting).heal
            self.after(seconds, lambda: (heal(), self._dealt.discard((name, ailment))))
