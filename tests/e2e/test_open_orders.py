"""Jobs whose owners decide for themselves. Those of other tests never do, since the harness gives
them something `--unchecked`."""

import sys

import pytest
from harness import BIN, program
from harness.processes import wait_until
from harness.programs import ROOT
from harness.workloads import ENDLESS, Workload


@pytest.fixture(autouse=True)
def nothing_unchecked(job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    job.by_node = []


@pytest.mark.parametrize(("nodes", "threads"), [(1, 1), (3, 2)])
def test_an_iteration_stays_in_one_thread(job, reference, nodes, threads):
    command = program("thread_keeper", 2000)
    job.run(nodes, command, threads=threads)
    assert job.digest() == reference(command)
    assert not job.events.all("rollback")


def test_the_answer_outlasts_a_grow_a_release_and_a_crash(job, assert_exact):
    workload = Workload("thread_keeper {steps}")

    def run_on(nodes):
        """Beyond the supersteps that are replayed or follow a save, which are closed."""
        job.wait_steady(nodes)
        job.events.wait("step", step=job.status()["step"] + 300)

    job.start(["a", "b", "c"], workload.command(), tile=8)
    run_on(3)
    job.node("d", threads=2)
    run_on(4)
    job.release(job.status()["coordinator"])
    run_on(3)
    assert not job.events.all("rollback")
    job.events.wait("saved", after=job.events.mark())
    victim = next(node["name"] for node in job.status()["nodes"])
    job.nodes[victim].kill()
    job.events.wait("rollback")
    run_on(2)
    assert len(job.events.all("rollback")) == 1
    assert_exact(job, workload)


def solver(language, *arguments):
    if language == "python":
        return (sys.executable, str(ROOT / "tests/programs/solver.py"), *map(str, arguments))
    return program(f"solver-{language}", *arguments)


@pytest.mark.parametrize("language", ["c++", "c", "fortran", "python"])
def test_every_owner_runs_the_loop_and_abandons_no_body(job, language):
    """Each save is followed by closed orders, whose decisions only the coordinator makes."""
    if language == "c++":
        command = program("thread_keeper", ENDLESS, "telling")
    else:
        command = solver(language, ENDLESS, 7, "telling")
    job.start(["a", "b"], command, tile=8 if language == "c++" else 512, save_every=40)

    def bodies_ended():
        return min(node.stderr.count("body ends") for node in job.nodes.values())

    wait_until(lambda: bodies_ended() > 30, "some iterations on each node")
    assert len(job.events.all("coordinator")) == 1
    for log in [node.stderr for node in job.nodes.values()]:
        assert log.count("body begins") <= log.count("body ends") + 1


@pytest.mark.parametrize("language", ["c", "fortran", "python"])
def test_iterations_of_many_reductions_give_the_answer(job, reference, language):
    command = solver(language, 3000, 500)
    job.run(4, command, tile=256, save_every=170)
    assert job.digest() == reference(command, tile=256)
    assert not job.events.all("rollback")


@pytest.mark.parametrize("nodes", [1, 3])
def test_the_witness_sees_each_decision_of_a_stretch(job, nodes):
    """All owners draw the same numbers, so only the witness can tell."""
    job.run(nodes, program("thread_keeper", 6000, "drawing"), tile=8)
    assert job.runner.wait() == 1
    assert "it is impure" in job.events.wait("failed")["why"]
    assert all(saved["step"] < 3007 for saved in job.events.all("saved"))


def test_a_limit_on_files_that_the_job_keeps_to_costs_no_node(job):
    job.create(2, solver("c", 2000, 7), tile=128)
    job.ledger()
    for name in "ab":
        job.node(name, threads=4, launcher=("prlimit", "--fsize=2000000"))
    job.digest()
    assert not job.events.all("lost")
