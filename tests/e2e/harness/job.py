"""One job, and every process started for it."""

import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

from .events import History
from .processes import PATIENCE_S, Process, wait_until
from .programs import program

_SANITIZER_REPORT = re.compile(r"^(SUMMARY: \w+Sanitizer|.*: runtime error: ).*", re.MULTILINE)

# Tests make one node differ from the others by these, so a job names them with --unchecked.
BY_NODE = """
    ALMANAC_HANGS BALLAST_GATE BALLAST_ODD DAWDLER FICKLE FRAIL_SWITCHES GLIBC_TUNABLES HICCUP
    HICCUP_ECHO HICCUP_ERROR HICCUP_TRY LD_LIBRARY_PATH LD_PRELOAD PROBED_ODD
    RECIPE_MOOD RECIPE_WALLS SICK_MOUNT SICKNESS_CHART SICKNESS_JOB SICKNESS_SCRATCH
    SLIPPER_NEWCOMER SOUNDER_TURNS STUMBLE SURVEY_ODD TOIL_COMPUTES TOIL_DISK_MB_S
""".split()


def flags(options):
    """Turns `save_every=2, wait=True` into `--save-every 2 --wait`."""
    words = []
    for name, value in options.items():
        if value is not None and value is not False:
            words.append("--" + name.replace("_", "-"))
            words += [] if value is True else [str(value)]
    return words


class Job:
    """The job lives in `folder`/job, and the output of its processes beside it.

    Keyword arguments become options of the command: see `flags`.
    """

    def __init__(self, folder, path=None):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.path = path or self.folder / "job"
        self.events = History(program("bellows", "events", self.path))
        self.by_node = BY_NODE
        self.runner = None  # The newest `bellows run`.
        self.nodes = {}  # The newest `bellows node` of each name.
        self._processes = []
        self._added = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    # Any command.

    def _line(self, verb, args, options):
        is_new = verb in ("create", "run", "submit") and "--" in args
        unchecked = [f"--unchecked={name}" for name in self.by_node if is_new]
        return program("bellows", verb, self.path, *unchecked, *flags(options), *args)

    def attempt(self, verb, *args, **options):
        """Runs a command to its end, whether or not it succeeds."""
        command = self._line(verb, args, options)
        return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)

    def command(self, verb, *args, **options):
        """Runs a command that must succeed, and returns what it printed."""
        result = self.attempt(verb, *args, **options)
        assert result.returncode == 0, f"bellows {verb}: {result.returncode}: {result.stderr}"
        return result.stdout

    def refused(self, verb, *args, **options):
        """Runs a command that must fail with one line, and returns the line."""
        result = self.attempt(verb, *args, **options)
        assert result.returncode > 0, f"bellows {verb} gave {result.returncode}: {result.stdout}"
        assert len(result.stderr.splitlines()) == 1, result.stderr
        return result.stderr

    def spawn(self, verb, *args, env=None, launcher=(), **options):
        """Starts a command in the background. `env` is added to the environment."""
        command = (*launcher, *self._line(verb, args, options))
        stem = self.folder / f"{len(self._processes):03}-{verb}-{options.get('name', '')}"
        self._processes.append(Process(command, stem, env and {**os.environ, **env}))
        return self._processes[-1]

    # Starting.

    def run(self, nodes, command=(), *, threads=1, **options):
        """Starts `bellows run`; without a command, to resume. Returns once the job exists."""
        args = ["--", *command] if command else []
        self.runner = self.spawn("run", *args, nodes=nodes, threads=threads, **options)
        wait_until(lambda: self.runner.stdout or not self.runner.running, "`run` to begin")
        assert self.runner.stdout, self.runner.stderr
        return self.runner

    def add(self, nodes, *, threads=1, **options):
        """Returns the new nodes' names."""
        added = json.loads(self.command("add", nodes=nodes, threads=threads, json=True, **options))
        for node in added["nodes"]:
            with contextlib.suppress(ProcessLookupError):
                self._added.append(os.pidfd_open(node["pid"]))
        return [node["name"] for node in added["nodes"]]

    def create(self, nodes, command, **options):
        self.command("create", "--", *command, nodes=nodes, **options)

    def ledger(self, **options):
        """Starts the private ledger, and returns once it serves."""
        ledger = self.spawn("ledger", **options)
        wait_until(lambda: ledger.stdout or not ledger.running, "the ledger to start")
        assert ledger.running, ledger.stderr
        return ledger

    def node(self, name, *, threads=1, **options):
        self.nodes[name] = self.spawn("node", name=name, threads=threads, **options)
        return self.nodes[name]

    def start(self, names, command, **options):
        """Starts the job as a scheduler would: create, ledger and nodes. Returns the ledger."""
        self.create(len(names), command, **options)
        ledger = self.ledger()
        for name in names:
            self.node(name)
        return ledger

    # Steering and watching.

    def release(self, *names, wait=True, **options):
        """Releases the named nodes, or `any=N`. Returns the answer: `names`, `estimate_s`, ..."""
        names = ",".join(names) or None
        return json.loads(self.command("release", names=names, wait=wait, json=True, **options))

    def status(self):
        return json.loads(self.command("status", json=True))

    def layout(self):
        return json.loads(self.command("layout", json=True))

    def editable_settings(self):
        """Takes the checksum out of settings.json, and gives that file's path."""
        path = self.path / "settings.json"
        path.write_text(re.sub(r' "checksum": .*\n', "", path.read_text()))
        return path

    def pid_of(self, name):
        return next(node["pid"] for node in self.status()["nodes"] if node["name"] == name)

    def wait_status(self, condition, what, timeout=PATIENCE_S):
        """The first status that meets the condition."""

        def met():
            status = self.status()
            if condition(status):
                return status
            assert status["state"] not in ("finished", "failed"), f"ended before {what}: {status}"
            return None

        return wait_until(met, what, timeout)

    def wait_steady(self, nodes):
        """Waits until the job runs on so many nodes, each with tiles, and no resize is open."""
        return self.wait_status(
            lambda status: status["state"] == "running"
            and status["resize"] is None
            and [node["state"] for node in status["nodes"]] == ["active"] * nodes,
            f"{nodes} active nodes",
        )

    def digest(self, timeout=PATIENCE_S):
        """Waits for the job to finish, and for `run` to exit with zero if it was used."""
        digest = self.events.wait("finished", timeout=timeout)["digest"]
        if self.runner:
            assert self.runner.wait() == 0, self.runner.stderr
        return digest

    def close(self):
        """Ends every process, and fails if a sanitizer has complained in any of them."""
        self.events.close()
        for pidfd in self._added:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)
            os.close(pidfd)
        self._added.clear()
        for process in reversed(self._processes):
            process.kill()
        for log in [*self.folder.glob("*.err"), *self.path.glob("logs/*.log")]:
            report = _SANITIZER_REPORT.search(log.read_text(errors="replace"))
            assert not report, f"{log}: {report[0]}"
