"""One node's memory or scratch disk fails in a save, or the survivors of a loss have no room."""

import re

import pytest
from harness import Workload, bring_to_an_end, program, put_end_near, wait_until

FRAIL = Workload("frail --size 384 --steps {steps}")
TILE = "64,64"


@pytest.fixture
def switches(job, tmp_path):
    """Starts four nodes, and gives the switches that make one of them fail. That one spills."""
    folder = tmp_path / "switches"
    folder.mkdir()
    job.create(
        4,
        FRAIL.command(pace=0.2),
        tile=TILE,
        checkpoint_every=0,
        save_every=5,
        unchecked=folder / "*",
    )
    job.ledger()
    for name in "abc":
        job.node(name)
    job.node("frail", memory="2M", scratch=tmp_path, env={"FRAIL_SWITCHES": str(folder)})
    job.events.wait("saved")
    return folder


def assert_saves_go_on_exactly(job, reference):
    step = job.status()["step"]
    job.events.wait("saved", step=lambda saved: saved > step)
    job.command("checkpoint")
    command = bring_to_an_end(job, FRAIL)
    assert job.digest() == reference(command, tile=TILE)


def test_a_flipped_bit_is_named_and_the_save_made_afresh(job, switches, reference):
    def is_named():
        return job.events.all("warning", why=lambda why: "frail" in why and "damaged" in why)

    # It may also strike a copy that this node keeps for another, which the next save replaces.
    while not is_named():
        (switches / "flip").touch()
        step = job.status()["step"]
        job.events.wait("saved", step=lambda saved, step=step: saved > step + 5)
        assert not (switches / "flip").exists()
        assert step < 2000
    assert not job.events.all("sick") and not job.events.all("rollback")
    assert_saves_go_on_exactly(job, reference)


def test_a_flipped_bit_in_a_nodes_own_specimen_puts_no_job_in_doubt(job, switches, reference):
    (switches / "flip-specimen").touch()

    def has_struck():
        job.command("checkpoint")  # For which a node computes its specimen again, if it has one.
        return not (switches / "flip-specimen").exists()

    wait_until(has_struck, "the node to use its specimen")
    assert_saves_go_on_exactly(job, reference)
    assert not job.events.all("sick") and not job.events.all("failed")


@pytest.mark.parametrize(
    "switch, evidence", [("disk-full", "No space"), ("disk-hangs", "has not answered")]
)
def test_a_node_whose_scratch_fails_is_drained_and_holds_up_no_leaver(
    job, switches, reference, switch, evidence
):
    (switches / switch).touch()
    job.events.wait("warning", why=lambda why: "frail" in why and evidence in why)
    job.release("c")
    assert evidence in job.events.wait("sick", node="frail")["why"]
    assert job.nodes["frail"].wait() != 0
    assert len(job.events.all("sick")) == 1
    assert not job.events.all("rollback") and not job.events.all("exposed")
    assert_saves_go_on_exactly(job, reference)


def test_a_node_that_has_no_memory_for_copies_is_retired(job, switches, reference):
    (switches / "no-memory").touch()
    assert "bad_alloc" in job.events.wait("sick", node="frail")["why"]
    assert job.nodes["frail"].wait() != 0
    assert len(job.events.all("sick")) == 1
    assert_saves_go_on_exactly(job, reference)


def test_a_flip_in_the_copy_of_a_field_that_never_changes_is_never_saved(job, tmp_path, reference):
    rocky = Workload(FRAIL.line + " --rock")
    # The first to hash a field, in the first save, is always its owner.
    (tmp_path / "flip-rock").touch()
    job.create(3, rocky.command(pace=0.2), tile=TILE, checkpoint_every=0, unchecked=tmp_path / "*")
    job.ledger()
    for name in "abc":
        job.node(name, env={"FRAIL_SWITCHES": str(tmp_path)})
    warned = job.events.wait("warning", why=lambda why: "damaged" in why)
    assert not (tmp_path / "flip-rock").exists()
    job.events.wait("saved")
    assert not job.events.all("sick") and not job.events.all("rollback")
    # Every later save shares that field with the first. A loss brings the copies to life.
    job.nodes[re.search(r"node (\w+):", warned["why"])[1]].kill()
    assert job.events.wait("rollback")["source"] == "memory"
    command = bring_to_an_end(job, rocky)
    assert job.digest() == reference(command, tile=TILE)


