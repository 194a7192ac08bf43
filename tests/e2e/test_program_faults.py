"""Code that crashes, throws or hangs: on one sick node, or on every node that runs it."""

import re
import signal

import pytest
from harness import program, wait_until

NAMES = "abcd"


def start(job, place, how, sick=NAMES, **options):
    """Starts four nodes, of which `a` coordinates. Those in `sick` misbehave in superstep 60."""
    command = program("fickle", "--in", place)
    job.create(len(NAMES), command, tile="32,32", save_every=5, **options)
    job.ledger()
    for name in NAMES:
        job.node(name, env={"FICKLE": how} if name in sick else None)
        job.events.wait("joined", node=name)
    return command


def named(job, kind):
    return [event["node"] for event in job.events.all(kind)]


@pytest.mark.parametrize(
    "how, sick",
    [("segfault", "b"), ("exit", "a"), ("bad_alloc", "c"), ("thread", "d")],
)
def test_a_node_on_which_a_kernel_fails_is_retired(job, reference, how, sick):
    command = start(job, "all", how, sick)
    assert job.digest() == reference(command, tile="32,32")
    assert named(job, "sick") == named(job, "lost") == [sick]
    assert [job.nodes[name].wait() == 0 for name in NAMES] == [name != sick for name in NAMES]
    assert "superstep 60" in job.events.all("sick")[0]["why"]


@pytest.mark.parametrize("sick", ["a", "c"])
def test_a_node_on_which_a_kernel_hangs_is_retired(job, reference, sick):
    command = start(job, "all", "hang", sick, kernel_timeout=5, failure_timeout=4)
    job.events.wait("warning", why=lambda why: "has not returned" in why and f"on {sick};" in why)
    assert job.digest() == reference(command, tile="32,32")
    assert named(job, "sick") == [sick]
    assert job.nodes[sick].wait() != 0


def test_a_node_that_is_lost_while_its_kernel_hangs_is_named_and_exits(job):
    job.create(
        3,
        program("fickle", "--in", "all", "--steps", 10**9),
        tile="32,32",
        kernel_timeout=8,
        failure_timeout=3,
    )
    job.ledger()
    for name in "abc":
        job.node(name, env={"FICKLE": "hang"} if name == "c" else None)
        job.events.wait("joined", node=name)
    job.events.wait("warning", why=lambda why: "has not returned" in why)
    job.nodes["c"].signal(signal.SIGSTOP)
    job.events.wait("lost", node="c")
    job.nodes["c"].signal(signal.SIGCONT)
    assert job.nodes["c"].wait() != 0
    assert named(job, "sick") == ["c"]


@pytest.mark.parametrize(
    "place, how, cause",
    [
        ("tile", "segfault", "SIGSEGV"),
        ("tile", "overflow", "SIGSEGV"),
        ("all", "abort", "SIGABRT"),
        ("all", "exit", "exit(0)"),
        ("tile", "_exit", "exit(3)"),
        ("tile", "quick_exit", "exit(4)"),
        ("between", "segfault", "SIGSEGV"),
    ],
)
def test_a_fault_of_the_program_stops_the_job_and_keeps_its_work(job, reference, place, how, cause):
    command = start(job, place, how)
    why = job.events.wait("failed")["why"]
    assert cause in why and "superstep 60" in why
    assert ("the loop" in why) if place == "between" else re.search(r"'spread'.* tile \d+", why)
    function = "recurse_without_end" if how == "overflow" else "misbehave"
    assert function in job.events.all("fault")[-1]["backtrace"]
    assert len(named(job, "lost")) <= 1 and not named(job, "sick")
    assert all(node.wait() != 0 for node in job.nodes.values())
    saved = job.events.all("saved")[-1]["step"]
    assert job.events.all("checkpoint")[-1]["step"] >= saved > 0

    job.run(3)
    assert job.runner.wait() == 0, job.runner.stderr
    assert job.events.all("rollback")[-1]["source"] == "checkpoint"
    assert job.events.all("finished")[0]["digest"] == reference(command, tile="32,32")


def test_a_crash_that_takes_its_process_along_is_told_from_its_last_words(job):
    start(job, "tile", "thread")
    assert "SIGSEGV" in job.events.wait("failed")["why"]
    assert len(named(job, "lost")) == 2
    assert all(node.wait() != 0 for node in job.nodes.values())
    job.run(3)
    assert job.runner.wait() == 0, job.runner.stderr
    assert len(named(job, "fault")) == 2, "the resumed job heard the old words again"


@pytest.mark.parametrize("how, cause", [("thread", "SIGSEGV"), ("thread_exit", "exit(0)")])
def test_a_kernels_own_thread_costs_two_nodes_though_decisions_run_ahead(job, how, cause):
    job.create(6, program("fickle", "--pace", 0), tile="32,32")
    job.ledger()
    for name in "abcdef":
        job.node(name, env={"FICKLE": how})
    why = job.events.wait("failed")["why"]
    assert cause in why and "superstep 60" in why
    assert all(node.wait() != 0 for node in job.nodes.values())


