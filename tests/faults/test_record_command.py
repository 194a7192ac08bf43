"""record.py and check.py, used as they would be on a job that runs elsewhere."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from rig.processes import Process
from rig.programs import PROGRAMS
from rig.recorder import Notes, Recorder

HERE = Path(__file__).parent


def test_a_kill_that_is_not_in_the_record_is_noticed(tmp_path):
    job, record, program = tmp_path / "job", tmp_path / "record.jsonl", PROGRAMS["gauntlet"]
    recorder = [sys.executable, HERE / "record.py", record]

    def check():
        return subprocess.run([sys.executable, HERE / "check.py", record], capture_output=True)

    def note(kind, **fields):
        subprocess.run([*recorder, "note", kind, json.dumps(fields)], check=True)

    client = Recorder(job, Notes(tmp_path / "own.jsonl"))
    assert client.command("create", "--nodes", 3, "--", *program.command(60, pace=0.6))["code"] == 0
    with ExitStack() as stack:
        watcher = Process([*recorder, "watch", job, "--clocks-differ"], tmp_path / "watch.log")
        stack.callback(watcher.kill)
        client.wait_until(record.exists, "the recorder")
        run = Process(client.line("run", "--nodes", 3, "--threads", 1), tmp_path / "run.log")
        stack.callback(run.kill)
        victim = client.wait_status(lambda status: status["saved_step"], "a save")["nodes"][-1]
        os.kill(victim["pid"], signal.SIGSTOP)  # Or the job could end while the note is written.
        note("fault", what="kill", nodes=[victim["name"]])
        os.kill(victim["pid"], signal.SIGKILL)
        client.wait_until(lambda: not watcher.running, "the job to finish")
    note("reference", **program.reference(60))
    assert check().returncode == 0, check().stdout

    lines = record.read_text().splitlines(keepends=True)
    record.write_text("".join(line for line in lines if '"kind": "fault"' not in line))
    assert b"only_the_faulty_are_lost" in check().stdout
