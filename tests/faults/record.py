#!/usr/bin/python3
"""Records a job that something else runs, perhaps on other machines. check.py judges the record."""

import argparse
import json
import sys
from pathlib import Path

from rig.recorder import Notes, Recorder


def watch(options, notes):
    settings = json.loads((options.job / "settings.json").read_text())
    timeout = settings.get("failure_timeout_s", 10)
    facts = {"failure_timeout": timeout, "save_every": options.save_every}
    notes.add("job", **facts, clocks_differ=options.clocks_differ)
    recorder = Recorder(options.job, notes)
    recorder.watch()
    try:
        recorder.wait_until(
            lambda: recorder.events("finished") + recorder.events("failed"),
            "the job's end",
            timeout=float("inf"),
        )
    finally:
        recorder.close()


def command(options, notes):
    done = Recorder(options.job, notes).command(*options.words)
    print(done["out"], end="")
    print(done["err"], end="", file=sys.stderr)
    return done["code"]


def note(options, notes):
    notes.add(options.kind, **options.fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the file to add to")
    verbs = parser.add_subparsers(required=True)
    verb = verbs.add_parser("watch", help="poll the job and follow its events until it ends")
    verb.add_argument("job", type=Path)
    verb.add_argument("--clocks-differ", action="store_true", help="time events as they are seen")
    verb.add_argument("--save-every", type=int, help="if the job was created with that option")
    verb.set_defaults(act=watch)
    verb = verbs.add_parser("command", help="run `bellows VERB JOB ARGS...`; give release --json")
    verb.add_argument("job", type=Path)
    verb.add_argument("words", nargs=argparse.REMAINDER)
    verb.set_defaults(act=command)
    verb = verbs.add_parser("note", help="add a fault, a node's exit or the reference")
    verb.add_argument("kind")
    verb.add_argument("fields", type=json.loads)
    verb.set_defaults(act=note)
    options = parser.parse_args()
    return options.act(options, Notes(options.record))


if __name__ == "__main__":
    sys.exit(main())
