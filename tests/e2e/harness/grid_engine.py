"""A private Grid Engine on this machine. Its daemons listen on every address that there is, so
they get a network of their own, which has only loopback. That takes root."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from .processes import PATIENCE_S, Process, wait_until

HOST = "gridhost"
NOTICE_S = 60
SHARE = Path("/usr/share/gridengine")
TOOLS = Path("/usr/lib/gridengine")


def _with_values(text, **values):
    for name, value in values.items():
        text, count = re.subn(rf"(?m)^{name}\s.*$", f"{name} {value}", text)
        assert count == 1, name
    return text


class GridEngine:
    """One queue of so many slots. All that is to reach it, or its jobs, needs `prefix`."""

    def __init__(self, slots):
        assert TOOLS.exists(), "install gridengine-master, gridengine-exec and gridengine-client"
        self._slots = slots
        self.folder = Path(tempfile.mkdtemp(prefix="bellows-grid-engine-"))
        self._daemons = []
        self.prefix = []

    def __enter__(self):
        try:
            self._enclose()
            self._configure()
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        try:
            if len(self._daemons) == 3:
                self._attempt("qmod", "-d", "all.q")
                self._attempt("qconf", "-mattr", "queue", "notify", "1", "all.q")
                self._attempt("qdel", "-u", "root")
                wait_until(lambda: not self.run("qstat"), "Grid Engine's jobs to end", 2 * NOTICE_S)
        finally:
            for daemon in reversed(self._daemons):
                daemon.kill()
            shutil.rmtree(self.folder)

    def run(self, *command):
        result = self._attempt(*command)
        assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
        return result.stdout

    def _attempt(self, *command):
        command = [*self.prefix, *map(str, command)]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)

    def _enclose(self):
        (self.folder / "hosts").write_text(f"127.0.0.1 {HOST} localhost\n")
        steps = f"ip link set lo up && hostname {HOST} && mount --bind hosts /etc/hosts"
        script = f"cd {self.folder} && {steps} && echo ready && exec sleep infinity"
        holder = Process(
            ["unshare", "--net", "--uts", "--mount", "sh", "-c", script], self.folder / "holder"
        )
        self._daemons.append(holder)
        self._await(lambda: holder.stdout, "a network of its own")
        self.prefix = ["nsenter", f"--target={holder.pid}", "--net", "--uts", "--mount", "env"]
        self.prefix += [f"SGE_ROOT={self.folder}", "SGE_CELL=cell", "SGE_ND=1"]

    def _configure(self):
        common = self.folder / "cell" / "common"
        for folder in (common, *(self.folder / name for name in ("db", "qmaster", "execd"))):
            folder.mkdir(parents=True)
        for name in ("bin", "lib", "util", "utilbin"):
            (self.folder / name).symlink_to(f"/var/lib/gridengine/{name}")
        (common / "act_qmaster").write_text(f"{HOST}\n")
        bootstrap = _with_values(
            (SHARE / "default-bootstrap").read_text(),
            admin_user="none",
            spooling_params=self.folder / "db",
            qmaster_spool_dir=self.folder / "qmaster",
        )
        (common / "bootstrap").write_text(bootstrap)
        configuration = _with_values(
            (SHARE / "default-configuration").read_text(),
            execd_spool_dir=self.folder / "execd",
            mailer="/bin/true",
            min_uid=0,
            min_gid=0,
            load_report_time="00:00:02",
        )
        (self.folder / "global").write_text(configuration)
        self.run(TOOLS / "spoolinit", "berkeleydb", "libspoolb", self.folder / "db", "init")
        self.run(TOOLS / "spooldefaults", "configuration", self.folder / "global")
        self.run(TOOLS / "spooldefaults", "complexes", SHARE / "util/resources/centry")
        self.run(TOOLS / "spooldefaults", "usersets", SHARE / "util/resources/usersets")
        self.run(TOOLS / "spooldefaults", "managers", "root")

    def _load(self, option, text, **values):
        (self.folder / "object").write_text(_with_values(text, **values))
        self.run("qconf", option, self.folder / "object")

    def _daemon(self, name):
        self._daemons.append(Process([*self.prefix, str(TOOLS / name)], self.folder / name))

    def _start(self):
        self._daemon("sge_qmaster")
        self._await(lambda: self._attempt("qconf", "-sh").returncode == 0, "the master to start")
        self.run("qconf", "-as", HOST)
        self._load("-Msconf", self.run("qconf", "-ssconf"), schedule_interval="0:0:1")
        self._daemon("sge_execd")
        self._await(lambda: HOST in self._attempt("qconf", "-sel").stdout, "the host to report")
        queue = dict(qname="all.q", hostlist=HOST, slots=self._slots, pe_list="NONE")
        queue.update(load_thresholds="NONE", notify=NOTICE_S, tmpdir=self.folder)
        self._load("-Aq", self.run("qconf", "-sq"), **queue)

    def _await(self, condition, what):
        def met():
            for daemon in self._daemons:
                assert daemon.running, daemon.stdout + daemon.stderr
            return condition()

        wait_until(met, what)
