"""What the commands say while the coordinator or the ledger is in trouble."""

import os
import shutil
import signal

import pytest
from harness import BALLAST, GAUNTLET, children_of, wait_until


def test_status_answers_without_a_coordinator_and_a_release_finds_the_next(job, assert_exact):
    job.start(list("abcd"), GAUNTLET.command(pace=0.1), failure_timeout=5)
    job.events.wait("saved")
    before = job.status()
    job.nodes[before["coordinator"]].signal(signal.SIGSTOP)
    leaver = next(name for name in "abcd" if name != before["coordinator"])
    release = job.spawn("release", names=leaver, wait=True)

    status = job.status()
    if status["term"] == before["term"]:
        assert (status["state"], status["coordinator"]) == ("recovering", None)
        assert status["step"] >= before["saved_step"] and len(status["nodes"]) == 4
    assert before["coordinator"] not in job.layout()["owners"]
    assert release.wait() == 0, release.stderr
    assert len(job.events.all("release_requested")) == 1
    job.nodes[before["coordinator"]].kill()
    assert_exact(job)


def test_add_does_not_give_out_the_name_of_a_node_that_has_left(job):
    job.start(["n1", "n2"], GAUNTLET.command(pace=0.1))
    job.wait_steady(2)
    job.release("n1")
    assert job.add(1) == ["n3"]


@pytest.mark.sanitize
def test_status_layout_and_checkpoint_need_no_ledger(job):
    ledger = job.start(["a", "b"], GAUNTLET.command(pace=0.1), no_balancing=True)
    job.events.wait("saved")
    owners = job.layout()["owners"]
    ledger.kill()
    assert job.wait_status(lambda status: status["ledger_away"], "the news")["state"] == "running"
    assert job.layout()["owners"] == owners
    job.command("checkpoint")
    release = job.spawn("release", any=1, wait=True)
    job.events.wait("step", step=job.status()["step"] + 20)
    job.ledger()
    assert release.wait() == 0, release.stderr
    assert len(job.events.all("released")) == 1


def test_a_ledger_that_went_back_never_shows_through(job):
    def stop(ledger):
        (etcd,) = children_of(ledger.pid)
        ledger.signal(signal.SIGTERM)
        assert ledger.wait() == 0 and not os.path.exists(f"/proc/{etcd}")

    ledger = job.start(["a", "b"], GAUNTLET.command(pace=0.1))
    job.events.wait("step")
    stop(ledger)
    old = shutil.copytree(job.path / "ledger", job.folder / "old")
    ledger = job.ledger()
    job.node("c")
    newest = job.wait_steady(3)["layout"]
    for node in job.nodes.values():
        node.kill()
    stop(ledger)
    shutil.rmtree(job.path / "ledger")
    shutil.copytree(old, job.path / "ledger")
    job.ledger()

    status = job.status()
    assert status["layout"] >= newest and status["nodes"] == []
    mark = job.events.mark()
    job.run(2)
    job.events.wait("step", after=mark)
    assert job.layout()["layout"] > newest


def test_waiting_for_a_release_fails_if_the_leaver_is_lost(job, tmp_path):
    gate = tmp_path / "gate"
    job.create(3, BALLAST.command(pace=0.1), unchecked=gate)
    job.ledger()
    for name in "abc":
        job.node(name, env={"BALLAST_GATE": gate})
    job.events.wait("saved")
    gate.touch()
    leaver = next(name for name in "abc" if name != job.status()["coordinator"])
    release = job.spawn("release", names=leaver, wait=True)
    wait_until(lambda: "estimate" in release.stdout, "the estimate")
    job.nodes[leaver].kill()
    assert release.wait() == 1
    assert "lost" in release.stderr and leaver in release.stderr


def test_releasing_every_node_suspends_the_job(running, assert_exact):
    job = running(2)
    assert "suspend" in job.release(any=2)["warning"]
    assert job.runner.wait() == 1 and "bellows run" in job.runner.stderr
    assert job.status()["state"] == "suspended"
    mark = job.events.mark()
    job.run(3)
    job.events.wait("step", after=mark, nodes=3)
    assert_exact(job)
