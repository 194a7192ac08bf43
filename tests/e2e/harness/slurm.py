"""A private Slurm cluster on this machine: loopback only, on free ports, for any user."""

import os
import pwd
import shutil
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

from .processes import PATIENCE_S, Process, children_of, wait_until

GRACE_S = 120
CPUS = 2
MEMORY_MIB = 2000
DEFAULT_MEMORY_MIB = 1500  # For a job that asks for none.

_BINDING = "TaskPlugin=task/affinity\nTaskPluginParam=Cores"
# srun seeks its ports below those that the system gives out, where other tests' nodes go on calling
# their dead peers.
_CONFIG = """\
ClusterName=private
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SrunPortRange=16000-19999
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.sock
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool/%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
{tasks}
SlurmdParameters=config_overrides
ReturnToService=2
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerNode={memory}
SchedulerParameters=sched_interval=2,batch_sched_delay=0,bf_interval=2
TopologyPlugin=topology/tree
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
PartitionName=normal Nodes=ALL PriorityTier=10 PreemptMode=OFF Default=YES
PartitionName=urgent Nodes=ALL PriorityTier=10 PreemptMode=OFF PriorityJobFactor=100
PartitionName=scavenge Nodes=ALL PriorityTier=1 GraceTime={grace}
"""


def _program(name):
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert path, f"{name} is missing: install slurmctld, slurmd, slurm-client and munge"
    return path


def _reserve_port():
    """While this socket is open, only a daemon that asks for its port by number can have it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Slurm:
    """Nodes n1, n2, ... in racks of four. Jobs in `scavenge` give way to the other partitions.

    While it is open, this process's SLURM_CONF points to it.

    If it `binds`, each node has CPUS of this process's cores, and a task is bound to as many of
    them as it asks for, as at most sites. Otherwise tasks run on any core.
    """

    def __init__(self, nodes, binds=False):
        self._binds = binds
        self.names = [f"n{number + 1}" for number in range(nodes)]
        # Not under the test's folder, since a socket's path has to be short.
        self.folder = Path(tempfile.mkdtemp(prefix="bellows-slurm-"))
        self._daemons = []
        self._reserved = [_reserve_port() for _ in range(1 + nodes)]
        self._environment = dict(os.environ)

    def __enter__(self):
        try:
            self._configure()
            self._start()
        except BaseException:
            self._stop()
            raise
        return self

    def __exit__(self, *_):
        try:
            self.clear()
        finally:
            self._stop()

    def run(self, *command):
        """Runs one of Slurm's commands, and returns what it printed."""
        result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert result.returncode == 0, f"{command}: {result.stderr}"
        return result.stdout

    def queue(self, *options):
        """The ids of the jobs that wait or run, with each element of an array apart."""
        return self.run("squeue", "--noheader", "--array", "--format=%i", *options).split()

    def sbatch(self, script, *options):
        """Submits a job on whole nodes, and returns its id."""
        # Slurm finds processes by their parents, and misses one whose shell it ends in mid-fork.
        script = script.replace("sleep 3600", "exec sleep 3600")
        fixed = ["--parsable", "--exclusive", "--output=/dev/null", f"--wrap={script}"]
        return self.run("sbatch", *fixed, *options).strip()

    def show(self, job):
        """What Slurm knows of a job: JobState, ExitCode and so on."""
        fields = self.run("scontrol", "--oneliner", "show", "job", job).split()
        return dict(field.split("=", 1) for field in fields if "=" in field)

    def batch_script_of(self, job):
        """Its process id. `scancel --signal=KILL` is no substitute: it sends SIGTERM first."""
        (spool,) = self.folder.glob(f"spool/*/*_{self.show(job)['JobId']}.*[0-9][0-9]")
        with socket.socket(socket.AF_UNIX) as link:
            link.connect(str(spool))
            keeper = struct.unpack("3i", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
        return children_of(keeper[0])[0]

    def clear(self):
        """Ends every job. Their processes are not our children, so only Slurm can."""

        def emptied():
            if jobs := self.queue():
                subprocess.run(["scancel", "--quiet", *jobs], capture_output=True)
            return not jobs

        wait_until(emptied, "Slurm's jobs to end")

    def _processors(self, node):
        """A node that binds has the whole machine, with all but its own cores set aside."""
        if not self._binds:
            return f"CPUs={CPUS}"
        ours, total = sorted(os.sched_getaffinity(0)), os.cpu_count()
        # Clusters that run side by side begin at different cores.
        own = {ours[(os.getpid() + node * CPUS + nth) % len(ours)] for nth in range(CPUS)}
        others = ",".join(str(core) for core in range(total) if core not in own)
        shape = f"Sockets=1 CoresPerSocket={total} ThreadsPerCore=1"
        return f"{shape} CpuSpecList={others}" if others else shape

    def _configure(self):
        host = socket.gethostname().split(".")[0]
        port, *ports = [reservation.getsockname()[1] for reservation in self._reserved]
        values = dict(folder=self.folder, host=host, port=port, user=pwd.getpwuid(os.getuid())[0])
        lines = [
            f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={port} "
            f"{self._processors(number)} RealMemory={MEMORY_MIB}\n"
            for number, (name, port) in enumerate(zip(self.names, ports))
        ]
        tasks = _BINDING if self._binds else "TaskPlugin=task/none"
        config = _CONFIG.format(**values, memory=DEFAULT_MEMORY_MIB, grace=GRACE_S, tasks=tasks)
        (self.folder / "slurm.conf").write_text("".join(lines) + config)
        racks = {f"rack{i // 4 + 1}": self.names[i : i + 4] for i in range(0, len(self.names), 4)}
        lines = [f"SwitchName={rack} Nodes={','.join(names)}\n" for rack, names in racks.items()]
        lines.append(f"SwitchName=spine Switches={','.join(racks)}\n")
        (self.folder / "topology.conf").write_text("".join(lines))
        for name in self.names:
            (self.folder / "spool" / name).mkdir(parents=True)
        (self.folder / "munge.key").touch(0o600)
        (self.folder / "munge.key").write_bytes(os.urandom(128))
        os.environ["SLURM_CONF"] = str(self.folder / "slurm.conf")
        if self._binds:  # So that Slurm numbers the cores as the kernel does, on any machine.
            os.environ["HWLOC_SYNTHETIC"] = f"package:1 core:{os.cpu_count()} pu:1"

    def _daemon(self, label, name, *args):
        self._daemons.append(Process([_program(name), *args], self.folder / label))

    def _start(self):
        files = {"socket": "sock", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        options = [f"--{option}={self.folder}/munge.{ending}" for option, ending in files.items()]
        self._daemon("munged", "munged", "--foreground", "--force", *options)
        self._await((self.folder / "munge.sock").exists, "munged to start")
        self._daemon("slurmctld", "slurmctld", "-D", "-i")
        self._await(lambda: "Running as primary" in self._daemons[-1].stderr, "slurmctld to start")
        for name in self.names:
            self._daemon(name, "slurmd", "-D", "-N", name)
        states = ["sinfo", "--noheader", "--partition=normal", "--format=%D %t"]
        self._await(lambda: self.run(*states) == f"{len(self.names)} idle\n", "idle nodes")

    def _await(self, condition, what):
        def met():
            for daemon in self._daemons:
                assert daemon.running, daemon.stderr
            return condition()

        wait_until(met, what)

    def _stop(self):
        for daemon in reversed(self._daemons):
            daemon.kill()
        for reservation in self._reserved:
            reservation.close()
        os.environ.clear()
        os.environ.update(self._environment)
        shutil.rmtree(self.folder)
