"""No exception passes through a function that was given to the C interface."""

import os
import signal
import subprocess

import pytest
from harness import program
from harness.known import still_open

FORMS = pytest.mark.parametrize("form", ["jumps", "returns"])


def solo(command):
    return subprocess.check_output(command, text=True).split()[-1]


@pytest.mark.sanitize
@FORMS
def test_a_rollback_and_a_release_cost_the_node_that_runs_the_loop_nothing(job, form):
    job.start(["a", "b", "c"], program("foreigner", 10**9, form), save_every=50)
    job.events.wait("saved")
    coordinator = job.wait_steady(3)["coordinator"]
    victim = min({"a", "b", "c"} - {coordinator})
    os.kill(job.pid_of(victim), signal.SIGKILL)
    step = job.events.wait("rollback")["step"]
    job.wait_status(lambda status: status["saved_step"] > step + 50, "the next saves")
    job.release(coordinator)
    assert job.nodes[coordinator].wait() == 0
    job.command("suspend")
    assert [event["node"] for event in job.events.all("lost")] == [victim]

    command = program("foreigner", job.status()["step"] + 2, form)
    job.command("amend", "--", *command)
    assert job.node("d").wait() == 0
    assert job.status()["outcome"] == solo(command)


@pytest.mark.sanitize
@FORMS
@pytest.mark.parametrize(
    "mistake, message",
    [
        ("kernel-fails", "the kernel has had enough"),
        ("kernel-errs", "it took 'u' for a field of f32"),
        ("loop-fails", "the loop failed after superstep 5: the loop has had enough"),
        ("loop-errs", "it took a reduction of integers for one of reals"),
    ],
)
def test_a_mistake_gives_its_message(form, mistake, message):
    ended = subprocess.run(program("foreigner", 9, form, mistake), capture_output=True, text=True)
    assert ended.returncode == 1 and message in ended.stderr


@still_open("three-calls-give-live-values-after-a-failure.md")
def test_every_call_gives_zeros_after_a_failure():
    command = program("foreigner", 9, "returns", "loop-errs")
    said = subprocess.run(command, capture_output=True, text=True).stderr
    if "it then got live values" in said:
        pytest.fail("the globals, the step or the iteration were still given")
    assert "it then got zeros" in said
