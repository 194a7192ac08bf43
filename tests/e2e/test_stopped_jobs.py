"""What an operator's commands do to the outputs of a job that has stopped."""

import shutil

import pytest
from harness import HEAT, program

MINUTES = program("minutes", 16, "log")


def log_of(job):
    return (job.path / "files/log").read_text()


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
    assert "2" in log_of(job).split()
    return job


def test_the_loss_of_the_newest_events_can_be_accepted(stopped):
    for file in (stopped.path / "events").iterdir():
        file.unlink()
    assert "accept-losses" in stopped.refused("run", nodes=1)
    assert "lost its end" in stopped.command("accept-losses")
    assert '"events_lost"' in stopped.command("events")
    stopped.command("verify")
    step = int(log_of(stopped).split()[-1])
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
    assert "2" in log_of(stopped).split()


def test_amend_adds_nothing_to_the_log(stopped):
    before = log_of(stopped)
    stopped.command("amend", "--", *MINUTES)
    assert log_of(stopped) == before


def test_suspend_does_not_vouch_for_a_checkpoint_that_is_gone(job):
    job.run(1, HEAT.command(10**9))
    job.events.wait("step", step=2)
    job.command("suspend")
    job.runner.wait()
    (job.path / "checkpoints").rename(job.folder / "purged")
    assert "damaged or missing" in job.refused("suspend")
