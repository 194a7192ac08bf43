"""What an operator's commands do to the outputs of a job that has stopped."""

import shutil
from pathlib import Path

import pytest
from harness import HEAT, program, wait_until

MINUTES = program("minutes", 16, "log")
LOG = Path("log")


def run_a_while(job, command=(), beyond=0):
    job.run(1, command)
    job.events.wait("step", step=beyond + 4)
    job.command("suspend")
    job.runner.wait()


@pytest.fixture
def stopped(job, tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    run_a_while(job, MINUTES)
    assert "2" in LOG.read_text().split()
    return job


def test_the_loss_of_the_newest_events_can_be_accepted(stopped):
    for file in (stopped.path / "events").iterdir():
        file.unlink()
    assert "accept-losses" in stopped.refused("run", nodes=1)
    assert "lost its end" in stopped.command("accept-losses")
    assert '"events_lost"' in stopped.command("events")
    stopped.command("verify")
    step = int(LOG.read_text().split()[-1])
    stopped.run(1)
    stopped.wait_status(lambda status: status["step"] >= step + 4, "the job to go on")
    assert f'"event":"rollback","step":{step},' in stopped.command("events")


def test_a_stopped_job_that_is_cancelled_says_so_without_its_final_status(stopped):
    stopped.command("cancel")
    assert '"cause":"cancelled"' in stopped.command("events").splitlines()[-1]
    shutil.rmtree(stopped.path / "final-status")
    assert stopped.status()["state"] == "failed"
    assert "cancelled" in stopped.command("cancel")


def test_verify_names_a_movie_with_a_hole(stopped):
    with (stopped.path / "snapshots/movie.xdmf").open("r+b") as movie:
        movie.write(bytes(64))
    assert "movie.xdmf" in stopped.attempt("verify").stdout


def test_verify_names_an_emptied_movie(stopped):
    movie = stopped.path / "snapshots/movie.xdmf"
    assert movie.read_text()
    movie.write_text("")
    assert "movie.xdmf" in stopped.attempt("verify").stdout
    movie.unlink()
    assert "movie.xdmf" in stopped.refused("run", nodes=1)
    stopped.command("accept-losses")
    stopped.command("verify")


def test_amending_back_keeps_the_log(stopped):
    stopped.command("amend", "--", *program("minutes", 16, "other"))
    stopped.command("amend", "--", *MINUTES)
    assert "2" in LOG.read_text().split()


def test_amend_adds_nothing_to_the_log(stopped):
    before = LOG.read_text()
    stopped.command("amend", "--", *MINUTES)
    assert LOG.read_text() == before


@pytest.mark.parametrize("other", [("minutes", 24), ("diary", "heading")], ids=["c", "fortran"])
def test_a_refused_amend_empties_no_file(stopped, other):
    Path("other").write_text("results")
    stopped.refused("amend", "--", *program(*other, "other"))
    assert Path("other").read_text() == "results"


def test_a_lost_note_of_mains_files_costs_no_output(stopped):
    next(stopped.path.glob("program/*/main-files")).unlink()
    step = stopped.status()["step"]
    runner = stopped.spawn("run", nodes=1, threads=1)
    wait_until(lambda: not runner.running or stopped.status()["step"] > step, "a verdict")
    assert "2" in LOG.read_text().split()


def test_a_copy_leaves_the_originals_outputs_alone(stopped, new_job, monkeypatch):
    copy, log, step = new_job(), LOG.absolute(), stopped.status()["step"]
    before = log.read_text()
    shutil.copytree(stopped.path, copy.path, ignore=shutil.ignore_patterns("ledger"))
    monkeypatch.chdir(shutil.copytree(log.parent, copy.folder / "home"))
    assert "would write over" in copy.refused("run", nodes=1, threads=1)
    assert "would write over" in copy.refused("node")
    copy.command("amend", "--", *MINUTES)
    run_a_while(copy, beyond=step)
    assert log.read_text() == before
    assert LOG.read_text().startswith(before) and str(step + 3) in LOG.read_text().split()


@pytest.mark.parametrize("late", ["adds", "removes"])
def test_so_does_one_made_before_the_first_write(job, new_job, tmp_path, monkeypatch, late):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    job.create(1, (*MINUTES, late))
    copy, log = new_job(), LOG.absolute()
    shutil.copytree(job.path, copy.path)
    log.write_text("the original's\n")
    assert "would write over" in copy.refused("run", nodes=2, threads=1)
    assert "would write over" in copy.refused("run", nodes=1, threads=1)
    monkeypatch.chdir(shutil.copytree(log.parent, copy.folder / "home"))
    copy.command("amend", "--", *MINUTES, late)
    copy.command("run", nodes=1, threads=1)
    assert log.read_text() == "the original's\n"
    assert not LOG.exists() if late == "removes" else LOG.read_text() == "the original's\nsigned\n"


def test_suspend_does_not_vouch_for_a_checkpoint_that_is_gone(job):
    job.run(1, HEAT.command(10**9))
    job.events.wait("step", step=2)
    job.command("suspend")
    job.runner.wait()
    (job.path / "checkpoints").rename(job.folder / "purged")
    assert "damaged or missing" in job.refused("suspend")
