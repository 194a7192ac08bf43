"""Faults of Slurm's own, and other jobs in its queue."""

import contextlib
import os
import shutil
import signal
import time

import pytest
from harness import GAUNTLET, wait_until
from harness import slurm as private
from test_one_writer import held_at_the_gate
from test_slurm import leader_of, story_of, submit, wait_for_empty_queue


@pytest.fixture
def site(job, tmp_path, monkeypatch):
    """Starts a cluster. Each further keyword is a setting of slurm.conf that names a script."""

    def start(machines, kill_wait_s=5, **scripts):
        config = private._CONFIG + f"KillWait={kill_wait_s}\n"
        for setting, text in scripts.items():
            (tmp_path / setting).write_text(f"#!/bin/sh\n{text}\n")
            (tmp_path / setting).chmod(0o755)
            config += f"{setting}={tmp_path / setting}\n"
        monkeypatch.setattr(private, "_CONFIG", config)
        return clusters.enter_context(private.Slurm(machines))

    with contextlib.ExitStack() as clusters:
        yield start


def fails_once(tmp_path):
    return f"! /bin/mkdir {tmp_path}/failed"


def test_the_users_own_job_from_the_folder_of_logs_is_left_alone(job, site):
    slurm = site(2)
    submit(job, nodes=1, extras=0)
    job.wait_steady(1)
    own = [slurm.sbatch("sleep 3600", f"--chdir={job.path}/logs") for _ in range(3)]
    job.command("cancel")
    wait_until(lambda: set(slurm.queue()) <= set(own), "the core to end")
    assert sorted(slurm.queue()) == sorted(own)


def test_a_task_that_is_held_after_a_failed_prolog_is_replaced(job, site, tmp_path):
    site(3, Prolog=fails_once(tmp_path))
    submit(job, extras=0)
    job.wait_steady(2)
    assert "launch failed requeued held" in story_of(job)


@pytest.mark.parametrize("nodes, options", [(1, []), (2, ["--together"])])
def test_so_is_the_only_one(job, site, tmp_path, nodes, options):
    slurm = site(nodes + 1, Prolog=fails_once(tmp_path))
    submit(job, *options, nodes=nodes, extras=0)
    wait_until(lambda: "launch failed requeued held" in story_of(job), "the sentry", 240)
    job.wait_steady(nodes)
    job.command("cancel")
    wait_for_empty_queue(slurm)


def test_the_sentry_brings_back_no_core_that_its_user_has_cancelled(job, site):
    slurm = site(1)
    submit(job, "--begin=now+3600", nodes=1, extras=0)
    (core,) = (each for each in slurm.queue() if "_" in each)
    slurm.run("scancel", core)
    wait_until(lambda: not slurm.queue(), "the sentry to come and go", 240)
    assert not list(job.path.glob("logs/nodes-*"))


def test_the_only_allocation_is_replaced_if_its_script_cannot_start(job, site):
    slurm = site(2, TaskProlog='test "$SLURMD_NODENAME" != n1')
    submit(job, nodes=1, extras=0)
    wait_until(lambda: "looked after" in story_of(job) or not slurm.queue(), "a verdict", 240)
    if "looked after" not in story_of(job):
        pytest.fail("nothing of the job is left in the queue")


def test_so_is_a_core_whose_allocations_all_go_to_that_machine(job, site):
    slurm = site(3, TaskProlog='test "$SLURMD_NODENAME" != n1')
    others = [slurm.sbatch("sleep 3600", f"--nodelist={name}") for name in ("n2", "n3")]
    wait_until(lambda: len(slurm.queue("--states=RUNNING")) == 2, "the others to start")
    submit(job, extras=0)
    wait_until(lambda: not any("_" in each for each in slurm.queue()), "the core to fail")
    slurm.run("scancel", *others)
    wait_until(lambda: "looked after" in story_of(job) or not slurm.queue(), "a verdict", 240)
    assert "looked after" in story_of(job)
    assert {node["host"] for node in job.wait_steady(2)["nodes"]} == {"n2", "n3"}


