"""The programs that are run, each for as long as it is needed."""

import itertools
import os
import subprocess
import tempfile
from dataclasses import dataclass
from typing import Callable

from . import marsh, oracles, reef
from .paths import BIN, ROOT  # noqa: F401

ENDLESS = 10**9


@dataclass(frozen=True)
class Program:
    line: str
    can_pace: bool = True
    tile: str = None
    oracle: Callable = None  # Works out each superstep without the library.
    tight_memory: str = "18M"  # A node with this much spills its saved copies.

    def command(self, steps=ENDLESS, pace=0):
        """`pace` is in node-seconds a superstep. It changes no result."""
        name, *args = self.line.format(steps=steps).split()
        return [str(BIN / name), *args, *(["--pace", str(pace)] if pace and self.can_pace else [])]

    def fields_to_judge(self):
        """The names of those that an export can be judged by."""
        return list(next(self.oracle(1))[1]) if self.oracle else []

    def reference(self, steps, exported=()):
        """The digest and output of one process, with no nodes, network or ledger.

        An oracle gives the output instead, and the fields of the supersteps that were exported.
        """
        env = os.environ | ({"BELLOWS_TILE": self.tile} if self.tile else {})
        with tempfile.TemporaryDirectory() as snapshots:
            env |= {"BELLOWS_SNAPSHOTS": snapshots}
            printed = subprocess.check_output(self.command(steps), env=env, text=True)
        *output, last = printed.splitlines()
        digest, prints = last.split()[-1], {}
        if self.oracle:
            output = []
            for step, (line, fields) in enumerate(self.oracle(steps), 1):
                output.append(line)
                prints |= {str(step): oracles.fingerprint(fields)} if step in exported else {}
            output.append("the end")
        return {"digest": digest, "output": output, "fields": prints}


@dataclass(frozen=True)
class Reef(Program):
    """Its last line of output is a checksum of all cells, which has a closed form."""

    edge: int = 0

    @classmethod
    def of(cls, edge, **more):
        return cls(f"reef --edge {edge} --steps {{steps}}", edge=edge, **more)

    def fields_to_judge(self):
        return ["coral", "rock"]

    def reference(self, steps, exported=()):
        """With no digest if one process would need more than some seconds to compute it."""
        is_quick = steps * self.edge**3 < 2e9
        fields = {step: reef.fields(self.edge, min(step, steps - 1)) for step in exported}
        return {
            "digest": super().reference(steps)["digest"] if is_quick else None,
            "output": reef.output(self.edge, steps),
            "fields": {str(step): oracles.fingerprint(cells) for step, cells in fields.items()},
        }


@dataclass(frozen=True)
class Marsh(Program):
    """Its output, exports and snapshots are all known without the library."""

    patches: int = 0
    snapshot_every: int = 0
    thin: int = 0

    @classmethod
    def of(cls, patches, snapshot_every, thin, **more):
        line = f"marsh --patches {patches} --snapshot-every {snapshot_every} --thin {thin}"
        sizes = {"patches": patches, "snapshot_every": snapshot_every, "thin": thin}
        return cls(line + " --steps {steps}", can_pace=False, **sizes, **more)

    def fields_to_judge(self):
        return ["reeds", "roots", "water"]

    def reference(self, steps, exported=()):
        """An export that falls inside an iteration has no fields here, and so is wrong."""
        patch, fields, snapshots = marsh.Patch(self.patches), {}, {}
        for iteration in itertools.takewhile(lambda _: patch.step < steps - 1, itertools.count()):
            patch.iterate(iteration)
            if patch.step in exported:
                fields[str(patch.step)] = patch.fingerprint(self.fields_to_judge())
            if (iteration + 1) % self.snapshot_every == 0:
                snapshots[str(patch.step)] = patch.fingerprint(["reeds", "water"], self.thin)
        patch.survey()
        is_quick = steps * self.patches**2 < 2e7
        digest = super().reference(steps - 1)["digest"] if is_quick else None
        return {"digest": digest, "output": patch.output, "fields": fields, "snapshots": snapshots}


class Rtm(Program):
    """It counts shots of 122 supersteps. Its twin in OpenMP gives each one's line."""

    def command(self, steps=ENDLESS, pace=0):
        return super().command(steps // 122 + 2)

    def reference(self, steps, exported=()):
        twin = [BIN / "rtm-omp", *super().command(steps // 122)[1:]]
        env = os.environ | {"OMP_NUM_THREADS": "1"}
        output = subprocess.check_output(twin, env=env, text=True).splitlines()
        return {"digest": None, "output": output, "fields": {}}


PROGRAMS = {
    # Dense, incompressible state that all changes in every superstep.
    "kestrel": Program("kestrel --state-mib 12 --noise 7 --steps {steps}"),
    # Every feature of the API, and output in every superstep.
    "gauntlet": Program("gauntlet --steps {steps}"),
    # Its control flow depends on a reduction.
    "converge": Program("converge 40 {steps} 0", can_pace=False),
    # Phases that differ in their halos and in what they change, and a checksum in every superstep.
    "orchard": Program("orchard --steps {steps}"),
    # One dimension, a deep halo, and uneven cost.
    "highway": Program("highway --steps {steps}", oracle=oracles.highway, tight_memory="4M"),
    # A thin slab that is changed in place, large globals, and a cost that wanders.
    "glacier": Program("glacier --steps {steps}", oracle=oracles.glacier, tight_memory="3M"),
    # Real compute in supersteps of some milliseconds, and kernels that can fall sick.
    "reef": Reef.of(63, tight_memory="4M"),
    # The same, but with a time loop that branches, phases with no barrier, and snapshots.
    "marsh": Marsh.of(30, snapshot_every=100, thin=3, tight_memory="4M"),
    # Most of its state is in stored frames.
    "rtm": Rtm("rtm 48 60 {steps} 3", can_pace=False),
    "four-tiles": Program("kestrel --grid 32,32,64 --noise 7 --steps {steps}", tile="32,32,16"),
}
