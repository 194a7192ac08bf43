"""Ledgers that come back with an old disk, or an empty one."""

import shutil
import subprocess
import time

from .scene import Scene


def data_of(job, member="first"):
    return job.path / "ledger" / member / "data"


def replace(folder, original):
    """By a copy of the original, or by nothing."""
    shutil.rmtree(folder, ignore_errors=True)
    if original:
        subprocess.run(["cp", "-a", "--sparse=always", original, folder])


class Ledgers(Scene):
    """The ledger comes back old or empty; or everything does, as after a power cut."""

    def _kinds(self):
        return [self._forget] * 4 + [self._blackout, self._kill, self._pause, self._partition]

    def _forget(self, names, meanwhile=None):
        if "ledger" in self._busy:
            return False
        draw, data, old = self._draw, data_of(self._job), self._job.folder / "scratch" / "ledger"
        restart = self._faults.kill_ledger()
        faults = [self._kill, self._pause, self._partition, self._restart, None, None]
        if fault := meanwhile or draw.choice(faults):
            fault(names)
        time.sleep(draw.choice([0.2, 1, 6]))
        if old.exists():
            how = draw.choice(["old", "empty"])
            self._job.notes.add("note", ledger=how)
            replace(data, old if how == "old" else None)
        else:
            replace(old, data)
        restart()
        return True

    def _blackout(self, _):
        with self._scheduling:
            names = self._job.alive()
            if self._busy or not self._forget(names, lambda names: self._faults.kill(*names)):
                return False
            for name in self._staying(names):
                self._job.launch(self._job.nodes[name])
        return True


class Trio(Scene):
    """The three members of a ledger are killed in turn, and come back with any disk."""

    members_of_ledger = ("first", "second", "third")

    def _start(self):
        options = self._job_options()
        self._job.start(6, *options, prepare=self._furnish, members=self.members_of_ledger)

    def _kinds(self):
        return [self._forget] * 3 + [self._kill, self._pause, self._partition]

    def _forget(self, names):
        draw, member = self._draw, self._draw.choice(self.members_of_ledger)
        data, old = data_of(self._job, member), self._job.folder / "scratch" / member
        restart, how = self._faults.kill_ledger(member), draw.choice(
            ["kept", "empty", "old", "old"]
        )
        if draw.random() < 0.5:
            self._kill(names)
        if how == "old" and not old.exists():
            how = "kept"
            replace(old, data)
        self._job.notes.add("note", ledger=how, member=member)
        if how != "kept":
            replace(data, old if how == "old" else None)
        time.sleep(draw.uniform(0, 2))
        restart()
        time.sleep(3)
        return True


SCENES = (Ledgers, Trio)