def test_survivors_that_cannot_hold_the_save_write_it_out_and_suspend(job, tmp_path, reference):
    job.create(4, FRAIL.command(pace=0.2), tile=TILE, checkpoint_every=0)
    job.ledger()
    for name, rack in zip("abcd", "xyxy"):
        job.node(name, rack=rack, host_id=name, memory="1100K", scratch=tmp_path)
    saved = job.events.wait("saved", step=lambda step: step > 1)
    for name in "ac":
        job.nodes[name].kill()
    suspended = job.events.wait("suspended")
    assert "memory" in suspended["why"] and suspended["step"] >= saved["step"]
    assert not job.events.all("rollback")
    for name in "bd":
        job.nodes[name].wait()

    job.run(2)
    assert job.events.wait("rollback")["step"] == suspended["step"]
    command = put_end_near(job, FRAIL)
    job.run(2)
    assert job.digest() == reference(command, tile=TILE)


def hoard(job, tmp_path, *sizes):
    """128 MiB fit on three of these nodes, and not on one."""
    job.create(4, program("hoarder", *sizes), checkpoint_every=0)
    job.ledger()
    for name in "abcd":
        job.node(name, memory="150M", scratch=tmp_path)
    job.events.wait("saved", step=lambda step: step > 1)


def test_a_resume_counts_what_is_in_lists(job, tmp_path):
    hoard(job, tmp_path, 32, 4096)
    job.command("suspend")
    for node in job.nodes.values():
        node.wait()
    runner = job.run(1, memory="150M", scratch=tmp_path)
    wait_until(lambda: not runner.running or job.events.all("rollback"), "an outcome")
    assert "does not fit" in runner.stderr
    job.run(4, memory="150M", scratch=tmp_path)
    job.events.wait("rollback", source="checkpoint")


@pytest.mark.parametrize("then", ["resume", "losses"])
def test_lists_that_have_been_emptied_since_the_last_resize_count_no_more(job, tmp_path, then):
    hoard(job, tmp_path, 32, 4096, 1)
    job.release(any=1)
    job.events.wait("step", step=510)
    if then == "resume":
        job.command("suspend")
        runner = job.run(1, memory="150M", scratch=tmp_path)
        wait_until(lambda: not runner.running or job.events.all("rollback"), "an outcome")
        assert runner.running, runner.stderr
        return
    for losses in (1, 2):
        reached = job.wait_steady(4 - losses)["step"]
        job.events.wait("saved", step=lambda step: step > reached)
        job.nodes[job.status()["coordinator"]].kill()
        wait_until(
            lambda: len(job.events.all("rollback")) == losses or job.events.all("suspended"),
            "an outcome",
        )
        assert not job.events.all("suspended")


def test_nor_do_those_that_were_emptied_just_before_the_checkpoint(new_job, tmp_path):
    for _ in range(10):  # The lists may happen to be measured in that instant.
        job = new_job()
        assert job.run(1, program("hoarder", "--brief", 32, 4096, 1)).wait() == 0
        job.command("amend", "--unchecked", "checkpoint", "--", *program("hoarder", 32, 4096, 1))
        runner = job.run(1, memory="150M", scratch=tmp_path)
        wait_until(lambda: not runner.running or job.events.all("rollback"), "an outcome")
        if not runner.running:
            assert "does not fit" in runner.stderr
            pytest.fail("a checkpoint with next to nothing in its lists does not fit")
        job.command("cancel")


def test_a_drain_counts_what_is_in_lists(job, tmp_path):
    hoard(job, tmp_path, 32, 4096)
    job.command("release", any=1)
    assert job.events.wait("resize_begin", to=3)["bytes"] >= 16 << 20
    job.events.wait("released")
    assert not job.events.all("rollback")


@pytest.mark.parametrize(
    "sizes, fits",
    [((32, 4096), False), ((2048, 63), False), ((32, 0, 4096), False), ((32, 4096, 1), True)],
    ids=["large", "many", "grown", "emptied"],
)
def test_a_job_suspends_only_if_its_lists_do_not_fit_on_what_remains(job, tmp_path, sizes, fits):
    hoard(job, tmp_path, *sizes)
    if len(sizes) > 2:
        job.events.wait("step", step=700)
    job.command("release", any=3)

    def drained():
        """Balancing may commit a resize too."""
        drains = [event["resize"] for event in job.events.all("resize_begin", to=1)]
        return job.events.all("resize_commit", resize=lambda resize: resize in drains)

    outcome = wait_until(lambda: job.events.all("suspended") or drained(), "an outcome")
    assert outcome[0]["event"] == ("resize_commit" if fits else "suspended")
    assert not job.events.all("rollback")
