"""The same story with Open MPI: at each change of size, checkpoint, exit and launch again."""

import json
import time

from .job import Job
from .processes import RunFailed, follow_lines
from .storage import Storage

OWN_SESSION = ["setsid", "--wait"]  # As the nodes of Bellows have.


class MpiJob(Job):
    def start(self, slots):
        self._storage = Storage(self.site.driver_address)
        self._stop_file = self.folder / "stop"
        self._launches = 0
        self._resume = []
        for slot in slots:
            self.add_node(slot)
        self._launch()

    def grant(self, request, slots):
        """A relaunch costs more than idle newcomers do, so it waits for the last of the dribs."""
        request.granted += [self.add_node(slot).name for slot in slots]
        self._stop()
        self._launch()

    def release(self, request, count, within_s):
        self._stop()
        for node in self.present()[-count:]:
            node.left = time.time()
            request.released.append(node.name)
        self._launch()

    def relaunch(self, leavers, arrivals):
        """Each arrival is a slot, and the time since which it has been held."""
        self._stop()
        for node in leavers:
            node.left = time.time()
        for slot, since in arrivals:
            self.add_node(slot).arrived = since
        self._launch()

    def settled(self, request):
        return self.steps[-1]["layout"] == self._launches

    def check(self):
        if self._mpirun.poll() is None:
            return False
        self._reader.join()
        if self._mpirun.returncode != 0:
            raise RunFailed(f"mpirun exited with {self._mpirun.returncode}")
        return True

    def finish(self):
        self.wait_until("mpirun had exited", self.check)

    def _stop(self):
        self._stop_file.touch()
        self.wait_until("the checkpoint was written", self.check)
        self._stop_file.unlink()
        last = self.events[-1]
        if last["event"] != "checkpoint":
            raise RunFailed("the job ended before it could be relaunched")
        self._resume = [
            "--from-step",
            str(last["step"]),
            "--from-checksum",
            "0x" + last["checksum"],
        ]

    def _launch(self):
        self._launches += 1
        tags = {"layout": self._launches, "nodes": len(self.present())}
        command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
        for node in self.present():
            if node.first_layout is None:
                node.first_layout = self._launches
            command += [*self._ranks_on(node), ":"]
        self._mpirun, self._reader = follow_lines(
            command[:-1], lambda line: self.note(json.loads(line) | tags), self._environment()
        )

    def _ranks_on(self, node):
        return [
            "-n",
            str(self.scenario.threads),
            *OWN_SESSION,
            *self.site.hosts[node.slot].launcher,
            self.programs["wave-mpi"],
            *self.scenario.answer_arguments(),
            *self.scenario.cost_arguments(),
            *self._resume,
            "--slowdown",
            str(self.scenario.slowdown_of(node.slot)),
            "--stop-file",
            str(self._stop_file),
            "--storage-host",
            self.site.driver_address,
            "--storage-port",
            str(self._storage.port),
        ]

    def _environment(self):
        return {
            # Ranks talk by TCP alone: shared memory would go round the capped links.
            "OMPI_MCA_pml": "ob1",
            "OMPI_MCA_btl": "tcp,self",
            "OMPI_MCA_btl_tcp_if_include": "eth0",
            "OMPI_MCA_mpi_yield_when_idle": "0",
            # They reach mpirun from their own namespaces, so not by loopback.
            "PMIX_MCA_ptl_tcp_if_include": "driver",
            "PMIX_MCA_ptl_tcp_remote_connections": "1",
            "TMPDIR": str(self.folder),
        }
