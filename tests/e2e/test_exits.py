"""A node's process ends when it should, whatever its main thread is stuck in."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import GAUNTLET, children_of, program, wait_until
from harness.known import still_open
from harness.processes import signal_all


@pytest.fixture
def loading_node(job, tmp_path):
    """A node whose program is in its main(), until the file `loaded` is made."""
    job.create(1, program("dawdler"), unchecked="loading")
    (tmp_path / "slow to load").touch()
    node = job.node("slow", env={"DAWDLER": str(tmp_path)})
    wait_until((tmp_path / "loading").exists, "main() to begin")
    return node


def test_sigterm_does_not_wait_for_a_long_main(loading_node):
    loading_node.signal(signal.SIGTERM)
    assert loading_node.wait() == 0
    assert "released before it had joined" in loading_node.stderr


def test_its_last_line_is_not_lost_to_a_log_that_is_slow(job, tmp_path):
    """The node gives its main() 5 s after the signal, and its log 3 s more."""
    job.create(1, program("dawdler"), unchecked="loading")
    (tmp_path / "slow to load").touch()
    os.mkfifo(log := tmp_path / "log")
    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        launcher = ("sh", "-c", f'exec "$@" 2>{log}', "sh")
        node = job.node("slow", env={"DAWDLER": str(tmp_path)}, launcher=launcher)
        wait_until((tmp_path / "loading").exists, "main() to begin")
        asked_at = time.monotonic()
        node.signal(signal.SIGTERM)
        time.sleep(6)
        said = pipe.read()
        assert node.wait() == 0
        said += pipe.read() or b""
    assert b"released before it had joined" in said or time.monotonic() > asked_at + 7.5


def test_sigterm_ends_a_node_whose_mount_hangs_as_it_starts(job, loading_node, tmp_path):
    key = job.path / "credentials/key.pem"
    key.unlink()
    os.mkfifo(key)
    (tmp_path / "loaded").touch()
    with open(key, "wb"):  # This returns once the node has opened it, and its read then hangs.
        loading_node.signal(signal.SIGTERM)
        assert loading_node.wait() == 0


def test_sigterm_releases_a_node_that_has_not_started_its_program_yet(job):
    job.create(1, program("dawdler"))
    settings = job.path / "settings.json"
    settings.unlink()
    os.mkfifo(settings)
    node = job.node("early")
    state = Path(f"/proc/{node.pid}/stat")
    wait_until(lambda: "(bellows) S" in state.read_text(), "it to hang as it opens that")
    node.signal(signal.SIGTERM)
    assert node.wait() == 0


@pytest.mark.long
def test_a_node_whose_mount_hangs_before_it_has_joined_gives_up(job, tmp_path):
    job.create(1, program("dawdler"), unchecked="loading", failure_timeout=2, release_within=20)
    (tmp_path / "slow to load").touch()
    node = job.node("stuck", env={"DAWDLER": str(tmp_path)})
    wait_until((tmp_path / "loading").exists, "main() to begin")
    key = job.path / "credentials/key.pem"
    key.unlink()
    os.mkfifo(key)
    (tmp_path / "loaded").touch()
    with open(key, "wb"):  # This returns once the node has opened it, and its read then hangs.
        try:
            assert node.wait() == 1
        except subprocess.TimeoutExpired:
            pytest.fail("the node is still waiting")


@pytest.mark.skipif(not os.path.exists("/proc/self/io"), reason="the kernel counts no reads")
def test_a_node_whose_mount_is_only_slow_does_not_give_up(job, tmp_path):
    """Like some file systems, a pipe counts no blocks, and a slow one takes no processor time."""
    job.create(1, program("dawdler"), unchecked="loading", failure_timeout=0.5, release_within=5)
    (tmp_path / "slow to load").touch()
    node = job.node("slow", env={"DAWDLER": str(tmp_path)})
    wait_until((tmp_path / "loading").exists, "main() to begin")
    key = job.path / "credentials/key.pem"
    aside = key.rename(tmp_path / "key")
    os.mkfifo(key)
    (tmp_path / "loaded").touch()
    with open(key, "wb", buffering=0) as pipe:
        secret = aside.read_bytes()
        aside.rename(key)
        for at in range(len(secret)):
            assert node.running, node.stderr
            pipe.write(secret[at : at + 1])
            time.sleep(8 / len(secret))


def test_a_main_that_waits_is_told_of_and_left_alone(job, tmp_path):
    """It wakes a hundred times a second to look for a file, which is no sign of progress."""
    job.create(1, program("dawdler"), unchecked="loading", failure_timeout=0.5, release_within=5)
    (tmp_path / "slow to load").touch()
    node = job.node("slow", env={"DAWDLER": str(tmp_path)})
    wait_until(lambda: "main() has been waiting" in node.stderr, "it to say so")
    node.signal(signal.SIGTERM)
    assert node.wait() == 0


def test_a_released_node_exits_though_its_metrics_hang(running, tmp_path):
    job = running(2)
    control = tmp_path / "sickness"
    env = {"LD_PRELOAD": program("libsick_mount.so")[0], "SICK_MOUNT": str(control)}
    node = job.node("leaver", env=env, metrics=tmp_path / "metrics")
    job.wait_steady(3)
    control.write_text("metrics")
    node.signal(signal.SIGTERM)
    job.events.wait("released")
    assert node.wait() == 0


def launch_paused(job, name):
    """It is stopped before any code of `bellows` has run."""
    node = job.node(name, launcher=("sh", "-c", 'kill -STOP $$; exec "$@"', "sh"))
    wait_until(lambda: ") T" in Path(f"/proc/{node.pid}/stat").read_text(), "it to be paused")
    return node


def test_a_node_that_is_paused_at_its_launch_does_not_undo_a_later_suspension(job):
    job.start(["a"], GAUNTLET.command())
    early = launch_paused(job, "early")
    job.events.wait("step")
    time.sleep(0.2)  # More than the clocks' slack.
    job.command("suspend")
    late = launch_paused(job, "late")
    early.signal(signal.SIGCONT)
    wait_until(lambda: not early.running or job.events.all("joined", node="early"), "its choice")
    assert not early.running and early.wait() == 0
    late.signal(signal.SIGCONT)
    job.events.wait("rollback")


def test_a_script_may_suspend_a_job_and_then_become_the_node_that_resumes_it(job):
    job.start(["a"], GAUNTLET.command())
    job.events.wait("step")
    job.node("b", launcher=("sh", "-c", 'sleep 0.3; "$1" suspend "$3"; exec "$@"', "sh"))
    job.events.wait("rollback")


def test_a_joining_node_does_not_resume_a_job_that_had_suspended_itself_first(job):
    job.start(["a"], GAUNTLET.command())
    joiner = launch_paused(job, "joiner")
    job.events.wait("step")
    time.sleep(0.2)  # More than the clocks' slack.
    job.nodes["a"].signal(signal.SIGTERM)
    assert job.nodes["a"].wait() == 0
    assert "on request" not in job.command("suspend")
    joiner.signal(signal.SIGCONT)
    wait_until(lambda: not joiner.running or job.events.all("joined", node="joiner"), "its choice")
    assert not joiner.running and joiner.wait() == 0
    job.node("b")
    job.events.wait("rollback")


def test_leavers_do_not_wait_for_the_end_of_a_long_iteration(job):
    """A checkpoint would wait 10 s for a boundary at which the fields can be exported."""
    job.start("ab", program("slog"), release_within=9)
    nodes = job.nodes
    job.wait_status(lambda status: status["step"] > 50, "some supersteps")
    for node in nodes.values():
        node.signal(signal.SIGTERM)
    assert [node.wait() for node in nodes.values()] == [0, 0]
    for released in job.events.all("released"):
        assert released["t"] < released["deadline"]


def stop(job, by_user):
    job.events.wait("step")
    job.command("suspend") if by_user else job.nodes["a"].signal(signal.SIGTERM)
    assert job.nodes["a"].wait() == 0


def has_resumed(job, node):
    wait_until(lambda: not node.running or job.events.all("rollback"), "its choice")
    return node.running or node.wait() != 0


@pytest.mark.parametrize("by_user", [True, False])
def test_a_stopped_job_can_be_suspended_against_a_node_that_is_in_its_main(
    job, tmp_path, prelude, by_user
):
    gate = tmp_path / "gate"
    prelude(f"while [ -e {gate} ]; do touch {gate}.met; sleep 0.05; done")
    job.start(["a"], GAUNTLET.command(pace=0.1))
    stop(job, by_user)
    gate.touch()
    joiner = job.node("joiner")
    wait_until(gate.with_suffix(".met").exists, "its program to be started")
    job.command("suspend")
    gate.unlink()
    assert not has_resumed(job, joiner)
    assert has_resumed(job, job.node("b"))


def test_or_against_one_that_has_read_its_status_and_waits_for_the_ledger(job):
    ledger = job.start(["a"], GAUNTLET.command(pace=0.1), failure_timeout=30)
    stop(job, by_user=False)
    (status,) = job.path.glob("final-status/*")
    before = status.read_bytes()
    for pid in children_of(ledger.pid):
        os.kill(pid, signal.SIGSTOP)
    joiner = job.node("joiner")
    wait_until(lambda: list(job.path.glob("runners/*")), "it to pass the door")
    time.sleep(0.3)
    suspend = job.spawn("suspend")
    wait_until(lambda: status.read_bytes() != before, "the hold")
    for pid in children_of(ledger.pid):
        os.kill(pid, signal.SIGCONT)
    assert suspend.wait() == 0
    assert joiner.wait() == 0 and job.status()["state"] == "suspended"


@still_open("a-waiting-shell-counts-as-an-old-node.md")
def test_a_shell_that_waits_by_itself_may_become_the_node_that_resumes_a_job(job, tmp_path):
    os.mkfifo(cue := tmp_path / "cue")
    job.start(["a"], GAUNTLET.command(pace=0.1))
    node = job.node("b", launcher=("sh", "-c", f'read x < {cue}; exec "$@"', "sh"))
    time.sleep(0.2)  # More than the clocks' slack.
    stop(job, by_user=True)
    cue.write_text("go\n")
    if not has_resumed(job, node):
        pytest.fail("it left, as one that was launched before the suspension")


def test_cancel_needs_no_ledger_to_end_every_node(job):
    ledger = job.start(["a", "b", "c"], GAUNTLET.command(pace=0.1), failure_timeout=5)
    job.events.wait("step")
    signal_all([ledger.pid, *children_of(ledger.pid)], signal.SIGKILL)
    assert "cancel" in job.command("cancel")
    assert [node.wait() for node in job.nodes.values()] == [1, 1, 1]
    assert job.status()["state"] == "failed"


def test_cancel_tells_how_far_the_job_got_while_it_waited_for_the_ledger(job):
    ledger = job.start(["a", "b"], GAUNTLET.command(pace=0.1), failure_timeout=30)
    job.events.wait("step")
    for pid in children_of(ledger.pid):
        os.kill(pid, signal.SIGSTOP)
    said = job.command("cancel")
    for pid in children_of(ledger.pid):
        os.kill(pid, signal.SIGCONT)
    step = job.events.wait("failed")["step"]
    assert step >= max(each["step"] for each in job.events.all("step"))
    assert job.status()["step"] == step and f"step {step}" in said


FENCING_SIGNS = ("fenced off", "out of the job, but stays")


@pytest.mark.long
@pytest.mark.parametrize("sign", FENCING_SIGNS)
def test_a_fenced_node_that_waits_for_its_kernel_keeps_the_last_copy_through_sigterm(new_job, sign):
    command = program("dozer", "stops") if sign == "fenced off" else program("dozer")
    # A node that is slow to wake notices the call first. That job is judged in full too.
    assert any(keep_the_last_copy(new_job(), command) == [sign] for _ in range(4))


def keep_the_last_copy(job, command):
    """Gives the signs that the keeper had shown before its SIGTERM."""
    job.start(["a", "b", "c", "d", "e"], command, failure_timeout=20)
    saved = job.events.wait("saved")["step"]
    coordinator = job.status()["coordinator"]
    pair = next(holders for holders in job.layout()["holders"] if coordinator not in holders)
    keeper, partner = (job.nodes[name] for name in pair)
    keeper.signal(signal.SIGUSR1)
    wait_until(lambda: "dozing" in keeper.stderr, "its kernel to doze")
    time.sleep(3)  # A node that has noticed the call stays as it is, and offers its copies.
    keeper.signal(signal.SIGSTOP)
    partner.kill()
    job.events.wait("lost", node=pair[0])
    keeper.signal(signal.SIGCONT)
    wait_until(lambda: any(sign in keeper.stderr for sign in FENCING_SIGNS), "it to be fenced off")
    signs = [sign for sign in FENCING_SIGNS if sign in keeper.stderr]
    keeper.signal(signal.SIGTERM)
    time.sleep(6)  # The watchdog gives any other node five seconds.
    assert keeper.running, keeper.stderr
    keeper.signal(signal.SIGUSR1)
    rollback = job.events.wait("rollback")
    assert rollback["source"] == "memory" and rollback["step"] >= saved
    keeper.wait()
    return signs