def test_a_machine_on_which_no_script_starts_is_not_asked_for_again(job, site):
    site(3, TaskProlog='test "$SLURMD_NODENAME" != n1')
    submit(job, extras=0)
    wait_until(lambda: "batch scripts fail on n1" in story_of(job), "the machine to be named")
    assert {node["host"] for node in job.wait_steady(2)["nodes"]} == {"n2", "n3"}


def test_a_new_job_blames_no_machine_for_an_earlier_one_at_its_path(job, site):
    slurm = site(1)
    submit(job, "--hold", nodes=1, extras=0)
    (core,) = slurm.queue()
    where = f"--chdir={slurm.show(core)['WorkDir']}"
    slurm.run("scancel", core)
    for _ in range(2):
        slurm.sbatch("exit 1", where)  # As the script of a cancelled job does.
    wait_for_empty_queue(slurm)
    shutil.rmtree(job.path)
    submit(job, nodes=1, extras=0)
    job.wait_steady(1)
    assert not list(job.path.glob("slurm/sick/*"))


def test_a_new_job_is_suspended_in_the_queue(job, site):
    slurm = site(1)
    submit(job, "--hold", nodes=1, extras=0)
    assert "had not started" in job.command("suspend")
    assert not slurm.queue()
    job.command("submit", nodes=1)
    job.wait_steady(1)


def test_an_extra_that_waited_already_does_not_join_on_a_sick_machine(job, site):
    slurm = site(3)
    others = [slurm.sbatch("sleep 3600", f"--nodelist={name}") for name in ("n2", "n3")]
    submit(job, "--core-with=--nodelist=n1", nodes=1, extras=1)
    wait_until(lambda: slurm.queue("--partition=scavenge"), "an extra to wait")
    (job.path / "slurm/sick").mkdir()
    (job.path / "slurm/sick/n2").touch()
    slurm.run("scancel", others[0])
    wait_until(lambda: "n2 is given back" in story_of(job), "the extra to leave")
    slurm.run("scancel", others[1])
    assert {node["host"] for node in job.wait_steady(2)["nodes"]} == {"n1", "n3"}


def test_a_stopped_allocation_is_cleared_away(job, site):
    slurm = site(3)
    submit(job, nodes=3, extras=0)
    job.wait_steady(3)
    victim = min(set(slurm.queue()) - {leader_of(job, slurm)})
    slurm.run("scancel", "--signal=STOP", victim)
    slurm.run("scancel", "--signal=STOP", "--batch", victim)
    job.command("cancel")
    wait_for_empty_queue(slurm)


@pytest.mark.parametrize("is_named_alone", [False, True])
def test_an_allocation_that_the_next_core_waits_for_makes_way(job, site, is_named_alone):
    slurm = site(3)
    submit(job, "--hold", extras=0)
    old, other = slurm.queue()
    script = job.path.parent / "batch-script"
    slurm.run("scontrol", "write", "batch_script", old.split("_")[0], script)
    # What a requeue leaves: a task of the old core, beside a next core that depends on it.
    awaited = old.split("_")[0]
    if is_named_alone:  # As by its own script, once it is the last of its array.
        slurm.run("scontrol", "update", f"JobId={old}", "Comment=apart")  # Gives it an id.
        assert slurm.show(old)["JobId"] != awaited
        awaited = slurm.show(old)["JobId"]
    after = f"--dependency=afterany:{awaited}"
    where = f"--chdir={slurm.show(old)['WorkDir']}"
    slurm.run("sbatch", "--exclusive", "--array=1-2", after, where, script)
    slurm.run("scancel", other)
    slurm.run("scontrol", "release", old)
    job.wait_steady(2)


