"""A draft counts only if it is whole, and once, whoever writes it and whatever its disk does."""

import os
import resource
import signal
import subprocess
import sys

import pytest
from harness import program, wait_until
from harness.workloads import ENDLESS
from test_door import files_in, home, suspend  # noqa: F401

LARGE = b"x" * 2**21
WAYS = "ofstream fputs write pwrite dup stdout aio thread child scratch select crowd".split()


def alone(*words, **options):
    return subprocess.run(program("swallower", *words), capture_output=True, text=True, **options)


def set_quota():
    """As a quota does, this fails a write though the disk has room."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(LARGE) // 2,) * 2)


def log_of(job):
    log = job.path / "files/log"
    return log.read_text().splitlines() if log.exists() else []


def wait_for_lines(job, more):
    wanted = len(log_of(job)) + more
    wait_until(lambda: len(log_of(job)) >= wanted or not job.runner.running, "the log to grow")
    assert job.runner.running, job.runner.stderr


def crash_a_worker(job, nodes=3):
    status, mark = job.wait_steady(nodes), job.events.mark()
    worker = next(node for node in status["nodes"] if node["name"] != status["coordinator"])
    os.kill(worker["pid"], signal.SIGKILL)
    job.events.wait("rollback", after=mark)


@pytest.mark.parametrize("way", WAYS)
def test_a_write_that_fails_in_silence_is_seen(way, home):  # noqa: F811
    run = alone(f"by-{way}", 1, preexec_fn=set_quota)
    assert run.returncode == 1 and "'large' may have been cut short" in run.stderr
    assert not (home / "files/large").exists()

    run = alone(f"by-{way}", 1)
    assert run.returncode == 0, run.stderr
    assert (home / "files/large").read_bytes() == LARGE


def test_every_draft_of_a_job_suits_select(job):
    job.run(2, program("swallower", "by-select", 40))
    job.digest()
    assert {event["bytes"] for event in job.events.all("replace")} == {len(LARGE)}


def test_a_disk_that_was_full_for_a_moment_is_the_nodes_fault(job, small_disk):
    folder, resize = small_disk
    resize("1m")
    job.create(2, program("swallower", "ballast", 25))
    job.ledger()
    job.node("cramped", scratch=folder)
    job.node("roomy")
    job.digest()
    assert job.events.all("fault", why=lambda why: "may have been cut short" in why)
    assert list(files_in(job.path / "files").values()) == [LARGE[: len(LARGE) // 100]] * 8


def test_a_draft_that_a_cleaner_has_taken_is_missed():
    assert alone("withdrawn", 1).returncode == 0
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(program("swallower", "cleaned", 1), text=True, **pipes) as run:
        os.remove(run.stdout.readline().strip())
        assert "/log has been removed" in run.communicate()[1]
    assert run.returncode == 1


def test_a_kernel_can_write_its_cells_with_no_buffer_between(job):
    job.run(2, program("swallower", "cells", 30), save_every=3)
    job.digest()
    assert list(files_in(job.path / "files").values()) == [bytes(8)] * 8


@pytest.mark.parametrize("helper", ["thread", "child"])
def test_what_a_helper_writes_beside_the_supersteps_comes_once(job, helper):
    job.run(4, program("swallower", f"late-{helper}", ENDLESS), save_every=7)
    wait_for_lines(job, 2)
    job.release(job.wait_steady(4)["coordinator"])
    wait_for_lines(job, 2)
    crash_a_worker(job)
    wait_for_lines(job, 2)
    suspend(job)
    whole = job.status()["checkpoint_step"] // 10
    # A thread may have closed the draft of the iteration that is under way. A child has not.
    ends = {whole, whole + 1} if helper == "thread" else {whole}
    assert log_of(job) in [[str(nth) for nth in range(end)] for end in ends]


def test_the_draft_of_a_thread_that_is_joined_is_as_the_loops_own(home):  # noqa: F811
    assert alone("joined", 2).returncode == 0
    assert (home / "files/log").read_text() == "helper\nloop\n" * 2


def test_a_rollback_leaves_no_fortran_unit_open(job, home):  # noqa: F811
    (home / "numbers").write_text("".join(f"{nth}\n" for nth in range(30)))
    job.run(3, program("unit_holder", home / "numbers", ENDLESS), tile="16,8", save_every=7)
    wait_for_lines(job, 20)
    crash_a_worker(job)
    wait_for_lines(job, 30)
    suspend(job)
    steps = range(job.status()["checkpoint_step"] // 10 * 10)
    assert log_of(job) == [f"{step % 10} {step + 1}" for step in steps]
    assert not job.events.all("fault")


@pytest.mark.parametrize("habit", ["one-name", "one-folder", "own-name"])
def test_kernels_that_give_their_scratch_one_name_are_kept_apart(job, habit):
    job.run(1, program("swallower", habit, 10), threads=4)
    assert f"digest {job.digest()}" in alone("plain", 10).stdout


def test_scratch_that_earlier_calls_have_filled_cannot_become_a_draft(job):
    runner = job.spawn("run", "--", *program("swallower", "gather", 20), nodes=1, threads=1)
    assert runner.wait() == 1 and "batch from one call to the next" in runner.stderr


@pytest.mark.parametrize(
    "habit, words", [("suffix", "wrote 'log.csv' beside"), ("again", "a new path each time")]
)
def test_a_mistake_is_refused_before_the_next_superstep(habit, words):
    run = alone(habit, 1)
    assert run.returncode == 1 and words in run.stderr
    assert "on at" not in run.stdout


def test_a_draft_that_is_open_at_the_last_superstep_is_named(job):
    words = 'while the file from append("log") was open'
    assert words in alone("stop", 1).stderr
    job.run(2, program("swallower", "stop", 1))
    job.digest()
    assert job.events.all("warning", why=lambda why: words in why)


def test_a_loop_may_ask_a_draft_for_its_length(job):
    job.run(1, program("swallower", "tell", 20))
    job.digest()
    assert log_of(job) == ["line"] * 20


def test_the_fence_stays_up_after_a_run_that_has_failed(home):  # noqa: F811
    (home / "results").write_text("a week's work")
    assert alone("suffix", 1).returncode == 1
    assert (home / "results").read_text() == "a week's work"


def test_an_inherited_descriptor_meets_the_fence(job, home):  # noqa: F811
    with_log = ("sh", "-c", f'exec "$@" 7>>{home}/own.log', "sh")
    command = (*with_log, *program("swallower", "inherited", 3))
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 1 and f"would write {home}/own.log," in run.stderr

    job.create(1, program("swallower", "inherited", 3))
    job.ledger()
    node = job.node("only", launcher=with_log)
    assert node.wait() == 1
    assert f"would write {home}/own.log," in job.status()["outcome"]
    assert (home / "own.log").read_text() == ""

    subprocess.run(command, env={**os.environ, "BELLOWS_UNCHECKED": "own.log"}, check=True)
    assert (home / "own.log").read_text() == "line\n" * 3


def test_alone_a_command_after_run_may_have_a_log(home):  # noqa: F811
    assert alone("spawn", 1).returncode == 0
    assert (home / "plot.log").read_text() == "plotted\n"


def test_alone_a_scripts_command_that_would_write_a_draft_is_refused(home):  # noqa: F811
    (home / "script.py").write_text(
        "import subprocess, bellows\n"
        "program = bellows.Program((8, 8))\n"
        "program.phase(updates=program.field('u'))(lambda tile: None)\n"
        "def iterate(loop):\n"
        "    with open(loop.append('log'), 'w') as log:\n"
        "        subprocess.run(['echo', 'line'], stdout=log)\n"
        "    return False\n"
        "program.run(iterate)\n"
    )
    run = subprocess.run((sys.executable, "script.py"), capture_output=True, text=True)
    assert run.returncode == 1 and "would start the command `echo`" in run.stderr
