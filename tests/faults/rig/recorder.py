"""A job's client, which writes down all that it sends and gets back."""

import json
import subprocess
import threading
import time
from collections import defaultdict

from .paths import BIN
from .processes import spawn

# How long anything may take before it counts as hung. Tests wait for conditions, never for this.
PATIENCE_S = 150
POLL_EVERY_S = 0.3


def probation_timeouts(losses):
    """The longest that docs/protocol.md lets a node stay a spare, once it has joined again."""
    return min(6 * 3 ** (losses - 1), 60) if losses else 0


class GaveUp(AssertionError):
    pass


class Notes:
    """The record's file: one JSON object a line. Several processes may add to it."""

    def __init__(self, path):
        self.path = path

    def add(self, kind, **fields):
        entry = {"t": time.time(), "kind": kind, **fields}
        with self.path.open("ab", buffering=0) as file:
            file.write(json.dumps(entry).encode() + b"\n")
        return entry


class Recorder:
    def __init__(self, job, notes, launcher=(), clocks_differ=False):
        self.job = job
        self.notes = notes
        self.on_event = []  # Called from the follower's thread, the moment an event is seen.
        self.patience_s = PATIENCE_S
        self.poll_every_s = POLL_EVERY_S
        self.failures_expected = 0  # Any further `failed` event ends all waiting.
        self._launcher = launcher
        self._clocks_differ = clocks_differ
        self._events, self._seen = defaultdict(list), 0
        self._closing = threading.Event()
        self._threads = []
        self._clients = set()

    def line(self, verb, *args):
        return [*self._launcher, BIN / "bellows", verb, self.job, *args]

    def command(self, verb, *args):
        """Runs a command to its end, whether or not it succeeds."""
        return self.notes.add("command", **self._run(verb, *args))

    def poll(self, verb):
        """The answer to `status` or `layout`, or None."""
        done = self._run(verb, "--json")
        out = done.pop("out")
        answer = json.loads(out) if done["code"] == 0 else None
        if not self._closing.is_set():
            self.notes.add(verb, **done, answer=answer)
        return answer

    def watch(self):
        """Polls and follows, until `close`."""
        self._closing.clear()
        for task in (lambda: self.poll("status"), lambda: self.poll("layout"), self._follow):
            self._threads.append(threading.Thread(target=self._repeat, args=[task], daemon=True))
            self._threads[-1].start()

    def events(self, kind, after=0, **fields):
        """Those seen so far that happened after a time."""
        return [
            event
            for event in list(self._events[kind])
            if event["t"] > after and fields.items() <= event.items()
        ]

    def wait(self, kind, after=0, **fields):
        what = f"a {kind} event {fields or ''}"
        return self.wait_until(lambda: self.events(kind, after, **fields), what, every=0.005)[0]

    def wait_status(self, condition, what):
        def met():
            status = self.poll("status")
            return status if status and condition(status) else None

        return self.wait_until(met, what, every=0.1)

    def wait_for_all_to_work(self, condition, what, failure_timeout):
        """`condition` takes a status, and the names of the spares that are to count as working.

        Probation excuses only that its own node is a spare. All else must be seen to hold within
        the usual patience, which then counts from when the last such probation has to end.
        """
        began = free_at = time.time()

        def met():
            nonlocal free_at
            status = self.poll("status")
            if not status or condition(status, set()):
                return status
            spares = [node["name"] for node in status["nodes"] if node["state"] == "spare"]
            ends = {name: self._probation_end(name, failure_timeout) for name in spares}
            excused = {name for name in spares if ends[name] > time.time()}
            if excused and time.time() < began + self.patience_s and condition(status, excused):
                free_at = max(free_at, *ends.values())
            return None

        return self.wait_until(met, what, every=0.1, excused_s=lambda: free_at - began)

    def _probation_end(self, name, failure_timeout):
        """The job must have warned of it, but its length comes from the node's own losses."""
        warning = f"node {name} has been lost of late"
        if not any(event["why"].startswith(warning) for event in self.events("warning")):
            return 0
        joined = max((event["t"] for event in self.events("joined", node=name)), default=0)
        losses = len(self.events("lost", node=name) + self.events("set_aside", node=name))
        return joined + failure_timeout * probation_timeouts(losses)

    def wait_until(self, condition, what, every=0.02, timeout=None, excused_s=lambda: 0):
        deadline = time.monotonic() + (timeout or self.patience_s)
        while not (value := condition()):
            is_late = time.monotonic() > deadline + excused_s()
            if is_late or len(self.events("failed")) > self.failures_expected:
                self.notes.add("gave_up", what=what)
                raise GaveUp(f"gave up waiting for {what}")
            time.sleep(every)
        return value

    def close(self):
        self._closing.set()
        while any(thread.is_alive() for thread in self._threads):
            for client in list(self._clients):
                client.kill()
            time.sleep(0.02)
        done = self._run("events")
        events = [json.loads(line) for line in done["out"].splitlines()]
        self.notes.add("history", began=done["began"], events=events)

    def _run(self, verb, *args):
        began, args = time.time(), [str(arg) for arg in args]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with spawn(self.line(verb, *args), **pipes) as client:
            self._clients.add(client)
            try:
                out, err = client.communicate(timeout=2 * self.patience_s)
            except subprocess.TimeoutExpired:
                client.kill()
                out, err = client.communicate()
            self._clients.discard(client)
        code = client.returncode
        return {"began": began, "verb": verb, "args": args, "code": code, "out": out, "err": err}

    def _repeat(self, task):
        while not self._closing.is_set():
            task()
            self._closing.wait(self.poll_every_s)

    def _follow(self):
        # Following ends at a suspension, and the next follower starts from the first event.
        with spawn(self.line("events", "--follow"), stdout=subprocess.PIPE) as client:
            self._clients.add(client)
            for index, line in enumerate(client.stdout):
                if index == self._seen and line.endswith(b"\n"):
                    event = json.loads(line)
                    for react in list(self.on_event):
                        react(event)
                    seen = self.notes.add("event", index=index, event=event)["t"]
                    timed = event | {"t": seen} if self._clocks_differ else event
                    self._events[event["event"]].append(timed)
                    self._seen += 1
            self._clients.discard(client)
