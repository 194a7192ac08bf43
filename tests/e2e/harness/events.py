"""A job's history, followed as it is written."""

import json
import subprocess
import threading
import time

from .processes import PATIENCE_S


def _matches(event, kind, fields):
    return (kind is None or event["event"] == kind) and all(
        wanted(event[key]) if callable(wanted) else event[key] == wanted
        for key, wanted in fields.items()
    )


class History:
    """Reads `bellows events`. A field is matched by a value, or by a function of its value."""

    def __init__(self, command):
        self._command = command
        self._followed = []
        self._changed = threading.Condition()
        self._follower = None
        self._reader = None

    def all(self, kind=None, *, after=0, **fields):
        """The matching events so far, leaving out the first `after` of the history."""
        events = map(json.loads, self._lines()[after:])
        return [event for event in events if _matches(event, kind, fields)]

    def mark(self):
        """A value for `after` that stands for now."""
        return len(self._lines())

    def wait(self, kind, *, after=0, timeout=PATIENCE_S, **fields):
        """The first matching event, once there is one. Fails early if the job ends without it."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            self._follow()
            with self._changed:
                for event in self._followed[after:]:
                    if _matches(event, kind, fields):
                        return event
                after = max(after, len(self._followed))
                if not self._reader.is_alive() and self._has_ended():
                    break
                self._changed.wait(0.1)
        story = [event for event in self._followed if event["event"] not in ("step", "saved")]
        raise AssertionError(f"no {kind} event with {fields}; the last were {story[-10:]}")

    def close(self):
        if self._follower:
            self._follower.kill()
            self._reader.join()

    def _lines(self):
        return subprocess.check_output(self._command).splitlines()

    def _has_ended(self):
        return any(
            event["event"] == "finished" or event["event"] == "failed" and "cancel" in event["why"]
            for event in self._followed
        )

    def _follow(self):
        # Following stops at a suspension, so a job that is resumed needs a new follower.
        if (self._reader and self._reader.is_alive()) or self._has_ended():
            return
        self._follower = subprocess.Popen([*self._command, "--follow"], stdout=subprocess.PIPE)
        self._reader = threading.Thread(target=self._read, args=[self._follower], daemon=True)
        self._reader.start()

    def _read(self, follower):
        with follower:
            for index, line in enumerate(follower.stdout):
                with self._changed:
                    if index == len(self._followed) and line.endswith(b"\n"):
                        self._followed.append(json.loads(line))
                        self._changed.notify_all()
