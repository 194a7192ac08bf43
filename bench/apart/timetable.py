"""When each node starts, and where. Every host works this out alone, and gets the same."""

import time
from dataclasses import replace

from harness.processes import RunFailed

START_UP_S = 10  # Allowed between the first nodes' start and the first superstep.


class Clock:
    """The time of day as it was when we began, whatever is done to the machine's clock later."""

    def __init__(self):
        self._offset = time.time() - time.monotonic()

    def now(self):
        return self._offset + time.monotonic()

    def sleep_until(self, moment):
        time.sleep(max(moment - self.now(), 0))


class Timetable:
    """Node `n{slot}` runs on host `slot // per_host`. Hosts are granted and lost whole."""

    def __init__(self, scenario, hosts, start):
        superstep_s = scenario.superstep_s or scenario.expected_superstep_s
        if scenario.jobs > 1 or not superstep_s:
            raise RunFailed("a timetable needs one job, with supersteps of a known length")
        if any(resize.grant or resize.crash_after_s for resize in scenario.resizes[1:]):
            raise RunFailed("only the first resize may have a grant or a crash")
        self.per_host = -(-scenario.slots() // hosts)
        resizes = [replace(resize, crash_nodes=self.per_host) for resize in scenario.resizes]
        self.scenario = replace(scenario, resizes=resizes)
        self.arrivals = dict.fromkeys(range(scenario.nodes), start)
        self.first_request = self.crash = None
        if resizes:
            self._add(resizes[0], start + START_UP_S + resizes[0].after_steps * superstep_s)

    def host_of(self, slot):
        return slot // self.per_host

    def granted(self):
        return [name_of(slot) for slot in self.arrivals if slot >= self.scenario.nodes]

    def _add(self, resize, t):
        self.first_request = t
        if resize.crash_after_s is not None:
            self.crash = t + resize.crash_after_s
        slots = range(self.scenario.nodes, self.scenario.nodes + resize.grant)
        hosts = sorted({self.host_of(slot) for slot in slots})
        delays = dict(zip(hosts, resize.delays(len(hosts))))
        self.arrivals |= {slot: t + delays[self.host_of(slot)] for slot in slots}


def name_of(slot):
    return f"n{slot}"


def slot_of(name):
    return int(name[1:])
