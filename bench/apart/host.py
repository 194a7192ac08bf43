"""One host's part: it starts its own nodes on time, and notes when they end."""

from concurrent.futures import ThreadPoolExecutor

from harness.bellows_job import node_arguments
from harness.hosts import Host
from harness.processes import Process
from rig.programs import BIN
from rig.recorder import Notes

from .timetable import Clock, name_of

POLL_S = 0.02


class HostPart:
    def __init__(self, timetable, options):
        self._timetable, self._options = timetable, options
        self._host = Host(f"host{options.index}", options.listen, launcher=[])
        self._clock = Clock()
        self._notes = Notes(options.out / f"{self._host.name}.jsonl")
        self._scribe = ThreadPoolExecutor(1)  # A slow file server must not make us late.
        self._running = {}

    def play(self):
        timetable, index = self._timetable, self._options.index
        due = {s: t for s, t in timetable.arrivals.items() if timetable.host_of(s) == index}
        crash = timetable.crash if index == self._options.victim else None
        while due or self._running:
            now = self._clock.now()
            for slot in [slot for slot, t in due.items() if t <= now]:
                self._start(slot)
                del due[slot]
            if crash and crash <= now:
                self._crash()
                crash = None
            self._note_exits()
            self._clock.sleep_until(now + POLL_S)
        self._scribe.shutdown()

    def _note(self, kind, **fields):
        self._scribe.submit(self._notes.add, kind, t=self._clock.now(), **fields)

    def _start(self, slot):
        scenario, local, name = self._timetable.scenario, self._options.local, name_of(slot)
        command = [BIN / "bellows", "node", self._options.job, "--scratch", local]
        command += node_arguments(scenario, name, self._host)
        self._note("node_start", node=name, host=self._host.name)
        self._running[name] = Process(
            map(str, command),
            local / f"{name}.log",
            {"WAVE_SLOWDOWN": str(scenario.slowdown_of(slot))},
        )

    def _crash(self):
        self._note("fault", what="kill", nodes=list(self._running))
        for process in self._running.values():
            process.kill()

    def _note_exits(self):
        for name in [name for name, process in self._running.items() if process.ended]:
            process = self._running.pop(name)
            peak_rss_mib = process.usage.ru_maxrss / 1024
            self._note("node_exit", node=name, code=process.exit_code, peak_rss_mib=peak_rss_mib)
