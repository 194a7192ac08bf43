"""Saved copies that have spilled to a node's own disk."""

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
