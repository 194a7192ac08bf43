"""A backup has only the link to a series, which a later program goes on writing."""

import shutil

import pytest
from harness import program
from harness.known import still_open


def link_series(job):
    job.create(1, program("album", 2, 2, 0))
    series = job.folder / "disk"
    series.mkdir()
    (job.path / "snapshots").mkdir(exist_ok=True)
    (job.path / "snapshots/slice").symlink_to(series)
    return series


def abandon_an_amendment(job):
    job.command("amend", "--", *program("album", 6, 2, 0))
    backup = shutil.copytree(job.path, job.folder / "backup", symlinks=True)
    job.command("amend", "--", *program("album", 6, 1, 0))
    assert job.run(1).wait() == 0
    shutil.rmtree(job.path)
    backup.rename(job.path)
    (job.path / "links-are-its-own").touch()
    assert job.run(1).wait() == 0


def steps_in(series, pattern="*.h5"):
    return sorted(int(file.stem) for file in series.glob(pattern))


def test_a_restore_sets_aside_only_what_is_later_than_the_backup(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    abandon_an_amendment(job)
    assert steps_in(series) == [6, 12, 18]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 3
    assert steps_in(job.path, "snapshots/before-restore.*/slice/*.h5") == [9, 12, 15, 18]
    job.command("verify")


@still_open("a-restore-keeps-a-later-programs-snapshots.md")
def test_so_it_does_in_a_series_that_the_backup_had_not_begun(job):
    series = link_series(job)
    abandon_an_amendment(job)
    if 9 in steps_in(series):
        pytest.fail("the series has snapshots of both programs")