def test_a_machine_that_a_shared_allocation_loses_is_replaced(job, site):
    slurm = site(4)
    submit(job, "--together", nodes=3, extras=0)
    victim = max(node["host"] for node in job.wait_steady(3)["nodes"])
    # Its daemon lives, so Slurm would put a machine that is merely down back into service.
    for state in "DRAIN", "DOWN":
        slurm.run("scontrol", "update", f"NodeName={victim}", f"State={state}", "Reason=failed")
    job.events.wait("lost")

    def is_whole(status):
        return len({node["host"] for node in status["nodes"]} - {victim}) == 3

    job.wait_status(is_whole, "another machine")


def test_a_jobs_only_node_is_replaced_if_it_hangs(job, site):
    slurm = site(2)
    submit(job, "--failure-timeout=2", nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    (first,) = slurm.queue()
    step = int(job.command("checkpoint").split()[-1])
    os.kill(node["pid"], signal.SIGSTOP)
    job.events.wait("lost", node=node["name"])
    assert job.events.wait("rollback")["step"] >= step
    wait_until(lambda: first not in slurm.queue(), "its machine to be given back", 240)
    assert job.wait_steady(1)["nodes"][0]["host"] != node["host"]


def test_its_relief_is_asked_for_again_if_that_is_lost(job, site):
    slurm = site(1)
    submit(job, "--failure-timeout=2", nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    os.kill(node["pid"], signal.SIGSTOP)

    def waiting():
        return {each for each in slurm.queue("--states=PENDING") if "_" in each}  # No sentry.

    (relief,) = wait_until(waiting, "the relief", 240)
    slurm.run("scancel", relief)
    wait_until(lambda: waiting() - {relief}, "another")


def test_a_new_job_starts_without_a_machine_that_is_held(job, site):
    slurm = site(3)
    submit(job, "--hold", nodes=3, extras=0)
    slurm.run("scontrol", "release", ",".join(slurm.queue()[:2]))
    job.wait_steady(2)


def test_a_job_is_renewed_though_its_logs_have_been_cleared_away(job, site):
    slurm = site(2)
    submit(job, "--time=60", extras=0)
    job.wait_steady(2)
    first = slurm.queue()
    shutil.rmtree(job.path / "logs")
    for each in first:
        slurm.run("scontrol", "update", f"JobId={each}", "EndTime=now+80")
    step = job.events.wait("suspended")["step"]
    job.wait_status(lambda status: status["step"] > step + 1, "the next core")
    assert not set(first) & set(slurm.queue())


def test_a_core_whose_dependency_has_failed_is_not_replaced(job, site):
    slurm = site(1)
    submit(job, f"--dependency=afterok:{slurm.sbatch('sleep 3; exit 1')}", nodes=1, extras=0)
    first = slurm.queue()
    (core,) = (each for each in first if "_" in each)
    wait_until(lambda: set(first) & set(slurm.queue()) <= {core}, "the sentry's visit", 240)
    assert core in slurm.queue() and not list(job.path.glob("logs/nodes-*"))


def test_a_core_with_a_least_time_has_its_sentry(job, site):
    slurm = site(1)
    submit(job, "--begin=now+3600", "--time=3-0", "--time-min=4:00:00", nodes=1, extras=0)
    assert len(slurm.queue()) == 2


def test_an_only_node_that_is_killed_as_it_resumes_is_replaced(job, site, behind_a_gate):
    slurm = site(2)
    job.run(1, behind_a_gate(job, "recipe", 10**9))
    job.events.wait("step")
    job.command("suspend")
    job.runner.wait()
    job.command("submit", "--hold", nodes=1)
    _, let_go = held_at_the_gate(job, lambda: slurm.run("scontrol", "release", *slurm.queue()))
    os.kill(int((job.folder / "held").read_text()), signal.SIGKILL)
    let_go()
    wait_until(lambda: job.events.all("rollback") or not slurm.queue(), "a verdict")
    assert job.events.all("rollback")


def test_a_suspension_that_fails_says_that_it_is_still_to_come(job, site):
    site(1)
    submit(job, nodes=1, extras=0)
    job.events.wait("step")
    shutil.rmtree(job.path / "checkpoints", ignore_errors=True)
    (job.path / "checkpoints").touch()
    assert "will be once it can write a checkpoint" in job.refused("suspend")
    (job.path / "checkpoints").unlink()
    job.events.wait("suspended")


def test_a_node_of_one_allocation_that_fails_before_it_joins_is_started_again(job, site, tmp_path):
    is_spared = '[ "$SLURMD_NODENAME" != n2 -o -z "$SLURM_STEP_ID" ]'
    site(2, TaskProlog=f"{is_spared} || {fails_once(tmp_path)}")
    submit(job, "--together", extras=0)
    job.wait_steady(2)


def test_a_core_that_is_larger_than_the_cluster_is_refused(job, site):
    slurm = site(2)
    assert "cannot gather" in job.refused("submit", "--", *GAUNTLET.command(), nodes=3)
    assert not slurm.queue()


def test_a_core_that_has_not_gathered_at_its_time_limit_is_given_back(job, site):
    slurm = site(2)
    other = slurm.sbatch("sleep 3600")
    submit(job, "--no-renewal", "--time=10", extras=0)
    wait_until(lambda: "looked after" in story_of(job), "a leader")
    slurm.run("scontrol", "update", f"JobId={leader_of(job, slurm)}", "EndTime=now+2")
    # Slurm looks at time limits twice a minute.
    wait_until(lambda: slurm.queue() == [other], "the core to be given back", 120)


def test_submit_succeeds_though_sbatch_is_to_be_quiet(job, site):
    site(1)
    submit(job, "--quiet", nodes=1, extras=0)
    job.wait_steady(1)


def queued_behind_another(job, slurm):
    """Gives the id of the job that holds the cluster's only machine."""
    other = slurm.sbatch("sleep 3600")
    wait_until(lambda: slurm.queue("-t", "R") == [other], "the other job to start")
    submit(job, nodes=1, extras=0)
    return other


def test_a_job_starts_though_its_logs_were_cleared_away_as_it_waited(job, site):
    slurm = site(1)
    other = queued_behind_another(job, slurm)
    shutil.rmtree(job.path / "logs")
    slurm.run("scancel", other)
    job.wait_steady(1)
    assert "looked after" in story_of(job)


def test_a_job_starts_though_its_scripts_log_cannot_be_made(job, site):
    slurm = site(1)
    other = queued_behind_another(job, slurm)
    for each in slurm.queue():
        (job.path / f"logs/slurm-{each.split('_')[0]}.out").mkdir()
    slurm.run("scancel", other)
    job.wait_steady(1)


def test_accept_losses_leaves_a_queued_job_able_to_start(job, site):
    slurm = site(1)
    other = queued_behind_another(job, slurm)
    (job.path / "credentials/key.pem").chmod(0o600)  # So the job looks restored.
    assert "nothing is missing" in job.command("accept-losses")
    slurm.run("scancel", other)
    job.wait_steady(1)


@pytest.mark.parametrize("node_first", [False, True])
def test_a_core_that_is_preempted_as_its_nodes_start_is_replaced(
    job, site, tmp_path, monkeypatch, node_first
):
    monkeypatch.setattr(private, "_CONFIG", private._CONFIG.replace("{grace}", "0"))
    slurm = site(1)
    wrap = "echo held; sleep 600;"
    job.command("submit", "--partition=scavenge", "--", *GAUNTLET.command(), nodes=1, wrap=wrap)

    def starts():
        return sum("held" in log.read_text() for log in job.path.glob("logs/nodes-*.log"))

    wait_until(starts, "the node to start")
    if node_first:  # As on a busy machine, where Slurm's signal reaches the script later.
        slurm.run("scancel", "--signal=TERM", leader_of(job, slurm))
        time.sleep(1)
    slurm.sbatch("true", "--partition=urgent")
    wait_until(lambda: starts() > 1, "the next core")


def test_one_allocation_with_a_list_of_nodes_is_topped_up(job, site):
    slurm = site(2)
    submit(job, "--together", "--nodelist=n1,n2", extras=0)
    job.wait_steady(2)
    slurm.run("scontrol", "update", "NodeName=n2", "State=DOWN", "Reason=repair")
    wait_until(lambda: slurm.queue("-t", "PD"), "a request for one machine")


def test_a_core_that_may_share_one_machine_has_a_sentry(job, site):
    slurm = site(1)
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    submit(job, "--cpus-per-task=1", "--mem=900M", extras=0)
    assert len(slurm.queue()) == 3


def test_a_leader_without_a_node_hands_over_once_the_job_has_recovered(job, site):
    slurm = site(3)
    submit(job, nodes=3, extras=0)
    pids = {node["host"]: node["pid"] for node in job.wait_steady(3)["nodes"]}
    job.command("checkpoint")
    leader = leader_of(job, slurm)
    own = pids.pop(slurm.show(leader)["NodeList"])
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DRAIN")
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    os.kill(own, signal.SIGKILL)
    wait_until(lambda: "sbatch failed" in story_of(job), "a request to be refused")
    for pid in pids.values():
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: leader not in slurm.queue(), "the leader to leave", 240)


def test_a_new_jobs_only_node_is_replaced_if_it_is_killed_as_it_starts(job, site, tmp_path):
    site(1)
    wrap = f"mkdir {tmp_path}/killed && kill -KILL $$;"
    job.command("submit", "--", *GAUNTLET.command(pace=0.4), nodes=1, wrap=wrap)
    job.events.wait("step")
    assert "asked Slurm for 1 node" in story_of(job)


def test_a_job_that_is_amended_as_its_node_starts_goes_on(job, site, behind_a_gate):
    slurm = site(1)
    job.command("submit", "--hold", "--", *behind_a_gate(job, "recipe", 10), nodes=1)
    _, let_go = held_at_the_gate(job, lambda: slurm.run("scontrol", "release", *slurm.queue()))
    job.command("amend", "--", *behind_a_gate(job, "recipe", 20))
    let_go()
    assert job.events.wait("finished")["step"] == 20
    assert not list(job.path.glob("slurm/sick/*"))


def test_a_core_that_is_preempted_just_after_its_node_died_is_replaced(job, site, monkeypatch):
    monkeypatch.setattr(private, "_CONFIG", private._CONFIG.replace("{grace}", "0"))
    slurm = site(1, kill_wait_s=30)
    submit(job, "--partition=scavenge", nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    job.events.wait("step")
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)  # For its script to notice.
    slurm.sbatch("true", "--partition=urgent")
    job.events.wait("joined", node=lambda name: name != node["name"])


def test_so_is_one_that_is_preempted_as_its_ledger_starts(job, site, tmp_path, monkeypatch):
    monkeypatch.setattr(private, "_CONFIG", private._CONFIG.replace("{grace}", "0"))
    slurm = site(1, kill_wait_s=30)
    held, etcd = tmp_path / "held", tmp_path / "etcd"
    hold = f'case "$*" in *--data-dir*) /bin/mkdir {held} && exec /bin/sleep 600;; esac'
    etcd.write_text(f'#!/bin/sh\n{hold}\nexec {shutil.which("etcd")} "$@"\n')
    etcd.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    submit(job, "--partition=scavenge", nodes=1, extras=0)
    wait_until(held.exists, "the ledger to start")
    slurm.sbatch("true", "--partition=urgent")
    job.events.wait("step")


def test_a_machine_is_given_back_if_the_only_node_dies_in_a_suspension(job, site):
    slurm = site(1)
    submit(job, "--failure-timeout=2", nodes=1, extras=0)
    (node,) = job.wait_steady(1)["nodes"]
    job.events.wait("step")
    shutil.rmtree(job.path / "checkpoints", ignore_errors=True)
    (job.path / "checkpoints").touch()
    job.refused("suspend")
    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: not slurm.queue(), "the machine to be given back", 240)
