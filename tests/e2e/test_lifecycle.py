"""Starting, stopping and resuming jobs, and what `run` looks after."""

import contextlib
import json
import os
import pty
import signal
import stat
import subprocess
from pathlib import Path

import h5py
import pytest
from harness import GAUNTLET, HEAT, FlakyDisk, children_of, is_alive, program, wait_until


def etcd_of(process):
    names = {Path(f"/proc/{pid}/comm").read_text().strip(): pid for pid in children_of(process.pid)}
    return names.get("etcd")


@pytest.mark.parametrize(
    "number",
    [pytest.param(signal.SIGINT, marks=pytest.mark.sanitize), signal.SIGTERM, signal.SIGKILL],
)
def test_stopping_run_leaves_no_process_and_a_job_to_resume(running, assert_exact, number):
    job = running(2)
    job.add(2)
    pids = {node["pid"] for node in job.wait_steady(4)["nodes"]} | {etcd_of(job.runner)}
    job.command("checkpoint")
    checkpoint = job.status()["checkpoint_step"]
    job.runner.signal(number)
    assert job.runner.wait() != 0
    wait_until(lambda: not any(map(is_alive, pids)), "every process to end", timeout=10)

    status = job.status()
    if number == signal.SIGKILL:
        assert status["state"] == "recovering" and "nothing is running" in status["note"]
    else:
        assert status["state"] == "suspended" and status["checkpoint_step"] >= checkpoint
        checkpoint = status["checkpoint_step"]
    mark = job.events.mark()
    job.run(3)
    rollback = job.events.wait("rollback", after=mark)
    assert (rollback["source"], rollback["step"]) == ("checkpoint", checkpoint)
    job.events.wait("step", after=mark, nodes=3)
    assert_exact(job)


def test_a_job_killed_before_any_checkpoint_starts_again(running, assert_exact):
    job = running(2)
    job.runner.kill()
    assert "bellows run" in job.refused("layout")
    mark = job.events.mark()
    job.run(1)
    assert job.events.wait("rollback", after=mark)["source"] == "start"
    job.events.wait("step", after=mark)
    assert_exact(job)


