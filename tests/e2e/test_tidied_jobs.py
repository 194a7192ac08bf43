"""Jobs in whose folder the user has linked, moved or removed something."""

import shutil

import pytest
from harness import program


def album(steps, every):
    return program("album", steps, every, 0)


def finish_without_checkpoints(job):
    assert job.run(1, album(4, 1)).wait() == 0
    shutil.rmtree(job.path / "checkpoints")
    return job.path / "snapshots/slice"


def contents(folder):
    return {file.name: file.read_bytes() for file in folder.glob("*.h5")}


@pytest.mark.parametrize("how", ["links", "folder", "hard-links", "annotated"])
def test_setting_aside_destroys_nothing(job, how):
    series = finish_without_checkpoints(job)
    job.command("amend", "--", *album(4, 5), unchecked="checkpoint")
    aside = job.path / "snapshots/before-amendment.1/slice"
    for file in aside.glob("*.h5"):
        if how == "links":
            (series / file.name).symlink_to(file)
        elif how == "hard-links":
            (series / file.name).hardlink_to(file)
        elif how == "annotated":
            shutil.copy(file, series)
            file.write_bytes(file.read_bytes() + b"a note")
    if how == "folder":
        shutil.rmtree(series)
        series.symlink_to("before-amendment.1/slice")
    before = contents(aside)
    assert job.run(1).wait() == 0
    assert before and contents(aside) == before
    assert contents(series) == (before if how in ("links", "folder") else {})
    job.command("verify")


def test_amend_takes_a_second_name_for_the_jobs_own_series(job):
    assert job.run(1, album(4, 1)).wait() == 0
    (job.path / "snapshots/latest").symlink_to("slice")
    job.command("amend", "--", *album(6, 1))
    job.command("verify")


def test_settings_gain_a_checksum_only_with_a_new_program(job):
    job.create(1, album(2, 1))
    settings = job.editable_settings()
    assert job.run(1).wait() == 0
    assert '"checksum"' not in settings.read_text()
    job.command("amend", "--", *album(4, 1))
    assert job.run(1).wait() == 0
    assert '"checksum"' in settings.read_text()


def test_snapshots_that_were_given_up_are_superseded_too(job):
    series = finish_without_checkpoints(job)
    before = contents(series)
    away = series.rename(job.folder / "away")
    job.command("accept-losses")
    job.command("amend", "--", *album(4, 2), unchecked="checkpoint")
    away.rename(series)
    assert job.run(1).wait() == 0
    assert sorted(int(file.stem) for file in series.glob("*.h5")) == [6, 12]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 2
    assert contents(job.path / "snapshots/before-amendment.1/slice") == before


def test_following_ends_without_a_final_status(job):
    assert job.run(1, album(2, 1)).wait() == 0
    shutil.rmtree(job.path / "final-status")
    assert '"event":"finished"' in job.command("events", follow=True)


def test_the_lost_and_found_of_a_disk_is_no_series(job):
    series = finish_without_checkpoints(job)
    (job.path / "snapshots/lost+found").symlink_to("lost+found")  # Not even root can list this.
    job.command("amend", "--", *album(4, 2), unchecked="checkpoint")
    assert not contents(series)
    assert job.run(1).wait() == 0
    job.command("verify")
