"""What the Bellows job and its MPI alternative have in common: the record of what happened."""

import time
from dataclasses import asdict, dataclass, field

from .processes import RunFailed

POLL_S = 0.01


@dataclass
class Node:
    name: str
    slot: int
    arrived: float
    first_layout: int | None = None  # The first in which it owns tiles.
    left: float | None = None
    peak_rss_mib: float | None = None
    cpu_s: float | None = None
    bytes_after_release: int | None = None  # What it sent from that event until its exit.


@dataclass
class Request:
    t: float
    cuts_power: bool = False
    granted: list[str] = field(default_factory=list)
    released: list[str] = field(default_factory=list)
    estimate_s: float | None = None
    crashed_at: float | None = None
    least_copies: int | None = None  # Of any saved tile, on the nodes that stayed.


class Job:
    """Subclasses supply start, grant, release, settled, check and finish."""

    def __init__(self, scenario, site, folder, programs):
        self.scenario = scenario
        self.site = site
        self.folder = folder
        self.programs = programs
        self.nodes = {}
        self.requests = []
        self.events = []
        self.steps = []
        self._give_up_at = time.time() + scenario.timeout_s

    def note(self, event):
        self.events.append(event)
        if event["event"] == "step":
            self.steps.append(event)

    def events_of(self, *kinds, since=0):
        return [e for e in self.events if e["event"] in kinds and e["t"] >= since]

    def add_node(self, slot):
        node = Node(f"n{len(self.nodes)}", slot, arrived=time.time())
        self.nodes[node.name] = node
        return node

    def present(self):
        return [node for node in self.nodes.values() if node.left is None]

    def wait_until(self, what, condition):
        while True:
            # Read first: the job can end between a look at the condition and one at the job.
            ended = self.check()
            if condition():
                return
            if ended:
                raise RunFailed(f"the job ended before {what}")
            if time.time() > self._give_up_at:
                raise RunFailed(f"timed out before {what}")
            time.sleep(POLL_S)

    def record(self):
        return {
            "events": self.events,
            "nodes": [asdict(node) for node in self.nodes.values()],
            "requests": [asdict(request) for request in self.requests],
        }
