"""The recipes of docs/schedulers.md: on a real Grid Engine, and with a stand-in for a cloud."""

import json
import os
import signal

import pytest
from harness import BIN, GAUNTLET, Process, is_alive, wait_until
from harness.grid_engine import GridEngine
from harness.programs import ROOT

RECIPES = ROOT / "examples" / "schedulers"
PATH = f"{BIN}:{os.environ['PATH']}"


@pytest.fixture
def recipe(job):
    """Starts one of the scripts for a job that runs on two other nodes."""
    scripts = []

    def start(name, *args):
        job.start(["a", "b"], GAUNTLET.command(pace=0.1), release_within=25)
        command = [RECIPES / name, *args, job.path, "--name=c", "--threads=1"]
        scripts.append(
            Process(list(map(str, command)), job.folder / name, dict(os.environ, PATH=PATH))
        )
        job.wait_steady(3)
        return scripts[-1]

    yield start
    for script in scripts:
        if script.running:
            os.killpg(script.pid, signal.SIGKILL)
        script.kill()


def assert_drained(job, script):
    assert script.wait() == 0, script.stderr
    job.events.wait("released", node="c")
    assert not job.events.all("lost") and not job.events.all("rollback")


@pytest.mark.parametrize(
    "send, number",
    [(os.kill, signal.SIGTERM), (os.killpg, signal.SIGTERM), (os.killpg, signal.SIGUSR1)],
)
def test_a_batch_systems_warning_drains_the_node(job, recipe, send, number):
    script = recipe("batch_node.sh")
    send(script.pid, number)
    assert_drained(job, script)


def test_a_spot_machines_notice_drains_the_node(job, recipe, tmp_path):
    """The stand-in hangs when it is first asked, and then has no notice for a while."""
    asked, notice = tmp_path / "asked", tmp_path / "notice"
    stand_in = f"echo >>{asked}; [ $(wc -l <{asked}) -gt 1 ] || sleep 600; test -e {notice}"
    script = recipe("spot_node.sh", stand_in)
    wait_until(lambda: len(asked.read_text()) > 2, "the stand-in to be asked again")
    assert [node["name"] for node in job.status()["nodes"] if node["extra"]] == ["c"]
    assert is_alive(script.pid) and not job.events.all("release_requested")
    notice.touch()
    assert_drained(job, script)


@pytest.mark.long
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give Grid Engine its own network")
def test_a_job_grows_and_shrinks_under_grid_engine(job, assert_exact):
    def status():
        return json.loads(cluster.run(BIN / "bellows", "status", job.path, "--json"))

    def wait_for(nodes):
        states = ["active"] * nodes
        wait_until(lambda: [node["state"] for node in status()["nodes"]] == states, f"{states}")

    def qsub(tasks, *options):
        fixed = [
            "-terse",
            "-notify",
            "-b",
            "y",
            "-shell",
            "n",
            "-j",
            "y",
            "-o",
            job.folder,
            "-t",
            tasks,
        ]
        script = [RECIPES / "batch_node.sh", job.path, "--threads=1", *options]
        return cluster.run("qsub", *fixed, "-v", f"PATH={PATH}", *script).split(".")[0]

    job.create(2, GAUNTLET.command(pace=0.2), release_within=50)
    with GridEngine(slots=4) as cluster:
        ledger = job.spawn("ledger", launcher=cluster.prefix)
        wait_until(lambda: ledger.stdout, "the ledger to start")
        qsub("1-2")
        wait_for(2)
        extras = qsub("1-3", "--preemptible")
        wait_for(4)

        # The task that waits gets the slot of the one that is taken back.
        cluster.run("qdel", extras, "-t", "1")
        wait_until(lambda: len(job.events.all("joined")) == 5, "the third extra")
        wait_for(4)
        cluster.run("qdel", extras)
        wait_for(2)
        wait_until(lambda: len(job.events.all("released")) == 3, "all three to be released")

        cluster.run(BIN / "bellows", "suspend", job.path)
        wait_until(lambda: not cluster.run("qstat"), "the nodes to leave the queue")
        ledger.signal(signal.SIGTERM)
        ledger.wait()
    assert not job.events.all("lost") and not job.events.all("rollback")
    assert_exact(job)
