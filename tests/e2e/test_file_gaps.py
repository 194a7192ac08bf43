"""What the rule for files once missed, and what it stopped though it was correct."""

from pathlib import Path

import pytest
from harness import program
from test_files import alone, breach, finish, home  # noqa: F401


def test_a_loop_that_seeks_once_and_reads_on_is_stopped_or_right(job):
    # A replay is compared with the first run, so the records differ only beyond the halt.
    Path("series").write_bytes(bytes(25) + bytes(range(100)))
    command = program("archivist", "seek-once", "series")
    expected = alone(command)
    job.create(2, command, save_every=1)
    Path("halt").touch()
    if "from where it left off" in breach(job):
        return
    assert job.status()["checkpoint_step"] > 0
    Path("halt").unlink()
    if finish(job) != expected:
        pytest.fail("the resumed job read the series from its start")


def test_an_output_that_serves_as_a_switch_does_not_change_the_answer(job):
    command = program("archivist", "switch", "output")
    expected = alone(command)
    Path("output").unlink()
    job.create(2, command)
    if finish(job) != expected:
        pytest.fail("the nodes found the output that `create` had made")


@pytest.mark.parametrize("mode", ["w", "r+"])
def test_a_log_that_every_node_opens_keeps_all_lines(job, mode, monkeypatch):
    monkeypatch.setenv("BELLOWS_TILE", "16")
    log, command = Path("log"), program("archivist", mode, "log")
    log.write_text("heading\n")
    expected = alone(command)
    lines = set(log.read_text().split())
    assert len(lines) >= 160
    log.write_text("heading\n")
    job.create(2, command, tile=16)
    assert finish(job) == expected
    if lost := lines - set(log.read_text().split()):
        pytest.fail(f"{len(lost)} of {len(lines)} lines are lost")


def test_kernels_may_name_a_record_of_an_open_deck_with_a_static_libgfortran(job):
    Path("deck").write_text("3\n")
    command = program("logbook_static", 30, "kernel-record", "deck")
    job.create(2, command)
    run = job.attempt("run", nodes=2, threads=1)
    if run.returncode == 1 and f"reads and changes {Path('deck').absolute()}," in run.stderr:
        pytest.fail("a correct program was stopped")
    assert job.digest() == alone(command)


def test_so_they_may_with_a_shared_one(job):
    Path("deck").write_text("3\n")
    command = program("logbook", 30, "kernel-record", "deck")
    job.create(2, command)
    assert finish(job) == alone(command)
