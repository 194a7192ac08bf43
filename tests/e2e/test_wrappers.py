"""--wrap starts each node by a site's tool, which may mishandle signals and exit codes."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import GAUNTLET, Job, children_of, is_alive, program, wait_until

ENDLESS = GAUNTLET.command(pace=0.1)


def careless(job, shell="sh"):
    """A tool that passes on no signal and no exit code."""
    script = job.folder / "tool"
    script.write_text(f'#!/bin/{shell}\n"$@" | cat\necho tidied up after $BELLOWS_NODE_NAME\n')
    script.chmod(0o700)
    return str(script)


def family_of(pid):
    return [pid, *(one for child in children_of(pid) for one in family_of(child))]


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_wrapped_node_is_released_and_exits_with_zero_only_then(job, shell):
    job.create(4, ENDLESS)
    job.ledger()
    tool = careless(job, shell)  # A script cannot be started while it is written again.
    for name in "abcd":
        job.node(name, wrap=tool)
    job.events.wait("step")
    job.nodes["b"].signal(signal.SIGTERM)
    for pid in family_of(job.nodes["c"].pid):
        with contextlib.suppress(ProcessLookupError):  # The first signal may have been enough.
            os.kill(pid, signal.SIGTERM)  # As a scheduler does.
    for name in "b", "c":
        assert job.nodes[name].wait() == 0
        job.events.wait("released", node=name)
    assert "tidied up after b" in job.nodes["b"].stdout
    os.kill(job.pid_of("d"), signal.SIGKILL)
    assert job.nodes["d"].wait() == -signal.SIGKILL


def test_wrapped_nodes_end_with_run_and_the_job_resumes(job, reference):
    job.run(1, ENDLESS, wrap=careless(job))
    job.add(1, wrap=careless(job))
    pids = [node["pid"] for node in job.wait_steady(2)["nodes"]]
    job.runner.kill()
    wait_until(lambda: not any(map(is_alive, pids)), "the nodes to end with `run`")
    job.command("amend", "--", *GAUNTLET.command(5))
    job.run(2, wrap=careless(job))
    assert job.digest() == reference(GAUNTLET.command(5))


def test_a_wrapper_places_the_node(job):
    core = min(os.sched_getaffinity(0))
    job.run(1, ENDLESS, wrap=f"taskset -c {core}")
    (node,) = job.wait_steady(1)["nodes"]
    assert os.sched_getaffinity(node["pid"]) == {core}


def test_a_node_in_a_container_of_its_own_is_released(job):
    container = "unshare --pid --fork --mount-proc"
    if subprocess.run(f"{container} true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("needs root, for a namespace")
    job.start(["a"], ENDLESS)
    node = job.node("b", wrap=container)
    job.wait_steady(2)
    node.signal(signal.SIGTERM)
    assert node.wait() == 0 and job.events.wait("released", node="b")


@pytest.mark.parametrize(
    "wrap, complaint",
    [
        ("true", "without starting the node"),
        ("no-such-tool", "no-such-tool"),
        ('quiet() { "$@" </dev/null; }; quiet', "standard input"),
    ],
)
def test_a_wrapper_that_starts_no_node_is_reported(job, wrap, complaint):
    assert complaint in job.refused("run", "--", *program("heat", 16, 5), nodes=1, wrap=wrap)


def test_a_wrapper_that_hangs_is_ended_when_its_node_is_asked_back(job):
    job.create(1, ENDLESS)
    node = job.node("a", wrap="echo $$; sleep 600;")
    shell = int(wait_until(lambda: node.stdout, "the wrapper"))
    node.signal(signal.SIGTERM)
    assert node.wait() == 0
    wait_until(lambda: not is_alive(shell), "the wrapper to end")


def test_a_wrapper_can_end_its_monitor(job):
    wrap = 'watch() { sleep 600 & "$@"; kill $!; wait $!; echo monitor=$?; }; watch'
    job.command("run", "--", *program("heat", 16, 5), nodes=1, threads=1, wrap=wrap)
    assert f"monitor={128 + signal.SIGTERM}" in (job.path / "logs/n1.log").read_text()


def test_a_wrapper_that_closes_descriptors_changes_no_answer(tmp_path):
    (project := tmp_path / "project").mkdir()
    project.chmod(0o2770)  # Only here is the way to the job's copies a descriptor.
    switch, wrap = Path(tmp_path, "switch"), """bash -c 'exec "$@" 3<&- 47<&-' -"""
    with Job(tmp_path, project / "job") as job:
        job.create(1, program("recipe", 5, "brief", switch))
        switch.touch()
        assert f"{switch} has come or gone" in job.refused("run", nodes=1, wrap=wrap)
        switch.unlink()
        job.run(1, wrap=wrap)
        assert job.events.wait("finished")["step"] == 5
