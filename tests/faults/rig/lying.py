"""A sick storm in which disks also spoil what is written to them, and say nothing.

It is apart from `SickStorm` so that the seeds of that one keep their meaning.
"""

import random
import time

from .sick import SickStorm

_CHECKPOINTS_KEPT = 2


class LyingStorm(SickStorm):
    """Its clients also export, and half of its jobs save as often as the default lets them."""

    def __init__(self, job, seed, only=None):
        super().__init__(job, seed, only)
        self._saves_by_default = random.Random(f"saves {seed}").random() < 0.5

    def _job_options(self):
        options = super()._job_options()
        if self._saves_by_default:
            at = options.index("--save-every")
            del options[at : at + 2]
        return options

    def _ask_for_output(self):
        if self._scheduler_draw.random() < 0.5:
            self._later(self._job.export)
        else:
            super()._ask_for_output()

    def _kinds(self):
        return super()._kinds() + ([] if self._only else [self._flipped_writes])

    def _flipped_writes(self, names):
        """Once it could have spoilt every checkpoint that is kept, the job must go back to one."""
        for name in self._staying(names)[:1]:
            began, sickness = time.time(), self._sicken(name, "flipped_writes")
            self._comes_soon(
                lambda: len(self._client.events("checkpoint", began)) > _CHECKPOINTS_KEPT, 45
            )
            others = set(self._staying(self._victims())) - {name}
            pairs = [pair for pair in self._job.layout()["holders"] if {*pair} <= others]
            if pairs and len(others) >= 4:
                self._faults.kill(*pairs[0])
            return self._see_through(name, sickness)
        return False
