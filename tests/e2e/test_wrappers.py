"""A script that starts the program as its child, and goes on afterwards, is as good as any."""

import contextlib
import os
import signal

import pytest
from harness import GAUNTLET, Job, children_of, is_alive, program, wait_until


def wrapped(job, shell, command):
    script = job.folder / "start.sh"
    script.write_text(f'#!/bin/{shell}\n"$@" | cat\necho tidied up\n')
    script.chmod(0o700)
    return (str(script), *command)


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_wrapped_node_is_released_and_exits_with_zero_only_then(job, shell):
    job.start(["a", "b", "c", "d"], wrapped(job, shell, GAUNTLET.command(pace=0.1)))
    job.events.wait("step")
    job.nodes["b"].signal(signal.SIGTERM)
    for pid in job.nodes["c"].pid, *children_of(job.nodes["c"].pid), job.pid_of("c"):
        with contextlib.suppress(ProcessLookupError):  # The first signal may have been enough.
            os.kill(pid, signal.SIGTERM)  # As a scheduler does.
    for name in "b", "c":
        assert job.nodes[name].wait() == 0 and "tidied up" in job.nodes[name].stdout
        job.events.wait("released", node=name)
    os.kill(job.pid_of("d"), signal.SIGKILL)
    assert job.nodes["d"].wait() != 0


def test_wrapped_nodes_end_with_run_and_the_job_resumes(job, reference):
    job.run(1, wrapped(job, "sh", GAUNTLET.command(pace=0.1)))
    job.add(1)
    pids = [node["pid"] for node in job.wait_steady(2)["nodes"]]
    job.runner.kill()
    wait_until(lambda: not any(map(is_alive, pids)), "the nodes to end with `run`")
    job.command("amend", "--", *wrapped(job, "sh", GAUNTLET.command(5)))
    job.run(2)
    assert job.digest() == reference(GAUNTLET.command(5))


def test_a_wrapper_that_closes_the_way_to_the_jobs_copies_changes_no_answer(tmp_path):
    (project := tmp_path / "project").mkdir()
    project.chmod(0o2770)  # Only here is the way a descriptor.
    script, switch = tmp_path / "start.sh", tmp_path / "switch"
    script.write_text('#!/bin/bash\nexec "$@" 47<&-\n')
    script.chmod(0o700)
    with Job(tmp_path, project / "job") as job:
        job.create(1, (str(script), *program("recipe", 5, "brief", switch)))
        switch.touch()
        assert f"{switch} has come or gone" in job.refused("run", nodes=1)
        switch.unlink()
        job.run(1)
        assert job.events.wait("finished")["step"] == 5
