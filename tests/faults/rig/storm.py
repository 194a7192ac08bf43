"""A seeded series of faults, while a scheduler grants and reclaims nodes without waiting."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .network import Network

# Links on which a move or a save takes several supersteps.
SITES = {
    "kestrel": {"pace": 1.5, "mbit": 16, "failure_timeout": 4},
    "gauntlet": {"pace": 1, "mbit": 16, "failure_timeout": 4},
    "converge": {"mbit": 2, "failure_timeout": 4},
    "orchard": {"pace": 0.7, "mbit": 8, "failure_timeout": 4},
    "highway": {"pace": 1.2, "mbit": 6, "failure_timeout": 4},
    "glacier": {"pace": 4, "mbit": 6, "failure_timeout": 4, "threads": 2},
    "reef": {"pace": 0, "mbit": 200, "failure_timeout": 4},
    "marsh": {"pace": 0, "mbit": 200, "failure_timeout": 4},
}


class Storm:
    fewest_nodes, most_nodes = 5, 9

    def __init__(self, job, seed):
        self._job, self._faults = job, job.faults
        self._draw = random.Random(seed)
        self._scheduler_draw = random.Random(f"scheduler {seed}")
        self._pool = ThreadPoolExecutor(32)
        self._tasks = []
        self._calm = threading.Event()
        self._busy = set()  # Nodes, "network" and "ledger" that are under a lasting fault.
        self._asked_back = set()
        self._spared = set()  # The scheduler leaves these alone, and does not count on them.
        self._scheduling = threading.Lock()  # Whoever holds it keeps the scheduler waiting.
        self._choosing = threading.Lock()  # Held while the job chooses who is to leave.

    def blow(self, faults):
        """Returns when the job has had so many faults, and has settled again."""
        self._start()
        self._later(self._schedule)
        try:
            while faults:
                faults -= bool(self._strike())
                self._wait_for_the_next()
        finally:
            self._calm.set()
            for task in self._tasks:
                task.result()
            self._pool.shutdown()
        self._job.settle(resume=lambda: self._job.grant(6))

    def _start(self):
        self._job.start(6, *self._job_options(), prepare=self._furnish)

    def _job_options(self):
        return ["--save-every", 2, "--checkpoint-every", 5]

    def _wait_for_the_next(self):
        """Half the faults may fall into the last one's recovery. The rest find the job stepping."""
        if self._draw.random() < 0.5:
            time.sleep(self._draw.uniform(0, 1.5))
        else:
            self._job.steps(2)
            time.sleep(self._draw.uniform(0, 4))

    def _later(self, task, *args):
        self._tasks.append(self._pool.submit(task, *args))

    def _schedule(self):
        while not self._calm.wait(self._scheduler_draw.uniform(0.3, 3)):
            with self._scheduling:
                self._grant_or_reclaim()

    def _grant_or_reclaim(self):
        job, draw = self._job, self._scheduler_draw
        staying = [name for name in job.alive() if name not in self._asked_back | self._spared]
        choice, count = draw.random(), draw.randint(1, 2)
        has_room = len(staying) < self.most_nodes
        if len(staying) < self.fewest_nodes + count or (choice < 0.4 and has_room):
            job.grant(count, prepare=self._furnish)
        elif choice < 0.5:
            self._ask_for_output()
        else:
            members = [name for name in staying if job.client.events("joined", node=name)]
            self._reclaim(draw.sample(members, min(count, len(members))), choice < 0.7)

    def _furnish(self, name):
        """Here all machines are alike."""

    def _ask_for_output(self):
        self._later(self._job.client.command, "checkpoint")

    def _reclaim(self, names, by_signal):
        self._asked_back.update(names)
        if by_signal:
            for name in names:
                self._job.sigterm(name)
        elif names:
            self._later(self._job.client.command, "release", "--names", ",".join(names), "--json")

    def _kinds(self):
        kinds = [self._kill] * 3 + [self._kill_two, self._kill_when_saved, self._restart]
        kinds += [self._pause] * 2 + [self._upset_ledger]
        if isinstance(self._job.network, Network):
            kinds += [self._partition] * 2 + [self._bad_link, self._crawl]
        return kinds

    def _strike(self):
        """Returns whether the fault that was drawn could be dealt."""
        kind, names = self._draw.choice(self._kinds()), self._victims()
        return len(names) >= 3 and kind(names)

    def _victims(self):
        """The healthy nodes in a random order, in which the coordinator is often first."""
        names = [name for name in self._job.alive() if name not in self._busy]
        random.Random(self._draw.random()).shuffle(names)
        coordinator = self._job.client.events("coordinator")[-1]["node"]
        if self._draw.random() < 0.25:
            names.sort(key=lambda name: name != coordinator)
        return names

    def _kill(self, names):
        return self._faults.kill(names[0])

    def _kill_two(self, names):
        return self._faults.kill(*names[:2])

    def _kill_when_saved(self, names):
        return self._faults.kill_when_saved(names[0])

    def _restart(self, names):
        keep_scratch = self._draw.random() < 0.5
        # A leaver that is started again would be wiped for its former self's release.
        if self._choosing.locked() or names[0] in self._asked_back:
            return False
        self._faults.restart(names[0], keep_scratch=keep_scratch)
        return True

    def _pause(self, names):
        return self._for_a_while(names[:1], lambda: self._faults.pause(names[0]))

    def _crawl(self, names):
        mbit = self._job.network.mbit / 20
        return self._for_a_while(names[:1], lambda: self._faults.crawl(names[0], mbit))

    def _partition(self, names):
        side = names[: self._draw.choice([1, 1, 2])]
        how = self._draw.choice([{}, {"from_core": True}, {"mute": False}, {"deaf": False}])
        return self._for_a_while(["network", *side], lambda: self._faults.partition(side, **how))

    def _bad_link(self, names):
        ends, both_ways = names[:2], self._draw.random() < 0.5
        return self._for_a_while(
            ["network", *ends], lambda: self._faults.bad_link(*ends, both_ways=both_ways)
        )

    def _upset_ledger(self, _):
        upset = self._draw.choice([self._faults.pause_ledger, self._faults.kill_ledger])
        return self._for_a_while(["ledger"], upset)

    def _for_a_while(self, targets, inflict):
        """From a fraction of the failure timeout to three times it."""
        seconds = self._draw.uniform(0.2, 3) * self._job.failure_timeout
        if self._busy.intersection(targets):
            return False
        self._busy.update(targets)
        heal = inflict()

        def heal_later():
            time.sleep(seconds)
            heal()
            self._busy.difference_update(targets)

        self._later(heal_later)
        return True
