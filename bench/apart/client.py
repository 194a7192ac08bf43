"""The part of the host without nodes: the ledger, the requests and the recorder."""

import json
import time

from harness.bellows_job import create_arguments
from harness.processes import Process, RunFailed
from rig.paths import BIN
from rig.recorder import GaveUp, Notes, Recorder

from .timetable import Clock

NODES_POLLED_A_SECOND = 128  # The answers cross the coordinator's link, and grow with the job.


class ClientPart:
    def __init__(self, timetable, options):
        self._timetable, self._options = timetable, options
        self._notes = Notes(options.out / "client.jsonl")
        self._client = Recorder(options.job, self._notes)
        poll_s = timetable.scenario.nodes / NODES_POLLED_A_SECOND
        self._client.poll_every_s = max(self._client.poll_every_s, poll_s)
        self._history = []
        self._client.on_event.append(self._history.append)
        self._clock = Clock()
        self._give_up_at = time.time() + timetable.scenario.timeout_s

    def play(self):
        """If the job exists, as after a power cut, it is resumed and the record goes on."""
        if not self._options.job.exists():
            self._create()
        ledger = self._client.line("ledger", "--listen", self._options.listen)
        Process(map(str, ledger), self._options.out / "ledger.log")
        self._client.watch()
        try:
            for index, act in enumerate(self._timetable.acts[1:], 1):
                self._request(index, act)
            self._wait("the job's end", lambda: self._client.events("finished"))
        except GaveUp as error:
            raise RunFailed(str(error))
        finally:
            self._client.close()

    def _create(self):
        options = self._options
        ports = ["--ports", options.ports] if options.ports else []
        program = BIN / options.program
        arguments = create_arguments(self._timetable.scenario, BIN / "bellows", program)
        self._must("create", *ports, *arguments)
        settings = json.loads((options.job / "settings.json").read_text())
        timeout = settings.get("failure_timeout_s", 10)
        self._notes.add("job", failure_timeout=timeout, clocks_differ=options.clocks_differ)

    def _request(self, index, act):
        def is_timed():
            if self._client.events("finished"):
                raise RunFailed("the job ended before the scenario did: give it more steps")
            return self._timetable.cues(self._history)[index:]

        self._clock.sleep_until(self._wait("the last request to be met", is_timed)[0])
        self._wait("leavers to join", lambda: all(self._has_joined(n) for n in act.leavers))
        request = {"t": time.time(), "granted": list(act.arrivals)}
        if act.leavers:
            arguments = ["--names", ",".join(act.leavers), "--within", act.resize.within_s]
            reply = json.loads(self._must("release", *arguments, "--json"))
            request |= {"released": reply["names"], "estimate_s": reply["estimate_s"]}
        self._notes.add("request", **request)
        if act.victims and act.resize.cuts_power:
            host, t = self._timetable.host_of(act.victims[0]), request["t"]
            print(f"cut the power of host {host} at {t + act.resize.crash_after_s:.0f}", flush=True)

    def _has_joined(self, name):
        return self._client.events("joined", node=name)

    def _wait(self, what, condition):
        return self._client.wait_until(
            condition, what, every=0.3, timeout=self._give_up_at - time.time()
        )

    def _must(self, verb, *arguments):
        done = self._client.command(verb, *arguments)
        if done["code"] != 0:
            raise RunFailed(done["err"].strip())
        return done["out"]
