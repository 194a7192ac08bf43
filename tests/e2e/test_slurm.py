"""`bellows submit`, on a private cluster of the real Slurm."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import GAUNTLET, Job, children_of, is_alive, program, put_end_near, wait_until
from harness.processes import signal_all
from harness.programs import ROOT
from harness.slurm import CPUS, GRACE_S, MEMORY_MIB, Slurm

SCAVENGE = "--extras-with=--partition=scavenge"
NEAR_THE_LIMIT = "TimeLimit=2"  # In minutes, and so within the default margin.


@pytest.fixture
def slurm(job):
    """Depends on the job, so that Slurm ends its nodes before their logs are checked."""
    with Slurm(6, binds=True) as cluster:
        yield cluster


@pytest.fixture
def before(slurm, tmp_path, monkeypatch):
    """Has some shell run before each call of one of Slurm's commands."""
    folder = tmp_path / "bin"
    folder.mkdir()
    path = os.environ["PATH"]
    monkeypatch.setenv("PATH", f"{folder}:{path}")

    def put(command, script):
        real = shutil.which(command, path=path)
        (folder / command).write_text(f'#!/bin/sh\n{script}\nexec {real} "$@"\n')
        (folder / command).chmod(0o755)

    return put


def submit(job, *options, nodes=2, extras=2):
    command = GAUNTLET.command(pace=0.4)
    job.command("submit", SCAVENGE, *options, "--", *command, nodes=nodes, extras=extras)


def core_of(slurm):
    return slurm.queue("--partition=normal")


def story_of(job):
    return "".join(log.read_text() for log in sorted(job.path.glob("logs/**/slurm-*.out")))


def leader_of(job, slurm):
    """The allocation whose batch script serves the ledger."""
    (lease,) = (job.path / "slurm" / "leader").iterdir()
    return next(each for each in slurm.queue() if slurm.show(each)["JobId"] == lease.name)


def descendants_of(pid):
    return [pid, *(each for child in children_of(pid) for each in descendants_of(child))]


def signal_machine(job, slurm, allocation, number):
    """Strikes the batch script, srun, etcd and the node at once. Gives its name and the pids."""
    machine = slurm.show(allocation)["NodeList"]
    (node,) = (node for node in job.status()["nodes"] if node["host"] == machine)
    pids = [*descendants_of(slurm.batch_script_of(allocation)), node["pid"]]
    for each in (signal.SIGSTOP, number):
        signal_all(pids, each)
    return node["name"], pids


