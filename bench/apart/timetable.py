"""Who comes, goes and crashes, and when. Every host works this out alone, and gets the same."""

import random
import time
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

from harness.processes import RunFailed
from harness.scenario import Resize, Scenario

Event = dict[str, Any]

NOTICE_S = 10.0  # From the event that fixes a request's time, in which every host must read it.
PATIENCE_S = 300  # After this the story goes on, though a request has not been met.


class Clock:
    """The time of day as it was when we began, whatever is done to the machine's clock later."""

    def __init__(self) -> None:
        self._offset = time.time() - time.monotonic()

    def now(self) -> float:
        return self._offset + time.monotonic()

    def sleep_until(self, moment: float) -> None:
        time.sleep(max(moment - self.now(), 0))


@dataclass(frozen=True)
class Act:
    """The job's start, or one resize."""

    resize: Resize
    arrivals: dict[str, float]  # Seconds into the act.
    leavers: list[str]
    victims: list[str]


class Timetable:
    """Slot `s` is on host `s // per_host`. Grants fill the lowest; releases take the highest."""

    def __init__(
        self, scenario: Scenario, hosts: int, start: float, notice_s: float = NOTICE_S
    ) -> None:
        if scenario.jobs > 1 or any(each.release and each.cuts_power for each in scenario.resizes):
            raise RunFailed("a timetable has one job, and cuts no power in a release")
        self.start, self.notice_s = start, notice_s
        self.per_host: int = -(-scenario.slots() // hosts)
        resizes = [replace(resize, crash_nodes=self.per_host) for resize in scenario.resizes]
        self.scenario = replace(scenario, resizes=resizes)
        self.acts: list[Act] = []
        self._present: dict[int, str] = {}
        self._used: set[int] = set()
        for resize in [Resize(grant=scenario.nodes), *resizes]:
            self.acts.append(self._cast(resize))

    def host_of(self, name: str) -> int:
        return slot_of(name) // self.per_host

    def cues(self, history: Iterable[Event]) -> list[float]:
        """When each act begins, as far as this much of the history says. More never changes one.

        An act is met by a superstep on all members, once its nodes have come and gone.
        """
        cues = [self.start]
        joined: set[str] = set()
        members: set[str] = set()
        rested: int | None = None
        for event in (event for event in history if event["t"] >= self.start):
            if event["event"] == "joined":
                joined.add(event["node"])
                members.add(event["node"])
            elif event["event"] in ("released", "lost"):
                members.discard(event["node"])
            if event["event"] != "step" or event["t"] < cues[-1] or len(cues) == len(self.acts):
                continue
            act, following = self.acts[len(cues) - 1 : len(cues) + 1]
            moved = joined >= act.arrivals.keys() and members.isdisjoint(act.leavers + act.victims)
            if rested is not None:
                rested += 1
            elif (moved and event["nodes"] == len(members)) or event["t"] > cues[-1] + PATIENCE_S:
                rested = 0
            if rested == following.resize.after_steps:
                self._begin(cues, event["t"] + self.notice_s)
                rested = None
        return cues

    def _begin(self, cues: list[float], t: float) -> None:
        """The next act, and those that overlap it."""
        cues.append(t)
        for act in self.acts[len(cues) :]:
            if act.resize.overlaps_after_s is None:
                return
            cues.append(cues[-1] + act.resize.overlaps_after_s)

    def _cast(self, resize: Resize) -> Act:
        held = sorted(self._present)
        if resize.release and resize.release >= len(held):
            raise RunFailed(f"{resize.release} nodes cannot be taken from {len(held)}")
        free = [slot for slot in range(len(held) + resize.grant) if slot not in self._present]
        leavers = [self._present.pop(slot) for slot in held[len(held) - resize.release :]]
        victims = [] if resize.crash_after_s is None else self._lose_a_host()
        return Act(resize, self._fill(free[: resize.grant], resize), leavers, victims)

    def _lose_a_host(self) -> list[str]:
        firsts = sorted(slot for slot in self._present if slot % self.per_host == 0)
        hosts = [range(first, first + self.per_host) for first in firsts]
        full = [slots for slots in hosts if all(slot in self._present for slot in slots)]
        if not full or len(hosts) < 2:
            raise RunFailed("a crash needs a full host that is not leaving, and another that stays")
        return [self._present.pop(slot) for slot in random.Random(len(self.acts)).choice(full)]

    def _fill(self, slots: list[int], resize: Resize) -> dict[str, float]:
        hosts = sorted({slot // self.per_host for slot in slots})
        delays = dict(zip(hosts, resize.delays(len(hosts))))
        for slot in slots:
            self._present[slot] = f"n{slot}-{len(self.acts)}" if slot in self._used else f"n{slot}"
        self._used.update(slots)
        return {self._present[slot]: delays[slot // self.per_host] for slot in slots}


def slot_of(name: str) -> int:
    return int(name[1:].partition("-")[0])
