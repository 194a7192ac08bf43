"""A job of Kestrel on this machine, and what its processes use."""

import contextlib
import json
import shutil
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from harness.processes import Process, RunFailed, follow_lines, output_of

PATIENCE_S = 900


def on(cores, *command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


class Job:
    """`hosts` has a launcher and an address for each node. Without, they share loopback."""

    def __init__(self, programs, nodes, arguments, options=(), hosts=None, ledger="127.0.0.1"):
        self._programs, self._hosts = programs, hosts
        self._folder = Path(tempfile.mkdtemp(prefix="bulk-"))
        self._nodes, self.events = [], []
        options = ["--nodes", nodes, "--checkpoint-every", 0, "--no-balancing", *options]
        output_of(self._command("create", *options, "--", programs / "kestrel", *arguments))
        self._ledger = Process(self._command("ledger", "--listen", ledger), self._folder / "log")
        self._follower, _ = follow_lines(
            self._command("events", "--follow"), lambda line: self.events.append(json.loads(line))
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in (*self._nodes, self._ledger, self._follower):
            process.kill()
        shutil.rmtree(self._folder, ignore_errors=True)

    def _command(self, verb, *arguments):
        return list(map(str, [self._programs / "bellows", verb, self._folder / "job", *arguments]))

    def start(self, count, *options, cores=None):
        for _ in range(count):
            name = f"n{len(self._nodes)}"
            command = self._command("node", "--name", name, "--host-id", name, *options)
            if self._hosts:
                host = self._hosts[len(self._nodes)]
                command = [*host.launcher, *command, "--listen", host.address]
            if cores:
                command = on(cores, *command)
            self._nodes.append(Process([*command, "--scratch", self._folder], self._folder / "log"))

    def release(self, nodes):
        output_of(self._command("release", "--names", ",".join(f"n{node}" for node in nodes)))

    def of(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def wait(self, kind, count=1, patience_s=PATIENCE_S):
        """That event, once there are so many."""
        give_up = time.time() + patience_s
        while len(self.of(kind)) < count:
            has_ended = self.of("finished") or self.of("failed") or self.of("suspended")
            if (has_ended and len(self.of(kind)) < count) or time.time() > give_up:
                raise RunFailed(f"no {kind} came; the last event was {self.events[-1:]}")
            time.sleep(0.01)
        return self.of(kind)[count - 1]

    def digest(self):
        return self.wait("finished")["digest"]

    def runtime_core_s(self):
        """The processor time of all the nodes' threads but those that run kernels."""
        used = self.core_s(len(self._nodes))
        return used.total() - used["compute"]

    def core_s(self, count):
        """The processor time of so many of the first nodes, by the names of their threads."""
        used = Counter()
        for thread in (
            each for node in self._nodes[:count] for each in node.folder().glob("task/*")
        ):
            with contextlib.suppress(OSError):  # It has just ended.
                name = (thread / "comm").read_text().split()[0]
                used[name] += 1e-9 * int((thread / "schedstat").read_text().split()[0])
        return used

    def peak_bytes(self, count):
        """Of the largest of so many of the first nodes."""
        texts = [(node.folder() / "status").read_text() for node in self._nodes[:count]]
        return max(int(text.split("VmHWM:")[1].split()[0]) << 10 for text in texts)

    def watch_memory(self):
        """Gives a list that grows by the time and the largest node's bytes, until the job ends."""
        samples = []

        def sample():
            while all(node.ended is None for node in self._nodes):
                try:
                    texts = [(node.folder() / "status").read_text() for node in self._nodes]
                    sizes = [int(text.split("RssAnon:")[1].split()[0]) << 10 for text in texts]
                except (OSError, IndexError):
                    return
                samples.append((time.time(), max(sizes)))
                time.sleep(0.1)

        threading.Thread(target=sample, daemon=True).start()
        return samples
