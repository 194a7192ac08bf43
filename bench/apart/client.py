"""The part of the host without nodes: the ledger, the requests and the recorder."""

import json
import time

from harness.bellows_job import create_arguments
from harness.processes import Process, RunFailed
from rig.programs import BIN
from rig.recorder import GaveUp, Notes, Recorder

from .timetable import Clock, slot_of


class ClientPart:
    def __init__(self, timetable, options):
        self._timetable, self._options = timetable, options
        self._notes = Notes(options.out / "client.jsonl")
        self._client = Recorder(options.job, self._notes)
        self._give_up_at = time.time() + timetable.scenario.timeout_s

    def play(self):
        """If the job exists, as after a power cut, it is resumed and the record goes on."""
        if not self._options.job.exists():
            self._create()
        ledger = self._client.line("ledger", "--listen", self._options.listen)
        Process(map(str, ledger), self._options.out / "ledger.log")
        self._client.watch()
        try:
            for index, resize in enumerate(self._timetable.scenario.resizes):
                self._request(index, resize)
            self._wait("the job's end", lambda: self._client.events("finished"))
        except GaveUp as error:
            raise RunFailed(str(error))
        finally:
            self._client.close()

    def _create(self):
        options = self._options
        ports = ["--ports", options.ports] if options.ports else []
        arguments = create_arguments(self._timetable.scenario, BIN / "bellows", BIN / "wave")
        self._must("create", *ports, *arguments)
        settings = json.loads((options.job / "settings.json").read_text())
        timeout = settings.get("failure_timeout_s", 10)
        self._notes.add("job", failure_timeout=timeout, clocks_differ=options.clocks_differ)

    def _request(self, index, resize):
        if index == 0:
            Clock().sleep_until(self._timetable.first_request)
        else:
            self._wait("the last request to be met", self._is_settled)
            steps = len(self._client.events("step")) + 1 + resize.after_steps
            self._wait("the next request", lambda: len(self._client.events("step")) >= steps)
        request = {"t": time.time(), "granted": self._timetable.granted() if resize.grant else []}
        if resize.release:
            # Whole hosts, or those who stay would have their neighbours' share of the link too.
            names = sorted(self._states(), key=slot_of)[-resize.release :]
            arguments = ["--names", ",".join(names), "--within", resize.within_s, "--json"]
            reply = json.loads(self._must("release", *arguments))
            request |= {"released": reply["names"], "estimate_s": reply["estimate_s"]}
        self._notes.add("request", **request)

    def _states(self):
        status = self._client.poll("status")
        return {node["name"]: node["state"] for node in status["nodes"]} if status else {}

    def _is_settled(self):
        joined = {event["node"] for event in self._client.events("joined")}
        return joined >= set(self._timetable.granted()) and {*self._states().values()} == {"active"}

    def _wait(self, what, condition):
        self._client.wait_until(condition, what, every=0.3, timeout=self._give_up_at - time.time())

    def _must(self, verb, *arguments):
        done = self._client.command(verb, *arguments)
        if done["code"] != 0:
            raise RunFailed(done["err"].strip())
        return done["out"]
