"""No command waits for ever for what will not come."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess

import pytest
from harness import BIN, GAUNTLET, Job, Process, program, wait_until

ENDLESS = program("recipe", 10**9)
HUNG_MOUNT = 24 * 5  # Its place in the chart: see tests/faults/rig/chart.py.


@pytest.mark.parametrize("victims, code", [("n2", 0), ("n", 1)], ids=["one", "all"])
def test_run_does_not_wait_for_a_node_that_was_killed_as_it_started(job, victims, code):
    script = f"case $BELLOWS_NODE_NAME in {victims}*) kill -9 $$;; esac;"
    assert job.run(2, program("recipe", 5), wrap=script).wait(60) == code
    assert "is replaced" in job.runner.stdout
    assert code == 0 or "could not start" in job.runner.stderr


def test_the_ledger_of_a_cancelled_job_exits(job):
    job.create(1, ENDLESS)
    job.command("cancel")
    assert job.spawn("ledger").wait(60) == 0


def test_a_job_that_has_run_resumes_on_fewer_nodes_though_its_ledger_is_empty(job):
    ledger = job.start(["a", "b"], ENDLESS)
    job.events.wait("step")
    job.command("suspend")
    ledger.signal(signal.SIGTERM)
    ledger.wait()
    shutil.rmtree(job.path / "ledger")
    job.ledger()
    job.node("c")
    job.events.wait("rollback", source="checkpoint", timeout=60)


@pytest.fixture
def on_a_full_disk(tmp_path, small_disk, request):
    """Its parameter is the failure timeout."""
    folder, resize = small_disk
    resize("400m")  # So little that the ledger keeps its data elsewhere.
    with Job(tmp_path / "processes", folder / "job") as job:
        job.start(["a", "b", "c"], ENDLESS, failure_timeout=getattr(request, "param", 2))
        job.events.wait("step")
        resize(shutil.disk_usage(folder).used + 2**20)
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=64k"], capture_output=True)
        wait_until(lambda: any("history" in n.stderr for n in job.nodes.values()), "it to fail")
        yield job


@pytest.mark.parametrize("on_a_full_disk", [60], indirect=True)
def test_a_history_that_lags_does_not_answer_for_a_later_node_of_that_name(on_a_full_disk):
    job = on_a_full_disk
    name = max(set("bc") - {job.status()["coordinator"]})
    job.release(name)
    assert job.nodes[name].wait() == 0 and not job.events.all("released")
    node = job.node(name)
    job.wait_steady(3)
    node.signal(signal.SIGSTOP)
    waiting = job.spawn("release", names=name, wait=True)
    wait_until(lambda: waiting.stdout, "the request to be granted")
    job.path.with_name("filler").unlink()
    job.events.wait("released", node=name)
    with pytest.raises(subprocess.TimeoutExpired):
        waiting.wait(1.5)
    node.signal(signal.SIGCONT)
    assert waiting.wait() == node.wait() == 0


def test_only_unreported_events_are_lost_with_disk_ledger_and_nodes(tmp_path, small_disk):
    folder, resize = small_disk
    resize("400m")
    with Job(tmp_path / "processes", folder / "job") as job:
        ledger = job.start(["a"], ENDLESS, failure_timeout=2)
        job.events.wait("step")
        ledger.kill()
        resize(shutil.disk_usage(folder).used + 2**20)
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=64k"], capture_output=True)
        warning = "cannot write the job's history"
        wait_until(lambda: warning in job.nodes["a"].stderr, "it to fail")
        reported = job.command("events")
        job.nodes["a"].kill()
        resize("400m")
        job.run(1)
        job.events.wait("rollback")
        assert '"event":"step"' in reported and job.command("events").startswith(reported)


def test_cancel_writes_the_end_that_a_coordinator_with_a_hung_mount_could_not(job):
    chart = job.folder / "chart"
    chart.write_bytes(bytes(4096))
    sickness = {"SICKNESS_CHART": chart, "SICKNESS_JOB": job.path, "SICKNESS_SCRATCH": "/nowhere"}
    job.create(1, ENDLESS, failure_timeout=2)
    job.ledger()
    job.node("a", env={"LD_PRELOAD": BIN / "libsickness.so", **sickness})
    job.events.wait("step")
    with chart.open("r+b") as file:
        file.seek(HUNG_MOUNT)
        file.write(b"\1")
    job.command("cancel")
    assert job.command("events").count('"event":"failed"') == 1


@pytest.mark.long
def test_the_role_changes_hands_and_the_job_goes_on_while_every_mount_hangs(job):
    chart = job.folder / "chart"
    chart.write_bytes(bytes(4096))
    sickness = {"SICKNESS_CHART": chart, "SICKNESS_JOB": job.path, "SICKNESS_SCRATCH": "/nowhere"}
    job.create(3, GAUNTLET.command(pace=0.1))
    job.ledger()
    for name in "abc":
        job.node(name, env={"LD_PRELOAD": BIN / "libsickness.so", **sickness})
    job.events.wait("saved")
    leaver = job.wait_steady(3)["coordinator"]
    with chart.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"\1", HUNG_MOUNT)
        job.nodes[leaver].signal(signal.SIGTERM)
        assert job.nodes[leaver].wait() == 0
        step = job.wait_status(lambda now: now["coordinator"] != leaver, "a successor")["step"]
        job.wait_status(lambda now: now["step"] > step + 20, "more supersteps")
        assert not job.events.all("released")  # So the mounts do hang.
        os.pwrite(file.fileno(), b"\0", HUNG_MOUNT)
    job.events.wait("released", node=leaver)
    assert not job.events.all("rollback") + job.events.all("set_aside") + job.events.all("sick")


def test_release_and_cancel_return_on_a_full_disk(on_a_full_disk):
    job = on_a_full_disk
    assert job.spawn("release", names="c", wait=True).wait(60) == 0
    assert job.nodes["c"].wait() == 0
    job.command("cancel")
    assert job.status()["state"] == "failed"
    assert "cancelled" in job.refused("node")


def test_status_waits_for_no_more_than_two_silent_members(job):
    """It has 5 s, and each takes 1.5."""
    job.create(1, ENDLESS)
    with contextlib.ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        path = job.editable_settings()
        urls = [f"http://127.0.0.1:{each.getsockname()[1]}" for each in silent]
        path.write_text(json.dumps({**json.loads(path.read_text()), "etcd": urls}))
        assert job.status()["ledger_away"]
        assert len(select.select(silent, [], [], 0)[0]) <= 2


def test_a_node_is_added_from_outside_the_pid_namespace_of_run(job):
    contained = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*contained, "true"], capture_output=True).returncode:
        pytest.skip("needs root, for process ids of its own")
    job.create(1, ENDLESS)
    run = program("bellows", "run", job.path, "--nodes", 1, "--threads", 1)
    with contextlib.ExitStack() as stack:
        stack.callback(Process([*contained, *run], job.folder / "run").kill)
        job.events.wait("step")
        (added,) = job.add(1)
        job.events.wait("joined", node=added, timeout=60)


@pytest.mark.parametrize("verb", ["checkpoint", "export"])
def test_a_command_says_that_it_waits_for_the_job_to_start(job, verb):
    job.create(2, ENDLESS)
    job.ledger()
    job.node("a")
    job.events.wait("joined")
    command = job.spawn(verb, *([job.folder / "out.h5"] if verb == "export" else []))
    wait_until(lambda: "has not started" in command.stderr, "it to say so")
    job.node("b")
    assert command.wait() == 0


@pytest.mark.parametrize("shell", ["exec <&- >&- 2>&-", "exec 2>&-", "ulimit -v 8000000"])
def test_a_job_runs_with_what_a_job_script_may_take_away(job, shell):
    if "ulimit" in shell and BIN.parent.name != "build":
        pytest.skip("a sanitizer reserves terabytes")
    launcher = ("bash", "-c", f'{shell}; exec "$@"', "-")
    run = job.spawn("run", "--", *program("recipe", 5), nodes=1, threads=1, launcher=launcher)
    assert run.wait() == 0, run.stderr
    assert job.status()["state"] == "finished"


def test_a_request_that_waits_in_vain_for_the_ledger_says_so(job):
    ledger = job.start(["a"], ENDLESS, failure_timeout=1)
    job.events.wait("step")
    ledger.kill()
    assert "is away" in job.refused("suspend")
