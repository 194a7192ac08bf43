"""Runs trials, each in namespaces of its own, and as many at once as the machine can bear."""

import json
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from . import rivals
from .answers import References
from .processes import TETHERED, RunFailed
from .scenario import Scenario

COPIES_IN_MEMORY = 5.5  # Live state with its halos, the last save's pair and the next one's.
NODE_OVERHEAD_MIB = 16

# The trial is the first process of a PID namespace, so the kernel ends everything that it started
# when it ends. Its networks go with the processes.
CONTAINED = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    method: str
    repeat: int

    @property
    def name(self):
        return f"{self.scenario.name}.{self.method}.{self.repeat}"

    def memory_mib(self):
        copies = 2.5 if self.method in ("mpi", "unsaved") else COPIES_IN_MEMORY
        state = self.scenario.jobs * self.scenario.state_mib()
        return copies * state + NODE_OVERHEAD_MIB * self.scenario.slots()


def _available_mib():
    lines = Path("/proc/meminfo").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("MemAvailable")) / 1024


class Runner:
    def __init__(self, programs, by_method, out, hosts):
        self._programs = by_method
        self._out = out
        self._hosts = hosts
        folder = out.parent / "references"
        self._references = dict.fromkeys(by_method, References(programs, folder))
        # A digest depends on the tiles, and the rivals' commit chose those in another way.
        for method in rivals.METHODS.intersection(by_method):
            self._references[method] = References(by_method[method], folder)
        self._budget_mib = 0.9 * _available_mib()
        self._free_mib = self._budget_mib
        self._room = threading.Condition()

    def run_all(self, runs, parallel, on_record):
        """Runs that sleep share the machine. Those that compute have it to themselves."""
        paced = [run for run in runs if run.scenario.superstep_s]
        with ThreadPoolExecutor(parallel) as pool:
            records = list(pool.map(lambda run: self._run(run, on_record), paced))
        return records + [self._run(run, on_record) for run in runs if run not in paced]

    def _run(self, run, on_record):
        needed_mib = min(run.memory_mib(), self._budget_mib)
        with self._room:
            self._room.wait_for(lambda: self._free_mib >= needed_mib - 1)
            self._free_mib -= needed_mib
        try:
            record = self._play(run)
            if not record["failure"]:
                self._check_answer(run, record)
        finally:
            with self._room:
                self._free_mib += needed_mib
                self._room.notify_all()
        (self._out / run.name / "record.json").write_text(json.dumps(record))
        on_record(record)
        return record

    def _check_answer(self, run, record):
        try:
            record["exact"] = self._references[run.method].match(run.scenario, record)
        except RunFailed as error:
            record["failure"] = f"no reference answer: {error}"

    def _play(self, run):
        folder = self._out / run.name
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        order = {
            "scenario": asdict(run.scenario),
            "method": run.method,
            "repeat": run.repeat,
            "programs": self._programs[run.method],
            "hosts": self._hosts,
        }
        (folder / "trial.json").write_text(json.dumps(order))
        command = [
            *TETHERED,
            *([] if self._hosts else CONTAINED),
            sys.executable,
            "-m",
            "harness.trial",
            folder,
        ]
        try:
            with open(folder / "trial.log", "w") as log:
                subprocess.run(command, cwd=Path(__file__).parent.parent, stdout=log, stderr=log)
        finally:
            _delete_bulk(folder)
        if not (folder / "record.json").exists():
            return order | {"jobs": [], "failure": f"the driver failed: see {folder}/trial.log"}
        return json.loads((folder / "record.json").read_text())


def _delete_bulk(folder):
    """Leaves the logs and the history, without gigabytes of checkpoints and spilled copies."""
    for pattern in ("job*/job/checkpoints", "job*/job/ledger", "job*/scratch"):
        for path in folder.glob(pattern):
            shutil.rmtree(path, ignore_errors=True)