def etcd_among(pids):
    def is_etcd(pid):
        """A call to Slurm may have ended since they were listed."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{pid}/comm").read_text() == "etcd\n"

    (etcd,) = filter(is_etcd, pids)
    return etcd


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
    slurm.run("scontrol", "update", f"JobId={core[0]}", NEAR_THE_LIMIT)
    suspended = job.events.wait("suspended")
    assert job.events.wait("rollback")["step"] == suspended["step"]
    job.wait_steady(4)
    assert all(slurm.show(each)["JobState"] == "COMPLETED" for each in core)
    assert len(set(core_of(slurm)) - set(core)) == 2
    assert not job.events.all("lost")
    assert_resumes_exactly(job, slurm, reference)


def test_scancel_of_the_core_suspends_the_job_for_good(job, slurm):
    submit(job, extras=5)
    step = job.wait_steady(6)["step"]
    slurm.run("scancel", core_of(slurm)[0].partition("_")[0])
    wait_for_empty_queue(slurm)
    status = job.status()
    assert status["state"] == "suspended" and status["checkpoint_step"] >= step


def test_scancel_holds_though_the_leader_was_just_looking(job, slurm, before, tmp_path):
    is_first_look = f"[ -e {job.path}/slurm/open ] && mkdir {tmp_path}/looked 2>/dev/null"
    before("squeue", f"if {is_first_look}; then trap '' TERM; scancel --me; fi")
    submit(job, extras=0)
    wait_until((tmp_path / "looked").exists, "the leader to look at the queue")
    wait_for_empty_queue(slurm)
    assert "asked Slurm for" not in story_of(job)


def test_a_core_that_slurm_requeues_goes_on(job, slurm):
    submit(job, "--together", extras=0)
    job.wait_steady(2)
    (core,) = core_of(slurm)
    slurm.run("scontrol", "requeue", core)
    job.events.wait("suspended")
    wait_until(lambda: slurm.queue("--states=PD"), "the core to wait again")
    slurm.run("scontrol", "update", f"JobId={core}", "StartTime=now")
    job.events.wait("rollback")


def test_an_extra_that_crashes_is_replaced(job, slurm, reference):
    submit(job)
    victim = next(node for node in job.wait_steady(4)["nodes"] if options_of(node)["preemptible"])
    os.kill(victim["pid"], signal.SIGKILL)
    job.events.wait("lost", node=victim["name"])
    job.wait_steady(4)
    assert_resumes_exactly(job, slurm, reference)


@pytest.mark.parametrize("nodes, extras", [(3, 0), (1, 2)])
def test_the_ledgers_machine_is_one_node_like_any_other(job, slurm, reference, nodes, extras):
    submit(job, nodes=nodes, extras=extras)
    for _ in range(2):
        layout = job.wait_steady(3)["layout"]
        step = job.events.wait("step", layout=layout)["step"]
        saved = job.events.wait("saved", step=lambda saved: saved > step)["step"]
        mark = job.events.mark()
        name, pids = signal_machine(job, slurm, leader_of(job, slurm), signal.SIGKILL)
        # At once, since by the rollback a busy machine may have given their pids to others.
        for pid in pids:
            wait_until(lambda: not is_alive(pid), "the machine's processes to end")
        rollback = job.events.wait("rollback", after=mark)
        assert rollback["source"] == "memory" and rollback["step"] >= saved
        assert [lost["node"] for lost in job.events.all("lost", after=mark)] == [name]
    job.wait_steady(3)
    assert not job.events.all("suspended")
    assert_resumes_exactly(job, slurm, reference)


@pytest.mark.long
def test_a_core_of_one_node_that_hangs_is_replaced(job, slurm):
    submit(job, nodes=1, extras=1)
    nodes = job.wait_steady(2)["nodes"]
    job.events.wait("saved", after=job.events.mark())
    (core,) = core_of(slurm)
    (node,) = (node for node in nodes if node["host"] == slurm.show(core)["NodeList"])
    os.kill(node["pid"], signal.SIGSTOP)
    job.events.wait("lost", node=node["name"])
    mark = job.events.mark()
    wait_until(lambda: core not in core_of(slurm), "the machine to be given back", timeout=240)
    assert core_of(slurm), "no other was asked for"
    job.events.wait("joined", after=mark, node=lambda name: name != node["name"])
    assert not job.events.all("suspended")


def test_a_leader_that_was_only_paused_steps_back(job, slurm, reference):
    submit(job, "--failure-timeout=4", nodes=3, extras=0)
    job.wait_steady(3)
    job.events.wait("saved", step=lambda step: step > 0)
    first = leader_of(job, slurm)
    name, pids = signal_machine(job, slurm, first, signal.SIGSTOP)
    etcd = etcd_among(pids)
    assert job.events.wait("rollback")["source"] == "memory"
    mark = job.events.mark()
    signal_all(pids, signal.SIGCONT)
    job.events.wait("joined", node=name, after=mark)
    job.wait_steady(3)
    assert leader_of(job, slurm) != first and not is_alive(etcd)
    assert_resumes_exactly(job, slurm, reference)


@pytest.mark.parametrize("silent", ["its etcd", "the other nodes"])
def test_a_leader_that_is_out_of_touch_steps_down(job, slurm, silent):
    submit(job, nodes=3, extras=0)
    nodes = job.wait_steady(3)["nodes"]
    job.events.wait("saved", step=lambda step: step > 5)
    first = leader_of(job, slurm)
    others = [node for node in nodes if node["host"] != slurm.show(first)["NodeList"]]
    etcd = etcd_among(children_of(slurm.batch_script_of(first)))
    stopped = [etcd] if silent == "its etcd" else [node["pid"] for node in others]
    for pid in stopped:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: "is out of touch" in story_of(job) and not is_alive(etcd), "it to notice")
    signal_all(stopped, signal.SIGCONT)
    os.kill(others[0]["pid"], signal.SIGKILL)
    assert job.events.wait("rollback")["source"] == "memory"
    assert [lost["node"] for lost in job.events.all("lost")] == [others[0]["name"]]


def test_the_leaders_machine_can_be_released(job, slurm):
    submit(job, extras=0)
    job.wait_steady(2)
    first = leader_of(job, slurm)
    slurm.run("scancel", first)
    job.events.wait("released")
    wait_until(lambda: len(job.events.all("joined")) == 3, "another node for the core")
    job.wait_steady(2)
    assert not job.events.all("rollback") and not job.events.all("suspended")


def test_nothing_outlives_a_job_whose_every_script_is_killed(job, slurm):
    submit(job, "--together", extras=0)
    nodes = job.wait_steady(2)["nodes"]
    (core,) = core_of(slurm)
    os.kill(slurm.batch_script_of(core), signal.SIGKILL)
    wait_for_empty_queue(slurm)
    wait_until(lambda: not any(is_alive(node["pid"]) for node in nodes), "the nodes to end")
    mark = job.events.mark()
    job.command("submit", nodes=2)
    job.events.wait("step", after=mark)


@pytest.mark.long
def test_a_machine_that_cannot_run_the_program_is_replaced_and_not_asked_for(job, slurm, tmp_path):
    wrap = f'[ "$SLURMD_NODENAME" != n2 ] || {{ echo >> {tmp_path}/tries; exit 1; }};'
    job.command(
        "submit", "--nodelist=n[1-4]", "--", *GAUNTLET.command(pace=0.4), nodes=3, wrap=wrap
    )
    hosts = {"n1", "n3", "n4"}
    assert {node["host"] for node in job.wait_steady(3)["nodes"]} == hosts
    slurm.run("scontrol", "update", f"JobId={core_of(slurm)[0]}", NEAR_THE_LIMIT)
    job.events.wait("rollback")
    assert {node["host"] for node in job.wait_steady(3)["nodes"]} == hosts
    assert (tmp_path / "tries").read_text() == "\n" and "n2 failed" in story_of(job)


def test_the_machine_of_a_node_that_is_retired_is_marked(job, slurm):
    wrap = '[ "$SLURMD_NODENAME" != n2 ] || export FICKLE=segfault;'
    command = program("fickle", "--in", "all")
    job.command("submit", "--nodelist=n[1-3]", "--", *command, nodes=3, tile="32,32", wrap=wrap)
    assert job.events.wait("sick")["node"].startswith("n2-")
    job.events.wait("finished")
    wait_for_empty_queue(slurm)
    assert os.listdir(job.path / "slurm" / "sick") == ["n2"]


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_kernel_that_crashes_everywhere_ends_the_job(job, slurm, nodes):
    command = program("fickle", "--in", "tile")
    job.command("submit", "--", *command, nodes=nodes, tile="32,32", wrap="env FICKLE=segfault")
    wait_for_empty_queue(slurm)
    assert job.status()["state"] == "failed" and "SIGSEGV" in story_of(job)
    assert len(job.events.all("joined")) <= nodes + 2


def test_a_program_that_starts_nowhere_is_not_tried_for_ever(job, slurm):
    job.command("submit", "--", *GAUNTLET.command(pace=0.4), nodes=2, wrap="false")
    wait_for_empty_queue(slurm)
    assert story_of(job).count("so that machine is not asked for again") == 2


@pytest.mark.long
def test_a_core_that_ends_before_its_checkpoint_is_still_renewed(job, slurm):
    submit(job, extras=0)
    nodes = job.wait_steady(2)["nodes"]
    step = int(job.command("checkpoint").split()[-1])
    core = core_of(slurm)
    for node in nodes:  # No checkpoint is slower than this.
        os.kill(node["pid"], signal.SIGSTOP)
    slurm.run("scontrol", "update", f"JobId={core[0]}", NEAR_THE_LIMIT)
    wait_until(lambda: "it goes on as Slurm job" in story_of(job), "the next core")
    # As the time limit would, two minutes later. Slurm ends a node whose script has died.
    pids = [*map(slurm.batch_script_of, core), *(node["pid"] for node in nodes)]
    signal_all(pids, signal.SIGKILL)
    rollback = job.events.wait("rollback")
    assert (rollback["source"], rollback["step"]) == ("checkpoint", step)
    assert not job.events.all("suspended")
    assert json.loads((job.path / "slurm.json").read_text())["renewals_in_vain"] == 1


def test_no_node_starts_before_the_core_has_gathered(job, slurm):
    other = slurm.sbatch("sleep 3600", "--nodes=5")
    wait_until(lambda: other in slurm.queue("--states=R"), "the other job")
    submit(job, extras=0)
    wait_until(lambda: "is looked after from" in story_of(job), "the first machine")
    assert not job.events.all("joined") and not list(job.path.glob("logs/nodes-*"))
    slurm.run("scancel", other)
    job.wait_steady(2)


def test_a_busy_controller_is_waited_out(job, slurm, before, tmp_path):
    """The first sinfo, srun and sbatch that a batch script calls each fail."""
    for command in ("sinfo", "srun", "sbatch"):
        once = f'[ "${{PWD##*/}}" = logs ] && mkdir {tmp_path}/{command} 2>/dev/null'
        before(command, f'if {once}; then echo "{command}: Socket timed out" >&2; exit 1; fi')
    submit(job, nodes=1, extras=0)
    job.wait_steady(1)
    slurm.run("scontrol", "update", f"JobId={core_of(slurm)[0]}", NEAR_THE_LIMIT)
    job.events.wait("rollback")
    assert not list(job.path.glob("slurm/sick/*"))


def test_a_leader_takes_over_without_the_controller(job, slurm, before):
    submit(job, nodes=3, extras=0)
    job.wait_steady(3)
    job.events.wait("saved", step=lambda step: step > 0)
    before("sinfo", "exit 1")
    signal_machine(job, slurm, leader_of(job, slurm), signal.SIGKILL)
    job.events.wait("rollback")


def test_submit_waits_for_the_scripts_of_a_job_that_has_just_been_suspended(job, slurm):
    submit(job, extras=0)
    job.wait_steady(2)
    job.command("suspend")
    job.command("submit", nodes=2)
    job.events.wait("rollback", source="checkpoint")


def test_and_for_those_of_one_that_has_just_finished(job, slurm, before, tmp_path):
    # Whoever clears up looks at the queue, and is held there until `submit` has begun to wait.
    hold = f"touch {tmp_path}/held; until [ -e {tmp_path}/waits ]; do sleep 0.1; done"
    before("squeue", f'case "$PWD" in */logs) if [ -d ../final-status ]; then {hold}; fi;; esac')
    job.command("submit", "--", *GAUNTLET.command(5), nodes=1)
    job.events.wait("finished")
    wait_until((tmp_path / "held").exists, "the leader to clear up")
    job.command("amend", "--", *GAUNTLET.command(10))
    again = job.spawn("submit", nodes=1)
    wait_until(lambda: again.stdout or not again.running, "`submit` to look at the queue")
    (tmp_path / "waits").touch()
    assert again.wait() == 0, again.stderr


def test_suspend_holds_while_the_core_gathers(job, slurm):
    submit(job, extras=0)
    job.wait_steady(2)
    job.command("suspend")
    wait_for_empty_queue(slurm)
    other = slurm.sbatch("sleep 3600", "--nodes=5")
    wait_until(lambda: other in slurm.queue("--states=R"), "the other job")
    job.command("submit", nodes=2)
    wait_until(lambda: len(slurm.queue("--states=R")) == 2, "the first machine")
    job.command("suspend")
    wait_until(lambda: slurm.queue() == [other], "the core to go")
    assert job.status()["state"] == "suspended"


def test_cancel_holds_though_the_core_has_just_gathered(job, slurm, before, tmp_path):
    wait = f"touch {tmp_path}/asked; until [ -e {tmp_path}/cancelled ]; do sleep 0.1; done"
    before("squeue", f'case "$PWD" in */logs) {wait};; esac')
    submit(job, "--together", extras=0)
    wait_until((tmp_path / "asked").exists, "the leader to look at the queue")
    job.command("cancel")
    (tmp_path / "cancelled").touch()
    wait_for_empty_queue(slurm)
    assert job.status()["state"] == "failed" and not job.events.all("joined")


def test_a_job_that_is_left_without_nodes_gets_another_core(job, slurm):
    submit(job, extras=0)
    job.wait_steady(2)
    job.release(any=2)
    suspended = job.events.wait("suspended")
    assert job.events.wait("rollback")["step"] == suspended["step"]


@pytest.mark.long
def test_a_node_that_leaves_a_shared_allocation_is_started_again(job, slurm):
    submit(job, "--together", extras=0)
    job.wait_steady(2)
    (name,) = job.release(any=1)["names"]
    job.events.wait("joined", node=name, after=job.events.mark())


@pytest.mark.long
def test_an_extra_that_is_preempted_before_its_step_is_told(job, slurm, before, tmp_path):
    wait = f"until [ -e {tmp_path}/preempted ]; do sleep 0.1; done"
    before("srun", f'case "$*" in *extra-node) {wait};; esac')
    submit(job, nodes=5, extras=1)
    (extra,) = wait_until(lambda: slurm.queue("--states=R", "--partition=scavenge"), "the extra")
    urgent = slurm.sbatch("sleep 3600", "--partition=urgent", "--nodes=1")
    wait_until(lambda: slurm.show(extra).get("PreemptTime", "None") != "None", "the preemption")
    (tmp_path / "preempted").touch()
    wait_until(lambda: urgent in slurm.queue("--states=R"), "the urgent job")


@pytest.mark.long
def test_an_allocation_ends_with_its_node_though_srun_is_held_up(job, slurm):
    submit(job, nodes=5, extras=1)
    job.wait_steady(6)
    (extra,) = slurm.queue("--partition=scavenge")

    def ports_of_srun():
        """Neither listing is sure to be whole while other processes come and go."""
        children = "|".join(map(str, children_of(slurm.batch_script_of(extra))))
        return re.findall(rf':(\d+) .*"srun",pid=(?:{children}),', slurm.run("ss", "-ltnp"))

    ports = wait_until(ports_of_srun, "srun's ports")
    with contextlib.ExitStack() as callers:
        for port in ports:  # As a node greets a peer that once had the port.
            caller = callers.enter_context(socket.create_connection(("127.0.0.1", int(port))))
            caller.sendall(b"\x16\x03\x01\x01\x00")
        urgent = slurm.sbatch("sleep 3600", "--partition=urgent", "--nodes=1")
        wait_until(lambda: urgent in slurm.queue("--states=R"), "the urgent job", GRACE_S / 2)
    assert len(job.events.all("released")) == 1 and "srun has outlived" in story_of(job)


def test_a_job_that_only_waits_can_be_withdrawn(job, slurm):
    submit(job, "--hold")
    assert "waits in Slurm's queue" in job.status()["note"]
    job.command("cancel")
    assert job.status()["state"] == "failed" and not slurm.queue()


@pytest.mark.parametrize("option", ["--no-such-option", "--extras-with=--partition=absent"])
def test_what_slurm_refuses_leaves_nothing_behind(job, slurm, option):
    assert "sbatch" in job.refused("submit", option, "--", *GAUNTLET.command(), nodes=2, extras=1)
    assert not job.path.exists() and not slurm.queue()


def test_what_would_end_the_job_later_is_refused_at_once(job, slurm):
    command = ("--", *GAUNTLET.command())
    assert "--signal" in job.refused("submit", "--signal=USR1@600", *command, nodes=1)
    for option in ("--wait", "-W", "--test-only"):
        assert "would" in job.refused("submit", option, "--", *GAUNTLET.command(5), nodes=1)
    job.path = job.folder / "noise-5%and-up"
    assert "no %" in job.refused("submit", *command, nodes=1)
    assert not job.path.exists() and not slurm.queue()


def test_a_job_outlives_the_bellows_that_submitted_it(job, slurm):
    installed = shutil.copy(*program("bellows"), job.folder)
    options = ("--nodes", "1", "--hold", "--", *GAUNTLET.command(5))
    subprocess.run([installed, "submit", job.path, *options], check=True)
    os.unlink(installed)
    slurm.run("scontrol", "release", *slurm.queue())
    wait_for_empty_queue(slurm)
    assert job.status()["state"] == "finished"


def test_a_batch_script_runs_no_program_that_a_colleague_left_in_the_jobs_place(slurm, tmp_path):
    project, proof = tmp_path / "project", tmp_path / "proof"
    project.mkdir()
    project.chmod(0o2770)
    with Job(tmp_path / "output", project / "job") as job:
        job.command("submit", "--hold", "--", *GAUNTLET.command(5), nodes=1)
        job.path.rename(project / "aside")
        for part in ("logs", "slurm"):
            (job.path / part).mkdir(parents=True)
        (job.path / "slurm/bellows").write_text(f"#!/bin/sh\ntouch {proof}\n")
        (job.path / "slurm/bellows").chmod(0o755)  # Theirs would have to be open to the owner.
        (job.path / "logs").chmod(0o777)
        (job.path / f"logs/slurm-{slurm.queue()[0]}.out").symlink_to(proof)
        slurm.run("scontrol", "release", *slurm.queue())
        wait_until(lambda: not slurm.queue(), "the script to end")
        assert not proof.exists()
        shutil.rmtree(job.path)
        (project / "aside").rename(job.path)
        job.command("submit", nodes=1)
        job.digest()
        wait_until(lambda: "finished" in story_of(job), "the script's own log")


@pytest.mark.parametrize("bait", ["program", "job"])
def test_a_batch_script_starts_nothing_else_of_the_owners(slurm, tmp_path, bait):
    project, proof = tmp_path / "project", tmp_path / "proof"
    project.mkdir()
    project.chmod(0o2770)
    with Job(tmp_path / "1", project / "job") as job, Job(tmp_path / "2") as other:
        job.command("submit", "--hold", "--", *GAUNTLET.command(5), nodes=1)
        (held,) = slurm.queue()
        job.path.rename(project / "aside")
        if bait == "job":
            other.command("submit", "--hold", "--", *GAUNTLET.command(5), nodes=1)
            job.path.symlink_to(other.path)
        else:
            (tmp_path / "tidy").write_text(f"#!/bin/sh\ntouch {proof}\n")
            (tmp_path / "tidy").chmod(0o700)
            for part in ("logs", "slurm"):
                (job.path / part).mkdir(parents=True)
            (job.path / "slurm").chmod(0o777)  # Theirs.
            (job.path / "slurm/bellows").symlink_to(tmp_path / "tidy")
        slurm.run("scontrol", "release", held)
        wait_until(lambda: held not in slurm.queue(), "the script to end")
        assert not proof.exists() and not list(other.path.glob("logs/nodes-*"))


def test_a_job_that_colleagues_may_read_runs_in_a_projects_folder(slurm, tmp_path):
    project = tmp_path / "project"
    project.mkdir()
    project.chmod(0o2770)
    with Job(tmp_path / "output", project / "job") as job:
        job.command("submit", "--hold", "--", *GAUNTLET.command(5), nodes=1)
        subprocess.run(["chmod", "-R", "g+rX", job.path], check=True)
        slurm.run("scontrol", "release", *slurm.queue())
        wait_until(lambda: not slurm.queue(), "the script to end")
        assert "finished" in story_of(job)


def test_a_colleagues_link_in_place_of_the_lease_moves_no_file(slurm, tmp_path):
    project, thesis = tmp_path / "project", tmp_path / "thesis"
    for folder in project, project / "theirs", project / "theirs/slurm", thesis:
        folder.mkdir()
    project.chmod(0o2770)
    (project / "theirs/slurm/leader").symlink_to(thesis)
    (thesis / "nobody").touch()  # One of any other name was taken too, some seconds later.
    with Job(tmp_path / "output", project / "job") as job:
        submit(job, extras=0)
        job.wait_steady(2)
        job.path.rename(project / "aside")
        (project / "theirs").rename(job.path)
        with contextlib.suppress(AssertionError, TimeoutError):
            wait_until(lambda: not (thesis / "nobody").exists(), "several looks at the lease", 3)
        assert os.listdir(thesis) == ["nobody"]


@pytest.mark.parametrize("leader", ["stays", "is lost"])
def test_a_core_on_which_no_node_can_start_is_given_back(job, slurm, tmp_path, monkeypatch, leader):
    monkeypatch.setenv("LD_PRELOAD", program("libwrong_clock.so")[0])
    monkeypatch.setenv("CLOCK_LEAP", str(tmp_path / "ten minutes later"))
    hang = f"touch {tmp_path}/started-$SLURM_JOB_ID; sleep 3600;"
    job.command("submit", "--", *GAUNTLET.command(pace=0.4), nodes=2, wrap=hang)
    wait_until(lambda: len(list(tmp_path.glob("started-*"))) == 2, "both nodes to hang")
    if leader == "is lost":
        os.kill(slurm.batch_script_of(leader_of(job, slurm)), signal.SIGKILL)
        wait_until(lambda: story_of(job).count("is looked after from") == 2, "another leader")
    (tmp_path / "ten minutes later").touch()
    wait_until(lambda: "no node has been able to start the job" in story_of(job), "it to give up")
    wait_until(lambda: not slurm.queue("--states=PD,R"), "the core to be cancelled")


def test_a_core_that_is_preempted_without_grace_goes_on(job, slurm):
    slurm.run("scontrol", "update", "PartitionName=scavenge", "GraceTime=0")
    submit(job, "--partition=scavenge", extras=0)
    step = job.wait_steady(2)["step"]
    slurm.sbatch("true", "--partition=urgent", "--nodes=6")
    assert job.events.wait("rollback")["step"] >= step
    job.wait_steady(2)
    assert len(slurm.queue("--partition=scavenge", "--states=PD,R")) == 2


def test_a_submit_just_after_scancel_is_not_cleared_away(job, slurm, before, tmp_path):
    """The controller is slow to answer the last script, which is clearing up."""
    is_clearing_up = (
        f'[ "${{PWD##*/}}" = logs ] && [ -n "$(ls {job.path}/final-status 2>/dev/null)" ]'
    )
    wait = f"until [ -e {tmp_path}/answer ]; do sleep 0.1; done"
    before("squeue", f"if {is_clearing_up}; then touch {tmp_path}/asked; {wait}; fi")
    submit(job, nodes=1, extras=0)
    job.wait_steady(1)
    slurm.run("scancel", *core_of(slurm))
    wait_until((tmp_path / "asked").exists, "the script to clear up")
    again = job.spawn("submit", nodes=1)
    wait_until(lambda: again.stdout, "submit to say something")
    (tmp_path / "answer").touch()
    assert again.wait() == 0
    job.events.wait("rollback")


def test_only_the_first_core_waits_to_begin(job, slurm):
    first = slurm.sbatch("true")
    wait_for_empty_queue(slurm)
    submit(job, "--hold", "--dep", f"afterany:{first}", "--begin=now", extras=1, nodes=1)
    slurm.run("scontrol", "release", *core_of(slurm))
    job.wait_steady(2)
    kept = json.loads((job.path / "slurm.json").read_text())
    assert kept["core_options"] == [] and kept["extra_options"] == ["--partition=scavenge"]


def test_a_sick_node_that_is_not_slurms_spoils_no_request(job, slurm):
    submit(job, "--core-with=--hold", nodes=1, extras=1)
    (job.path / "slurm" / "sick").mkdir()
    (job.path / "slurm" / "sick" / "workstation").touch()
    slurm.run("scontrol", "release", *slurm.queue())
    job.wait_steady(2)


def test_a_job_that_looks_restored_can_be_amended_while_it_waits(job, slurm):
    job.run(1, GAUNTLET.command(pace=0.1))
    job.events.wait("step")
    job.command("suspend")
    job.runner.wait()
    written = max(path.stat().st_mtime for path in job.path.glob("events/*"))
    wait_until(lambda: time.time() > written + 3, "the history to age")
    subprocess.run(["chmod", "-R", "go-rwx", job.path], check=True)
    job.command("submit", "--hold", nodes=1)
    job.command("amend", "--", *GAUNTLET.command(pace=0.2))
    slurm.run("scontrol", "release", *slurm.queue())
    wait_until(lambda: job.events.all("rollback") or not slurm.queue(), "an outcome")
    assert job.events.all("rollback"), story_of(job)


def test_a_job_that_waits_in_the_queue_is_not_run_by_hand_as_well(job, slurm):
    submit(job, "--hold")
    assert "is in Slurm already" in job.refused("run", nodes=1)


def test_output_from_between_two_leaders_is_told(job, slurm):
    submit(job, extras=0)
    job.wait_steady(2)
    script = slurm.batch_script_of(leader_of(job, slurm))
    os.kill(script, signal.SIGSTOP)
    job.events.wait("output", after=job.events.mark())
    wait_until(lambda: story_of(job).count("is looked after from") == 2, "another leader")
    os.kill(script, signal.SIGKILL)
    lines = [event["text"] for event in job.events.all("output")]
    wait_until(lambda: set(lines) <= set(story_of(job).splitlines()), "every line")


def test_and_so_is_output_that_the_last_leader_did_not_live_to_tell(job, slurm):
    submit(job, nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    script = slurm.batch_script_of(leader_of(job, slurm))
    os.kill(script, signal.SIGSTOP)
    job.events.wait("output", after=job.events.mark())
    lines = [event["text"] for event in job.events.all("output")]
    signal_all((node["pid"], script), signal.SIGKILL)
    wait_for_empty_queue(slurm)
    mark = job.events.mark()
    job.command("submit", nodes=1)
    job.events.wait("rollback", after=mark)
    assert set(lines) <= set(story_of(job).splitlines())


def test_an_allocation_that_ends_as_it_is_cancelled_is_no_trouble(job, slurm, before):
    before("scancel", 'set -- "$@" 999')
    submit(job, "--hold")
    assert job.attempt("cancel").stderr == "" and not slurm.queue()


def test_a_job_is_submitted_without_its_logs_and_with_the_names_of_old_leaders(job, slurm):
    job.create(2, GAUNTLET.command(pace=0.4))
    shutil.rmtree(job.path / "logs", ignore_errors=True)
    (job.path / "slurm/leader").mkdir(parents=True)
    for name in ("nobody", "1001", "1002"):
        (job.path / "slurm/leader" / name).touch()
    job.command("submit", "--hold", nodes=2)
    assert (job.path / "logs").is_dir() and len(os.listdir(job.path / "slurm/leader")) == 1
    slurm.run("scontrol", "release", slurm.queue()[0].split("_")[0])
    job.wait_steady(2)


def test_submit_is_refused_beside_a_ledger_that_was_started_by_hand(job, slurm):
    job.create(1, GAUNTLET.command(pace=0.4))
    job.ledger()
    assert "end that `bellows ledger`" in job.refused("submit", nodes=1)
    assert not slurm.queue()


def test_a_core_that_cannot_start_a_ledger_is_given_back(job, slurm, before, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", program("libwrong_clock.so")[0])
    monkeypatch.setenv("CLOCK_LEAP", str(tmp_path / "ten minutes later"))
    before("etcd", "exit 126")
    submit(job, extras=0)
    wait_until(lambda: story_of(job).count("etcd did not start") == 2, "both scripts to fail")
    (tmp_path / "ten minutes later").touch()
    wait_until(lambda: "no node has been able to start the job" in story_of(job), "it to give up")
    wait_until(lambda: not slurm.queue("--states=PD,R"), "the core to be cancelled")


def test_the_last_script_goes_on_asking_for_its_replacement(job, slurm, before, tmp_path):
    away = tmp_path / "away"
    before("sbatch", f"[ ! -e {away} ] || {{ echo >>{away}; exit 1; }}")
    submit(job, nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    job.events.wait("step")
    away.touch()
    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: away.stat().st_size >= 6, "a try after half a minute")
    away.unlink()
    job.events.wait("joined", node=lambda name: name != node["name"])
