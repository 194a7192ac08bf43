"""Saved copies that have spilled to a node's own disk."""

from harness import Workload, wait_until

LARGE = Workload("kestrel --grid 64,64,64 --steps {steps}")


def test_a_damaged_spill_file_fails_no_checkpoint_after_the_one_that_finds_it(job, tmp_path):
    # Kestrel's model seldom changes, so one save after another shares the same files.
    scratch = tmp_path / "scratch"
    job.run(2, LARGE.command(pace=0.4), memory="32M", scratch=scratch, save_every=1000)
    job.events.wait("saved")
    job.command("checkpoint")
    files = wait_until(lambda: list(scratch.glob("**/spill/*")), "saved copies to spill")
    for path in files:
        path.write_bytes(b"")

    assert job.attempt("checkpoint").returncode != 0
    job.command("checkpoint")
    assert not job.events.all("rollback")
