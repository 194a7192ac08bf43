"""One host's part: it starts and kills its own nodes on time, and notes when they end."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness.bellows_job import node_arguments
from harness.hosts import Host
from harness.processes import Process, RunFailed, output_of
from rig.paths import BIN
from rig.recorder import Notes

from .timetable import Clock, slot_of
from .usage import SAMPLE_S, machine_counters, trace_totals

POLL_S = 0.05


class HostPart:
    def __init__(self, timetable, options):
        self._timetable, self._options = timetable, options
        self._host = Host(f"host{options.index}", options.listen, launcher=[])
        self._clock = Clock()
        self._notes = Notes(options.out / f"{self._host.name}.jsonl")
        self._scribe = ThreadPoolExecutor(1)  # A slow file server must not make us late.
        self._running = {}
        self._cues = [timetable.start]
        self._is_over = False
        self._due = list(self._duties())

    def play(self):
        threading.Thread(target=self._read_cues, daemon=True).start()
        give_up_at, sample_at = self._timetable.start + self._timetable.scenario.timeout_s, 0
        while (self._due and not self._is_over) or self._running:
            now = self._clock.now()
            if now > give_up_at:
                break
            self._do_duties(now)
            self._note_exits()
            if self._running and now >= sample_at:
                counters = machine_counters(self._options.link)
                self._note("machine", host=self._host.name, counters=counters)
                sample_at = now + SAMPLE_S
            self._clock.sleep_until(now + POLL_S)
        for trace in self._options.local.glob("n*.json"):
            self._note("trace", node=trace.stem, totals=trace_totals(trace))
        self._scribe.shutdown()
        if self._due or self._running:
            raise RunFailed("the job did not get through the scenario")

    def _duties(self):
        """Each with its act and its delay. After a power cut, our notes say which are done."""
        timetable, path = self._timetable, self._notes.path
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        starts = (note for note in map(json.loads, lines) if note["kind"] == "node_start")
        done = {start["node"] for start in starts if start["t"] >= timetable.start}

        def is_ours(name):
            return timetable.host_of(name) == self._options.index and name not in done

        for index, act in enumerate(timetable.acts):
            for name in filter(is_ours, act.arrivals):
                yield index, act.arrivals[name], partial(self._start, name)
            if any(map(is_ours, act.victims)) and not act.resize.cuts_power:
                yield index, act.resize.crash_after_s, self._crash

    def _do_duties(self, now):
        for duty in list(self._due):
            act, delay_s, do = duty
            if act < len(self._cues) and self._cues[act] + delay_s <= now:
                do()
                self._due.remove(duty)

    def _read_cues(self):
        """To spare the file server, a host reads only while a duty of its own could come next."""
        while not self._is_over:
            self._clock.sleep_until(self._clock.now() + self._timetable.notice_s / 2)
            untimed = [act for act, _, _ in list(self._due) if act >= len(self._cues)]
            if not untimed or self._must_leave_before(min(untimed)):
                continue
            try:
                lines = output_of([BIN / "bellows", "events", self._options.job]).splitlines()
            except RunFailed:
                continue  # JOB is not there yet, or is out of reach for now.
            history = [json.loads(line) for line in lines]
            self._cues = self._timetable.cues(history)
            self._is_over = any(event["event"] == "finished" for event in history)

    def _must_leave_before(self, index):
        acts = self._timetable.acts
        leavers = (name for act in acts[:index] for name in act.leavers)
        waits = acts[index].resize.overlaps_after_s is None
        return waits and any(name in self._running for name in leavers)

    def _note(self, kind, **fields):
        self._scribe.submit(self._notes.add, kind, t=self._clock.now(), **fields)

    def _start(self, name):
        scenario, local = self._timetable.scenario, self._options.local
        command = [BIN / "bellows", "node", self._options.job, "--scratch", local, "--trace", local]
        command += node_arguments(scenario, name, self._host)
        self._note("node_start", node=name, host=self._host.name)
        self._running[name] = Process(
            map(str, command),
            local / f"{name}.log",
            {"WAVE_SLOWDOWN": str(scenario.slowdown_of(slot_of(name)))},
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
