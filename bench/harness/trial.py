"""One run of one scenario. Run as a module, it plays FOLDER/trial.json into FOLDER/record.json."""

import json
import random
import statistics
import sys
import time
from pathlib import Path

from .bellows_job import BellowsJob
from .hosts import GivenSite
from .job import Request
from .mpi_job import MpiJob
from .processes import RunFailed
from .scenario import from_json
from .testbed import Testbed

# Its multiples spread evenly over a superstep, however many repeats there are.
GOLDEN_RATIO = 0.618


def sleep_until(moment):
    time.sleep(max(moment - time.time(), 0))


def processor_ticks():
    """The machine's idle time so far, and all its time."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


class Trial:
    def __init__(self, order, folder):
        self._first_ticks = processor_ticks()
        self._scenario = scenario = from_json(order["scenario"])
        self._repeat = order["repeat"]
        self._draw = random.Random(self._repeat)
        self._site = (
            GivenSite(order["hosts"], scenario.slots()) if order["hosts"] else Testbed(scenario)
        )
        self._jobs = []
        self._settled = 0  # So many requests are known to have been met.
        for index in range(scenario.jobs):
            common = (scenario, self._site, folder / f"job{index}", order["programs"])
            common[2].mkdir()
            self._jobs.append(
                MpiJob(*common)
                if order["method"] == "mpi"
                else BellowsJob(*common, order["method"])
            )

    def play(self):
        scenario = self._scenario
        for index, job in enumerate(self._jobs):
            job.start(range(index, scenario.jobs * scenario.nodes, scenario.jobs))
        for index, resize in enumerate(scenario.resizes):
            if resize.overlaps_after_s is None:
                self._settle()
                self._rest(resize.after_steps, (0.3 + GOLDEN_RATIO * (self._repeat + index)) % 1)
            else:
                sleep_until(self._jobs[0].requests[-1].t + resize.overlaps_after_s)
            self._resize(resize)
        self._settle()
        for job in self._jobs:
            job.finish()

    def record(self):
        idle, passed = (now - first for now, first in zip(processor_ticks(), self._first_ticks))
        jobs = [job.record() for job in self._jobs]
        return {"jobs": jobs, "machine_busy": 1 - idle / passed, **self._site.measurements()}

    def _rest(self, steps, fraction):
        """Lets `steps` supersteps end, and `fraction` of the next go by."""
        job = self._jobs[0]
        wanted = len(job.steps) + steps
        job.wait_until("the next request", lambda: len(job.steps) >= wanted)
        ends = [step["t"] for step in job.steps[-4:]]
        superstep_s = statistics.median(later - end for end, later in zip(ends, ends[1:]))
        sleep_until(ends[-1] + fraction * superstep_s)

    def _resize(self, resize):
        now = time.time()
        for job in self._jobs:
            job.requests.append(Request(now, resize.cuts_power))
        job = self._jobs[0]
        request = job.requests[-1]
        if resize.release:
            job.release(request, resize.release, resize.within_s)
        if resize.grant:
            job.grant(request, self._arrivals(resize, request))
        if resize.to_neighbour:
            self._jobs[1].grant(self._jobs[1].requests[-1], self._as_released(request))
        if resize.crash_after_s is not None and request.crashed_at is None:
            sleep_until(now + resize.crash_after_s)
            job.crash(request, resize.crash_nodes, self._draw)

    def _settle(self):
        """Waits until every request so far is met."""
        first, self._settled = self._settled, len(self._jobs[0].requests)
        for job in self._jobs:
            for request in job.requests[first:]:
                job.wait_until("the request was met", lambda: job.settled(request))
                if request.released and isinstance(job, BellowsJob):
                    job.count_copies(request)

    def _arrivals(self, resize, request):
        """Yields free slots, each when it is due. A crash that falls among them happens on time."""
        job = self._jobs[0]
        taken = {node.slot for each in self._jobs for node in each.present()}
        free = [slot for slot in range(self._scenario.slots()) if slot not in taken]
        for slot, delay in zip(free, resize.delays(resize.grant)):
            crash_s = resize.crash_after_s
            if crash_s is not None and request.crashed_at is None and crash_s <= delay:
                sleep_until(request.t + crash_s)
                job.crash(request, resize.crash_nodes, self._draw)
            sleep_until(request.t + delay)
            yield slot

    def _as_released(self, request):
        """Yields the slot of each leaver as its process exits."""
        job = self._jobs[0]
        waiting = [job.nodes[name] for name in request.released]
        while waiting:
            job.wait_until("a leaver was released", lambda: any(node.left for node in waiting))
            yield from [node.slot for node in waiting if node.left]
            waiting = [node for node in waiting if not node.left]


def main(folder):
    order = json.loads((folder / "trial.json").read_text())
    trial = Trial(order, folder)
    try:
        trial.play()
        failure = None
    except RunFailed as error:
        failure = str(error)
    (folder / "record.json").write_text(json.dumps(order | trial.record() | {"failure": failure}))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
