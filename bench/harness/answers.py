"""Checks each run's answer against that of a run on one node, with no resizes and no pacing."""

import hashlib
import json
import tempfile
import threading
from collections import defaultdict
from pathlib import Path

from .processes import output_of


def answer_in(events):
    """Bellows hashes the whole state. Both versions of `wave` also print a checksum."""
    answer = {}
    for event in events:
        if event["event"] == "finished":
            answer |= {key: event[key] for key in ("digest", "checksum") if key in event}
        elif event["event"] == "output" and event["text"].startswith("checksum "):
            answer["checksum"] = event["text"].split()[1]
    return answer


class References:
    """Reference answers, kept in `folder` by program and arguments."""

    def __init__(self, programs, folder):
        self._programs = programs
        self._folder = folder
        self._binary = hashlib.sha256(Path(programs["program"]).read_bytes()).hexdigest()
        self._locks = defaultdict(threading.Lock)
        folder.mkdir(parents=True, exist_ok=True)

    def match(self, scenario, record):
        reference = self.answer_for(scenario)
        answers = [answer_in(job["events"]) for job in record["jobs"]]
        return all(answer and answer.items() <= reference.items() for answer in answers)

    def answer_for(self, scenario):
        options = scenario.tiling_options(self._programs["bellows"])
        arguments = scenario.answer_arguments()
        key = hashlib.sha256(repr((self._binary, options, arguments)).encode()).hexdigest()[:16]
        path = self._folder / f"{key}.json"
        with self._locks[key]:
            if not path.exists():
                path.write_text(json.dumps(self._run(options, arguments)))
            return json.loads(path.read_text())

    def _run(self, options, arguments):
        bellows = self._programs["bellows"]
        with tempfile.TemporaryDirectory(dir=self._folder) as scratch:
            job = f"{scratch}/job"
            run = [bellows, "run", job, "--nodes", "1", "--save-every", "0", *options]
            output_of([*run, "--", self._programs["program"], *arguments])
            events = [json.loads(line) for line in output_of([bellows, "events", job]).splitlines()]
        output = [event["text"] for event in events if event["event"] == "output"]
        return answer_in(events) | {"output": output}
