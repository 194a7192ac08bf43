"""What a scenario file can say."""

import random
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path

from .processes import output_of

FOLDER = Path(__file__).resolve().parent.parent / "scenarios"
MIB = 1 << 20
PAYLOAD_SHARE = 1448 / 1514  # Of a full Ethernet frame that carries TCP with timestamps.
MEMORY_PER_STATE = 512 / (6000 / 256)  # The assumed site: 512 GB a node, 6 TB on 256 nodes.
SUPERSTEPS_TO_BALANCE = 12


@dataclass(frozen=True)
class Resize:
    grant: int = 0
    over_s: float = 0  # The grant comes in dribs over this long.
    release: int = 0
    within_s: float = 120
    to_neighbour: bool = False  # Each released host is granted to the second job.
    crash_after_s: float | None = None  # A working node that is not leaving is killed.
    crash_nodes: int = 1
    # Those that crash, or are reported released, fall silent: nothing closes their connections.
    cuts_power: bool = False
    after_steps: int = 6  # Undisturbed supersteps before the request.
    overlaps_after_s: float | None = None  # Or it comes so long after the last, met or not.
    gates: dict = field(default_factory=dict)

    def change(self):
        return self.grant - self.release - (self.crash_after_s is not None) * self.crash_nodes

    def delays(self, count):
        """When each of `count` dribs comes. Every method and repeat meets the same."""
        draw = random.Random(0)
        between = (draw.uniform(0, self.over_s) for _ in range(count - 2))
        return sorted([0, *between, self.over_s])[:count]


@dataclass(frozen=True)
class Scenario:
    name: str
    about: str
    steps: int
    suite: str = "resize"
    compare: list[str] = field(default_factory=list)  # The alternatives that it is set against.
    gates: dict = field(default_factory=dict)
    resizes: list[Resize] = field(default_factory=list)
    timeout_s: float = 420
    # The job, at its first size.
    nodes: int = 64
    jobs: int = 1
    node_mib: float = 64
    superstep_s: float = 4  # Made up by sleeping. Zero: real compute alone.
    work: int = 0
    skew: bool = False
    tile: str = ""  # As for `bellows create --tile`. By default the runtime chooses.
    create_options: list[str] = field(default_factory=lambda: ["--checkpoint-every", "60"])
    # The site.
    threads: int = 1
    pinned: bool = False  # Each node has a core for each of its threads, and no other.
    memory_shares: float = 0  # A node's memory, in shares of the state at the job's smallest.
    preemptible: int = 0  # So many of the first nodes say that they are.
    slowdown: float = 1  # Of every second node.
    link_mbit: float = 72  # For each node.
    host_nodes: int = 1  # So many share a host, and one link that is as many times as fast.
    queue_s: float = 0.02  # What each port can hold.
    hint: bool = False
    file_server: bool = False  # Checkpoints cross the nodes' links.
    tcp: str = "bbr"
    oversubscription: float = 0  # Zero: a flat network.
    rack_nodes: int = 16
    cross_traffic: float = 0  # The share of each uplink that another job wants.

    def sizes(self):
        sizes = [self.nodes]
        for resize in self.resizes:
            sizes.append(sizes[-1] + resize.change())
        return sizes

    def slots(self):
        """How many hosts it needs."""
        most = held = self.nodes
        for size, resize in zip(self.sizes(), self.resizes):
            held = (size if resize.overlaps_after_s is None else held) + resize.grant
            most = max(most, held)
        return most + (self.jobs - 1) * self.nodes

    def sizes_around(self, index):
        """Before and after that resize, and each of those that it overlaps."""
        overlaps = [resize.overlaps_after_s is not None for resize in self.resizes] + [False]
        first, last = index, index + 1
        while overlaps[first]:
            first -= 1
        while overlaps[last]:
            last += 1
        return self.sizes()[first : last + 1]

    def state_mib(self):
        return round(self.nodes * self.node_mib)

    def memory_mib(self):
        if not self.memory_shares:
            return round(self.node_mib * MEMORY_PER_STATE + 64)
        return round(self.memory_shares * self.state_mib() / min(self.sizes()) + 64)

    def host_mbit(self):
        return self.host_nodes * self.link_mbit

    def uplink_mbit(self):
        return self.oversubscription and self.rack_nodes * self.link_mbit / self.oversubscription

    def slowdown_of(self, slot):
        return self.slowdown if slot % 2 else 1

    def tiling_options(self, bellows):
        """Older versions of that command cannot be told the job's greatest size."""
        if self.tile:
            return ["--tile", self.tile]
        can_be_told = "--max-nodes" in output_of([bellows, "create", "--help"])
        return ["--max-nodes", str(max(self.sizes()))] if can_be_told else []

    def answer_arguments(self):
        """The program's arguments that decide its answer."""
        return ["--state-mib", str(self.state_mib()), "--steps", str(self.steps), "--noise", "1"]

    def cost_arguments(self):
        """The program's arguments that only cost time."""
        return (
            (["--pace", str(self.superstep_s * self.nodes)] if self.superstep_s else [])
            + (["--work", str(self.work)] if self.work else [])
            + (["--skew"] if self.skew else [])
        )

    def scaled(self, factor):
        """The same story on fewer nodes, each of which holds as much as before."""

        def scale(count):
            return count and max(1, round(count * factor))

        counts = ("grant", "release", "crash_nodes")
        resizes = [
            replace(resize, **{name: scale(getattr(resize, name)) for name in counts})
            for resize in self.resizes
        ]
        return replace(
            self,
            nodes=scale(self.nodes),
            preemptible=scale(self.preemptible),
            rack_nodes=scale(self.rack_nodes),
            resizes=resizes,
        )

    def overridden(self, lines):
        """With the keys that some lines of TOML set."""
        return replace(self, **tomllib.loads("\n".join(lines)))

    def skewed(self):
        """With uneven cost, and time to balance it before the first request."""
        if self.skew:
            return self
        resizes = [
            replace(r, after_steps=r.after_steps + SUPERSTEPS_TO_BALANCE) for r in self.resizes[:1]
        ] + self.resizes[1:]
        return replace(self, skew=True, steps=self.steps + SUPERSTEPS_TO_BALANCE, resizes=resizes)


def _random_resizes(nodes, count, least, most):
    """A walk among sizes that ends where it began."""
    draw = random.Random(1)
    sizes = [nodes]
    for _ in range(count - 1):
        sizes.append(
            draw.choice([n for n in range(least, most + 1) if n not in (sizes[-1], nodes)])
        )
    sizes.append(nodes)
    return [
        Resize(grant=max(to - was, 0), release=max(was - to, 0), after_steps=0 if i else 6)
        for i, (was, to) in enumerate(zip(sizes, sizes[1:]))
    ]


def load(path):
    table = tomllib.loads(path.read_text())
    resizes = [Resize(**resize) for resize in table.pop("resize", [])]
    if walk := table.pop("random_resizes", None):
        resizes += _random_resizes(table["nodes"], **walk)
    return Scenario(name=path.stem, resizes=resizes, **table)


def load_all():
    return [load(path) for path in sorted(FOLDER.glob("*.toml"))]


def from_json(table):
    return Scenario(**{**table, "resizes": [Resize(**resize) for resize in table["resizes"]]})
