"""A record, indexed by kind and time."""

import gzip
import json
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from math import inf

SLACK = 1  # Seconds between two notes of the same moment.
AFTERMATH_S = 30  # A job that still steps so long after a passing fault has got over it.
ENDS = ("finished", "suspended", "failed")
_BAD_ARGUMENTS = 2
Fault = namedtuple("Fault", "what nodes began ended landed")
Life = namedtuple("Life", "node began ended code err")
Demand = namedtuple("Demand", "node t within warned")


def read(path):
    with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as file:
        return [json.loads(line) for line in file]


class Record:
    def __init__(self, entries):
        self.of = defaultdict(list)
        for entry in sorted(entries, key=lambda entry: entry["t"]):
            self.of[entry["kind"]].append(entry)
        self.job, self.end = self.of["job"][0], max(entry["t"] for entry in entries)
        followed = [entry["event"] for entry in self.of["event"]]
        self.history = self.of["history"][-1]["events"] if self.of["history"] else followed
        if self.job.get("clocks_differ"):
            seen = {entry["index"]: entry["t"] for entry in reversed(self.of["event"])}
            self.history = [e | {"t": seen.get(i, self.end)} for i, e in enumerate(self.history)]
        self.kinds = defaultdict(list)
        for event in sorted(self.history, key=lambda event: event["t"]):
            self.kinds[event["event"]].append(event)
        self.all_faults, self.lives = self._read_faults(), self._read_lives()
        self.sicknesses = {e["ailment"] for e in self.of["fault"] if e["what"] == "sickness"}
        self.hosts = {start["node"]: start["host"] for start in self.of["node_start"]}
        args = next((c["args"] for c in self.commands("create")), [])
        self.options = dict(zip(args, args[1:]))

    def events(self, *kinds, after=-inf, before=inf, **fields):
        found = []
        for events in (self.kinds[kind] for kind in kinds):
            span = events[
                bisect_left(events, after, key=lambda e: e["t"]) : bisect_right(
                    events, before, key=lambda e: e["t"]
                )
            ]
            found += [event for event in span if fields.items() <= event.items()]
        return sorted(found, key=lambda event: event["t"]) if len(kinds) > 1 else found

    def first_time(self, *kinds, default=inf, **where):
        return min((event["t"] for event in self.events(*kinds, **where)), default=default)

    def last(self, *kinds, **where):
        return (self.events(*kinds, **where) or [None])[-1]

    def commands(self, *verbs):
        return [command for command in self.of["command"] if command["verb"] in verbs]

    def polls(self, verb):
        return [poll for poll in self.of[verb] if poll["code"] == 0]

    def faults(self, after, before):
        return [f for f in self.all_faults if f.began <= before and f.ended >= after and f.landed]

    def life(self, node, t):
        return next((x for x in reversed(self.lives) if x.node == node and x.began <= t), None)

    def causes(self, node, t):
        """The faults, of any node, that may still account for what befalls this one."""
        return [f for f in self.faults(-inf, t + SLACK) if not self._is_spent(f, node, t)]

    def demands(self):
        """The earliest first."""
        usual = float(self.options.get("--release-within", 120))
        found = [Demand(entry["node"], entry["t"], usual, False) for entry in self.of["sigterm"]]
        for command in (c for c in self.commands("release") if c["code"] != _BAD_ARGUMENTS):
            found += self._demands_of(command, usual)
        # Whoever asked, and whatever they were told, the job has heard of these.
        longest = max([usual, *(demand.within for demand in found)])
        warned = {(d.node, d.t) for d in found if d.warned and d.within == longest}
        for heard in self.events("release_requested"):
            node, t = heard["node"], heard["t"]
            found.append(Demand(node, t, longest, (node, t) in warned))
        return sorted(found, key=lambda demand: demand.t)

    def at(self, t, since=None):
        """The time in words, and the faults that were then in force."""
        faults = {
            f"{f.what}{''.join(':' + n for n in f.nodes)}"
            for f in self.faults(t - 5 if since is None else since, t)
        }
        shown = " ".join(sorted(faults)[:6]) + (" ..." if len(faults) > 6 else "")
        return f"at +{t - self.job['t']:.1f} s [{shown}]"

    def _is_spent(self, fault, node, t):
        if t < fault.ended + AFTERMATH_S:
            return False
        if fault.what not in ("kill", "restart", "corrupt_spill", *self.sicknesses):
            return bool(self.events("step", after=fault.ended + AFTERMATH_S, before=t))
        # These leave their mark on a process, and so count until another has taken its place.
        later = (x.began for x in self.lives if x.node == node and x.began > fault.ended)
        since = min(later, default=inf)
        return bool(self.events("joined", node=node, after=since, before=t - SLACK))

    def _demands_of(self, command, usual):
        options = dict(zip(command["args"], command["args"][1:]))
        within = float(options.get("--within", usual))
        heard = self.events("release_requested", after=command["began"])
        if command["out"]:
            reply = json.loads(command["out"].splitlines()[0])
            for node in reply["names"]:
                t = min([command["t"], *(e["t"] for e in heard if e["node"] == node)])
                yield Demand(node, t, within, bool(reply["warning"]))
        else:  # It may have been acted on all the same.
            names = options.get("--names", "").split(",")
            for event in (e for e in heard if e["node"] in names and e["t"] <= command["t"]):
                yield Demand(event["node"], event["t"], within, False)

    def _read_faults(self):
        healed = {entry["fault"]: entry["t"] for entry in self.of["healed"]}
        landed = {entry["fault"]: entry["first"] for entry in self.of["landed"]}
        return [
            Fault(
                e.get("ailment", e["what"]),
                tuple(e.get("nodes", ())),
                e["t"],
                healed.get(e["id"], inf) if "id" in e else e["t"],
                landed.get(e.get("id")) if "ailment" in e else e["t"],
            )
            for e in self.of["fault"]
            if e["what"] != "wipe"
        ]

    def _read_lives(self):
        lives, exits = [], defaultdict(list)
        for entry in self.of["node_exit"]:
            exits[entry["node"]].append(entry)
        for start in self.of["node_start"]:
            node = start["node"]
            end = exits[node].pop(0) if exits[node] else {"t": inf, "code": None}
            lives.append(Life(node, start["t"], end["t"], end["code"], end.get("err")))
        return lives
