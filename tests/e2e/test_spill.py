"""Saved copies that have spilled to a node's own disk."""

import pytest
from harness import Workload

KESTREL = Workload("kestrel --grid 64,64,64 --steps {steps}")


def test_damaged_spill_files_do_not_fail_every_later_checkpoint(job, tmp_path):
    scratch = tmp_path / "scratch"
    job.run(2, KESTREL.command(pace=0.1), memory="32M", scratch=scratch, save_every=30)
    # By now the model stands still, so one save after another shares the same files.
    job.events.wait("saved", step=lambda step: step > 30)
    files = list(scratch.glob("**/spill/*"))
    assert files
    for path in files:
        path.write_bytes(b"")

    failures = [job.attempt("checkpoint").returncode != 0 for _ in range(4)]
    assert job.events.all("warning", why=lambda why: "damaged" in why)
    assert not failures[-1]
    assert not job.events.all("rollback")


@pytest.mark.parametrize("save_every", [30, 100_000])
def test_a_damaged_copy_that_nothing_reads_is_replaced_before_it_is_needed(
    job, tmp_path, save_every
):
    job.create(2, KESTREL.command(pace=0.1), save_every=save_every, checkpoint_every=0)
    job.ledger()
    for name in "ab":
        (tmp_path / name).mkdir()
        job.node(name, memory="32M", scratch=tmp_path / name)
    job.events.wait("saved", step=lambda step: step > 30 or save_every > 30)
    files = list((tmp_path / "a").glob("**/spill/*"))
    assert files
    for path in files:
        path.write_bytes(b"")

    warning = job.events.wait("warning", why=lambda why: "node a" in why and "damaged" in why)
    # A save that was under way may share the damage, so it is the next that counts.
    now = job.status()["step"] + 1 if save_every == 30 else 0
    mended = job.events.wait("saved", t=lambda t: t > warning["t"], step=lambda step: step > now)
    job.nodes["b"].kill()
    rollback = job.events.wait("rollback")
    assert rollback["source"] == "memory" and rollback["step"] >= mended["step"]