@pytest.mark.parametrize("nodes, pace", [(5, 0.08), (12, 0.08), (12, 0)])
def test_a_kernel_that_gets_its_process_killed_costs_no_work(job, reference, nodes, pace):
    """As by the out-of-memory killer, so with no last words."""
    command = program("fickle", "--pace", pace)
    job.create(nodes, command, tile="32,32", save_every=5)
    job.ledger()
    for name in range(nodes):
        job.node(f"n{name}", env={"FICKLE": "killed"})
    job.events.wait("warning", why=lambda why: "set back 3 times" in why)
    wait_until(lambda: not any(node.running for node in job.nodes.values()), "the nodes to exit")
    if nodes > 8:
        assert "set back 8 times" in job.events.wait("failed")["why"]
        # A coordinator that dies may take the news of where the job was with it.
        assert 8 <= len(named(job, "lost")) <= 9
    first_loss = job.events.all("lost")[0]["t"]
    saved = [event["step"] for event in job.events.all("saved") if event["t"] < first_loss]
    job.run(3)
    assert job.runner.wait() == 0, job.runner.stderr
    assert job.events.all("rollback")[-1]["step"] >= max(saved, default=0)
    assert job.events.all("finished")[0]["digest"] == reference(command, tile="32,32")


def test_a_decision_that_outlasts_a_rollback_is_thrown_away(job, reference, tmp_path):
    command = program("dawdler")
    job.create(len(NAMES), command, save_every=1000, unchecked=tmp_path / "*")
    job.ledger()
    for name in NAMES:
        job.node(name, env={"DAWDLER": str(tmp_path)})
        job.events.wait("joined", node=name)
    job.events.wait("saved")
    (tmp_path / "may_begin").touch()
    wait_until((tmp_path / "deciding").exists, "the slow decision")
    job.nodes["c"].signal(signal.SIGKILL)
    job.events.wait("rollback")
    (tmp_path / "may_decide").touch()
    assert job.digest() == reference(command)
    assert not named(job, "fault") and named(job, "lost") == ["c"]


def test_a_slow_decision_blames_nobody(job, reference):
    command = start(job, "between", "long", failure_timeout=4)
    assert job.digest() == reference(command, tile="32,32")
    assert not named(job, "lost") and not job.events.all("rollback")


def test_a_decision_that_is_often_overdue_soon_costs_no_more_rollbacks(job, reference):
    command = start(job, "often", "longish", kernel_timeout=3, failure_timeout=4)
    assert job.digest() == reference(command, tile="32,32")
    assert len(named(job, "set_aside")) == 1
    assert not named(job, "sick") and not named(job, "lost")


def test_a_kernel_that_is_long_on_a_second_node_too_costs_no_node(job, reference):
    command = start(job, "tile", "long", kernel_timeout=5, failure_timeout=4)
    assert job.digest() == reference(command, tile="32,32")
    assert len(named(job, "set_aside")) == 1
    assert not named(job, "sick") and not named(job, "lost")
    wait_until(lambda: not any(node.running for node in job.nodes.values()), "the nodes to exit")
    assert [node.wait() for node in job.nodes.values()] == [0] * len(NAMES)


def start_endless(job, odd="", **options):
    job.create(3, program("fickle", "--steps", 10**6), tile="16,16", save_every=5, **options)
    job.ledger()
    for name in "abc":
        job.node(name, env={"FICKLE": "odd"} if name in odd else None)
    job.events.wait("step" if odd else "saved")


def test_a_newcomer_that_computes_wrongly_is_retired(job):
    start_endless(job)
    odd = job.node("odd", env={"FICKLE": "odd"})
    assert job.events.wait("sick")["node"] == "odd"
    assert odd.wait() != 0 and "differ" in odd.stderr
    assert not job.events.all("rollback")


def test_wrong_newcomers_one_after_another_are_no_impure_kernel(job):
    start_endless(job)
    job.node("odd", env={"FICKLE": "odd"})
    job.events.wait("sick", node="odd")
    mark = job.events.mark()
    job.node("odder", env={"FICKLE": "odd"})
    job.events.wait("joined", node="odder")
    job.release("b")
    assert job.events.wait("sick", after=mark)["node"] == "odder"
    assert job.status()["state"] == "running"


def test_a_slow_receivers_opinion_of_a_wrong_node_is_heard(job):
    job.create(3, program("fickle", "--steps", 10**6), tile="16,16", save_every=5)
    job.ledger()
    for name, how in {"a": "", "b": "odd", "c": "sluggish"}.items():
        job.node(name, env={"FICKLE": how})
    job.events.wait("step")
    job.attempt("release", "--names", "b")  # On a busy machine, an audit may have been quicker.
    assert "node b computes differently" in job.events.wait("failed")["why"]


class WrongAnswer(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="nothing computes that superstep twice")
def test_a_fault_that_passes_before_anything_is_compared_gives_no_wrong_answer(job, reference):
    command = program("fickle", "--steps", 20)
    job.create(2, command, tile="16,16", no_balancing=True)
    job.ledger()
    for name in "ab":  # Whichever owns the first tile errs.
        job.node(name, env={"FICKLE": "odd_once"})
    if job.digest() != reference(command, tile="16,16"):
        raise WrongAnswer


def test_a_working_node_that_computes_wrongly_stops_the_job_though_no_tile_moves(job):
    start_endless(job, odd="b", no_balancing=True)
    assert "node b computes differently" in job.events.wait("failed")["why"]
    assert all(node.wait() != 0 for node in job.nodes.values())
    assert not job.events.all("resize_begin")

    # Its checkpoints may hold that node's results, so only the user's word can reopen it.
    refused = job.spawn("run", nodes=2)
    assert refused.wait() != 0 and "bellows amend" in refused.stderr
    assert job.node("late").wait() != 0
    assert not job.events.all("rollback")
    job.command("amend", "--", *program("fickle", "--steps", 10))
    job.run(2)
    assert job.runner.wait() == 0, job.runner.stderr


def test_the_layout_of_a_failed_job_shows_no_save_that_nobody_holds(job):
    start(job, "tile", "segfault")
    job.events.wait("failed")
    layout = job.layout()
    assert all(layout["holders"]) or layout["saved_step"] == 0