def test_run_notices_that_no_node_is_left(running):
    job = running(2)
    for node in job.status()["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
    assert job.runner.wait() == 1
    (line,) = job.runner.stderr.splitlines()
    assert "no node is left" in line


def test_run_outlives_its_own_nodes(running):
    job = running(2)
    job.node("visitor")
    job.wait_steady(3)
    job.release("n1", "n2")
    step = job.wait_steady(1)["step"]
    job.events.wait("step", step=step + 50)  # At its pace, longer than `run` waits for a node.
    assert job.runner.running
    job.command("suspend")
    assert job.runner.wait() == 0 and job.nodes["visitor"].wait() == 0
    assert f"bellows run {job.path} --nodes" in job.runner.stdout


def test_run_restarts_its_ledger(running):
    job = running(2)
    os.kill(etcd_of(job.runner), signal.SIGKILL)
    job.events.wait("step", after=job.events.mark())
    assert job.status()["state"] == "running"
    job.release(any=1)
    assert "started again" in job.runner.stdout


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_ledger_leaves_no_etcd_behind(job, number):
    job.create(1, HEAT.command())
    ledger = job.ledger()
    etcd = etcd_of(ledger)
    assert "already" in job.refused("ledger")
    ledger.signal(number)
    wait_until(lambda: not is_alive(etcd), "etcd to end", timeout=10)


@pytest.mark.sanitize
def test_a_job_starts_when_enough_nodes_have_joined(job, reference):
    command = GAUNTLET.command(30)
    job.create(2, command)
    assert stat.S_IMODE(job.path.stat().st_mode) == 0o700
    assert job.status()["state"] == "starting"
    job.ledger()
    job.node("a")
    job.events.wait("joined", node="a")
    status = job.status()
    assert (status["state"], status["step"], status["resize"]) == ("starting", 0, None)
    job.node("b")
    assert job.digest() == reference(command)
    assert [node.wait() for node in job.nodes.values()] == [0, 0]


def test_only_a_node_started_after_a_suspension_resumes_the_job(job, tmp_path, prelude):
    # The prelude holds a node between its start and its first look at the job.
    gate = tmp_path / "gate"
    prelude(f"while [ -e {gate} ]; do touch {gate}.held; sleep 0.02; done")
    job.start(["a"], GAUNTLET.command(pace=0.05))
    job.events.wait("step")
    gate.touch()
    early = job.node("early")
    wait_until((tmp_path / "gate.held").exists, "the node to start")
    job.command("suspend")
    gate.unlink()
    assert early.wait(timeout=30) == 0
    assert job.status()["state"] == "suspended"
    mark = job.events.mark()
    job.node("late")
    job.events.wait("step", after=mark)


def test_a_finished_job_still_answers(job):
    job.run(2, GAUNTLET.command(30))
    digest = job.digest()
    assert digest in job.runner.stdout.splitlines()[-1]
    assert "\r" not in job.runner.stdout and "\033" not in job.runner.stdout
    assert digest in job.command("run", nodes=5)
    status = job.status()
    assert (status["state"], status["step"], status["checkpoint_step"]) == ("finished", 30, 30)
    assert set(job.layout()["owners"]) == {"n1", "n2"}
    assert job.command("events", follow=True) == job.command("events")
    assert "finished" in job.command("status", watch=True)
    for verb, options in [("add", {"nodes": 1}), ("release", {"any": 1}), ("cancel", {})]:
        assert "finished" in job.refused(verb, **options)


@pytest.mark.sanitize
def test_cancel_ends_everything(running):
    job = running(2)
    job.node("visitor")
    job.wait_steady(3)
    watcher = job.spawn("status", watch=True, json=True)
    follower = job.spawn("events", follow=True)
    job.command("cancel")
    assert job.status()["state"] == "failed"
    assert job.runner.wait() == 1 and "cancel" in job.runner.stderr
    assert job.nodes["visitor"].wait() != 0
    assert watcher.wait() == 0 and json.loads(watcher.stdout.splitlines()[-1])["state"] == "failed"
    assert follower.wait() == 0 and follower.stdout == job.command("events")


def test_cancel_ends_a_job_that_is_suspended_just_before_it_asks(running):
    job = running(2)
    disk = FlakyDisk(job.folder)
    disk.spoil("open", "hang", "/runners")  # It looks there once it has seen the job run.
    cancel = job.spawn("cancel", env=disk.env)
    disk.wait_until_met()
    job.attempt("suspend")
    disk.mend()
    assert cancel.wait() == 0, cancel.stderr
    assert "cancelled" in job.refused("node")


@pytest.mark.parametrize("how", ["created", "suspended", "killed"])
def test_cancel_ends_a_job_that_has_no_nodes(job, running, how):
    if how == "created":
        job.create(1, GAUNTLET.command())
    elif how == "suspended":
        running(2).command("suspend")
    else:
        running(2).runner.kill()
    job.command("cancel")
    assert job.status()["state"] == "failed"
    assert job.events.all()[-1]["event"] == "failed"
    assert "cancelled" in job.refused("run", nodes=1)
    assert "cancelled" in job.refused("node")


def test_run_draws_a_progress_bar_on_a_terminal(job):
    screen, terminal = pty.openpty()
    command = program("bellows", "run", job.path, "--nodes", 2, "--")
    command += GAUNTLET.command(40, pace=0.1)
    shown = b""
    with subprocess.Popen(command, stdout=terminal, env={**os.environ, "TERM": "xterm"}) as run:
        os.close(terminal)
        with open(screen, "rb", buffering=0) as reader, contextlib.suppress(OSError):
            while chunk := reader.read(4096):
                shown += chunk
    assert run.returncode == 0
    assert all(part in shown for part in (b"[#", b"/40 | 2 nodes | saved ", b" left", b"digest"))


def test_export_of_a_running_job_is_fresh_and_exact(running):
    job = running(3)
    asked_at = job.status()["step"]
    job.command("export", job.folder / "out.h5")
    with h5py.File(job.folder / "out.h5") as exported:
        step = int(exported.attrs["step"])
        assert exported["mix"].shape == (23, 29, 37)
        cells = b"".join(exported[field][...].tobytes() for field in ("mix", "wave", "before"))
    assert step >= asked_at
    assert cells == subprocess.check_output(program("reference", "gauntlet", 2, step, 37, 29, 23))
    assert "out.h5" in (job.folder / "out.xdmf").read_text()


def test_status_names_no_checkpoint_once_all_have_been_found_damaged(running):
    job = running(2, checkpoint_every=0)
    job.command("suspend")
    job.runner.wait()
    for part in job.path.glob("checkpoints/*/part-*"):
        part.write_bytes(bytes(part.stat().st_size))
    assert job.run(2).wait() == 1 and "all damaged" in job.runner.stderr
    assert job.status()["checkpoint_step"] == 0


def test_export_names_a_damaged_checkpoint_and_uses_the_older(running):
    job = running(2)
    job.command("checkpoint")
    older = job.status()["checkpoint_step"]
    job.events.wait("step", step=older + 2)
    job.command("suspend")
    newest = max((job.path / "checkpoints").iterdir())
    part = max(newest.iterdir(), key=lambda path: path.stat().st_size)
    damaged = bytearray(part.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    part.write_bytes(damaged)

    assert part.name in job.refused("export", job.folder / "out.h5")
    with h5py.File(job.folder / "out.h5") as exported:
        assert exported.attrs["step"] == older


def test_completion_offers_commands_and_options():
    def complete(*words):
        script = f"""source <({program("bellows")[0]} completion)
            COMP_WORDS=(bellows "$@"); COMP_CWORD=$#; _bellows; echo "${{COMPREPLY[@]}}" """
        return subprocess.check_output(["bash", "-c", script, "-", *words], text=True).split()

    assert complete("rel") == ["release"]
    assert sorted(complete("release", "quake", "--w")) == ["--wait", "--within"]
