"""`bellows submit`, on a private cluster of the real Slurm."""

import json
import os
import signal
import subprocess
import sys

import pytest
from harness import GAUNTLET, is_alive, put_end_near, wait_until
from harness.programs import ROOT
from harness.slurm import CPUS, MEMORY_MIB, Slurm

SCAVENGE = "--extras-with=--partition=scavenge"
NEAR_THE_LIMIT = "TimeLimit=2"  # In minutes, and so within the default margin.


@pytest.fixture
def slurm(job):
    """Depends on the job, so that Slurm ends its nodes before their logs are checked."""
    with Slurm(6) as cluster:
        yield cluster


def submit(job, *options, nodes=2, extras=2):
    command = GAUNTLET.command(pace=0.4)
    job.command("submit", SCAVENGE, *options, "--", *command, nodes=nodes, extras=extras)


def core_of(slurm):
    (core,) = slurm.queue("--partition=normal")
    return core


def options_of(node):
    """What `bellows` told a node's program."""
    with open(f"/proc/{node['pid']}/environ") as file:
        variables = dict(entry.split("=", 1) for entry in file.read().split("\0") if entry)
    return json.loads(variables["BELLOWS_NODE"])


def wait_for_empty_queue(slurm):
    wait_until(lambda: not slurm.queue(), "Slurm's queue to empty")


def assert_resumes_exactly(job, slurm, reference):
    command = put_end_near(job, GAUNTLET)
    wait_for_empty_queue(slurm)
    job.command("submit", nodes=1)
    assert job.digest() == reference(command)


def test_the_story():
    """Grows into idle nodes, gives way within the grace time, regrows, and gets the digest."""
    story = subprocess.run([sys.executable, ROOT / "tools" / "slurm_demo.py"])
    assert story.returncode == 0


def test_nodes_take_after_their_allocations(job, slurm):
    submit(job, "-t", "30", "--comment=it's a test", "--core-with=--mem=900 --nodelist=n1,n5")
    nodes = job.wait_steady(4)["nodes"]
    for request in map(slurm.show, slurm.queue()):
        assert request["TimeLimit"] == "00:30:00" and request["Comment"] == "it's"
    for node in nodes:
        in_core, options = node["host"] in ("n1", "n5"), options_of(node)
        assert node["name"].startswith(node["host"] + "-")
        assert node["rack"] == ("rack1" if node["host"] <= "n4" else "rack2")
        assert node["threads"] == CPUS
        assert options["memory_bytes"] == (900 if in_core else MEMORY_MIB) << 20
        assert options["preemptible"] != in_core

    core = {node["name"] for node in nodes if node["host"] in ("n1", "n5")}
    layout = job.layout()["layout"]
    step = job.events.wait("step", layout=layout)["step"]
    job.events.wait("saved", step=lambda saved: saved > step)
    assert all(core & set(holders) for holders in job.layout()["holders"])
    assert "already" in job.refused("submit", nodes=2)


def test_waiting_extras_are_cancelled_when_the_job_ends(job, slurm):
    submit(job, extras=7)
    job.wait_steady(6)
    assert len(slurm.queue("--states=PD")) == 3
    job.command("cancel")
    wait_for_empty_queue(slurm)
    assert len(job.events.all("joined")) == 6


def test_no_extra_waits_for_the_machines_that_are_preempted(job, slurm):
    """Backfill gives it one now and then, so this looks for the chance and not for the theft."""
    submit(job, extras=6)
    job.wait_steady(6)
    waiting = set(slurm.queue("--states=PD"))
    urgent = slurm.sbatch("sleep 3600", "--partition=urgent", "--nodes=2")
    wait_until(lambda: urgent in slurm.queue("--states=R"), "the urgent job")
    assert len(waiting) == 2 and not waiting & set(slurm.queue())
    wait_until(lambda: len(slurm.queue("--states=PD")) == 4, "extras to be asked for again")
    assert len(job.events.all("released")) == 2


@pytest.mark.long
def test_nodes_leave_before_their_time_limits(job, slurm, reference):
    submit(job)
    job.wait_steady(4)
    extra = slurm.queue("--partition=scavenge")[0]
    slurm.run("scontrol", "update", f"JobId={extra}", NEAR_THE_LIMIT)
    job.events.wait("released")
    wait_until(lambda: len(job.events.all("joined")) == 5, "another extra")
    assert slurm.show(extra)["JobState"] == "COMPLETED"
    job.wait_steady(4)
    assert not job.events.all("rollback")

    core = core_of(slurm)
    slurm.run("scontrol", "update", f"JobId={core}", NEAR_THE_LIMIT)
    suspended = job.events.wait("suspended")
    assert job.events.wait("rollback")["step"] == suspended["step"]
    job.wait_steady(4)
    assert slurm.show(core)["JobState"] == "COMPLETED" and core_of(slurm) != core
    assert not job.events.all("lost")
    assert_resumes_exactly(job, slurm, reference)


def test_scancel_of_the_core_suspends_the_job_for_good(job, slurm):
    submit(job, extras=5)
    step = job.wait_steady(6)["step"]
    slurm.run("scancel", core_of(slurm))
    wait_for_empty_queue(slurm)
    status = job.status()
    assert status["state"] == "suspended" and status["checkpoint_step"] >= step


def test_an_extra_that_crashes_is_replaced(job, slurm, reference):
    submit(job)
    victim = next(node for node in job.wait_steady(4)["nodes"] if options_of(node)["preemptible"])
    os.kill(victim["pid"], signal.SIGKILL)
    job.events.wait("lost", node=victim["name"])
    job.wait_steady(4)
    assert_resumes_exactly(job, slurm, reference)


@pytest.mark.long
def test_extras_do_not_outlive_a_core_that_is_killed(job, slurm):
    submit(job, extras=7)
    nodes = job.wait_steady(6)["nodes"]
    os.kill(slurm.batch_script_of(core_of(slurm)), signal.SIGKILL)
    wait_for_empty_queue(slurm)
    assert not job.events.all("suspended")
    wait_until(lambda: not any(is_alive(node["pid"]) for node in nodes), "the nodes to end")


def test_a_job_that_only_waits_can_be_withdrawn(job, slurm):
    submit(job, "--core-with=--hold")
    assert "waits in Slurm's queue" in job.status()["note"]
    job.command("cancel")
    assert job.status()["state"] == "failed" and not slurm.queue()


@pytest.mark.parametrize("option", ["--no-such-option", "--extras-with=--partition=absent"])
def test_what_slurm_refuses_leaves_nothing_behind(job, slurm, option):
    assert "sbatch" in job.refused("submit", option, "--", *GAUNTLET.command(), nodes=2, extras=1)
    assert not job.path.exists() and not slurm.queue()
