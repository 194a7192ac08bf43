"""A backup has only the link to a series, which a later program goes on writing."""

import contextlib
import shutil

import pytest
from harness import program, wait_until


def link_series(job, link="snapshots/slice"):
    """Gives the folder in which the series `slice` comes to lie."""
    job.create(1, program("album", 2, 2, 0))
    (job.folder / "disk").mkdir()
    (job.path / link).parent.mkdir(exist_ok=True)
    (job.path / link).symlink_to(job.folder / "disk")
    return (job.path / "snapshots/slice").resolve()


@contextlib.contextmanager
def restored_afterwards(job):
    backup = shutil.copytree(job.path, job.folder / "backup", symlinks=True)
    yield
    job.path.rename(job.folder / "abandoned")
    backup.rename(job.path)
    (job.path / "links-are-its-own").touch()


def abandon_an_amendment(job):
    job.command("amend", "--", *program("album", 6, 2, 0))
    with restored_afterwards(job):
        job.command("amend", "--", *program("album", 6, 1, 0))
        assert job.run(1).wait() == 0


def steps_in(series, pattern="*.h5"):
    return sorted(int(file.stem) for file in series.glob(pattern))


def test_a_restore_sets_aside_only_what_is_later_than_the_backup(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    abandon_an_amendment(job)
    assert job.run(1).wait() == 0
    assert steps_in(series) == [6, 12, 18]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 3
    assert steps_in(job.path, "snapshots/before-restore.*/slice/*.h5") == [9, 12, 15, 18]
    job.command("verify")


@pytest.mark.parametrize("link", ["snapshots/slice", "snapshots"])
def test_a_series_that_the_backup_had_not_begun_is_refused(job, link):
    series = link_series(job, link)
    abandon_an_amendment(job)
    for line in job.refused("run", nodes=1), job.refused("node"):
        assert "is not the restored job's" in line
    assert steps_in(series) == [3, 6, 9, 12, 15, 18]
    for file in list(job.path.glob("snapshots/*/*")):
        file.unlink()
    assert job.run(1).wait() == 0
    assert steps_in(series) == [6, 12, 18]
    job.command("verify")


def test_a_restore_takes_a_second_name_for_the_jobs_own_series(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    (job.path / "snapshots/latest").symlink_to("slice")
    abandon_an_amendment(job)
    assert job.run(1).wait() == 0
    assert steps_in(series) == [6, 12, 18]


def test_a_restore_waits_for_a_manifest_that_cannot_be_read(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    abandon_an_amendment(job)
    manifest = max(job.path.glob("checkpoints/*/manifest"))
    away = manifest.rename(job.folder / "away")
    manifest.symlink_to("manifest")
    assert "cannot tell which" in job.refused("run", nodes=1)
    assert steps_in(series) == [6, 9, 12, 15, 18]
    away.replace(manifest)
    assert job.run(1).wait() == 0
    assert steps_in(series) == [6, 12, 18]


def test_a_later_snapshot_does_not_pass_for_one_that_was_superseded(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    checkpoints = shutil.copytree(job.path / "checkpoints", job.folder / "checkpoints")
    job.command("amend", "--", *program("album", 3, 1, 0))
    assert job.run(1).wait() == 0
    shutil.rmtree(job.path / "checkpoints")
    checkpoints.rename(job.path / "checkpoints")
    job.command("amend", "--", *program("album", 4, 2, 0), unchecked="checkpoint")
    abandon_an_amendment(job)
    with open(series / f"{9:012}.h5", "ab") as file:
        file.write(b"All albums are alike, so this stands for other cells.")
    assert job.run(1).wait() == 0
    assert steps_in(series) == [6, 12, 18]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 3
    assert 9 in steps_in(job.path, "snapshots/before-restore.*/slice/*.h5")


@pytest.mark.parametrize("has_status", [True, False])
def test_a_finished_job_drops_what_is_beyond_its_end(job, has_status):
    series = link_series(job)
    assert job.run(1).wait() == 0
    with restored_afterwards(job):
        job.command("amend", "--", *program("album", 4, 1, 0))
        assert job.run(1).wait() == 0
    assert "9.h5 is from beyond the job's end" in job.attempt("verify").stdout
    if not has_status:
        shutil.rmtree(job.path / "final-status")
    assert "finished at step 6" in job.command("run", nodes=1)
    assert steps_in(series) == [6]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 1
    job.command("verify")


def test_a_finished_backup_is_sound_though_its_original_has_gone_on(job, new_job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    backup = new_job()
    shutil.copytree(job.path, backup.path, symlinks=True)
    job.command("amend", "--", *program("album", 4, 2, 0))
    assert job.run(1).wait() == 0
    backup.command("verify")
    assert "finished at step 6" in backup.command("run", nodes=1)
    assert steps_in(series) == [6, 12]


def test_a_later_programs_half_made_snapshots_are_dropped(job):
    def half_made():
        return list(job.path.glob(f"snapshots/.{9:012}*/manifest"))

    link_series(job, "snapshots")
    assert job.run(1).wait() == 0
    job.command("amend", "--", *program("album", 4, 2, 0))
    with restored_afterwards(job):
        job.command("amend", "--", *program("album", 100, 1, 0))
        movie = job.folder / "disk/movie.xdmf"
        away = movie.rename(job.folder / "away")
        movie.mkdir()  # So that none can be published.
        ledger, node = job.ledger(), job.node("a")
        wait_until(half_made, "a half-made one")
        node.kill()
        ledger.kill()
        movie.rmdir()
        away.rename(movie)
    assert job.run(1).wait() == 0
    assert not half_made()
    job.command("verify")


def test_snapshots_whose_change_was_accepted_stay_in_their_series(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    job.command("amend", "--", *program("album", 10**6, 2, 10_000))
    job.run(1)
    job.events.wait("snapshot", file=f"snapshots/slice/{12:012}.h5")
    job.command("suspend")
    job.runner.wait()
    shutil.rmtree(job.path / "checkpoints")
    (job.path / "start-again").touch()
    changed = series / f"{6:012}.h5"
    changed.write_bytes(changed.read_bytes() + b"a note")
    job.command("accept-losses")
    (job.path / "restored").touch()  # As after `chmod -R`.
    assert "resuming" in job.run(1).stdout
    assert changed.read_bytes().endswith(b"a note")


def test_a_restore_drops_the_frames_of_a_later_program_that_went_back(job):
    series = link_series(job)
    assert job.run(1).wait() == 0
    job.command("amend", "--", *program("album", 4, 2, 0))
    with restored_afterwards(job):
        shutil.rmtree(job.path / "checkpoints")
        job.command("amend", "--", *program("album", 4, 1, 0), unchecked="checkpoint")
        assert job.run(1).wait() == 0
    assert steps_in(series) == [3, 6, 9, 12]
    assert "up to snapshots/slice/000000000006.h5" in job.refused("run", nodes=1)
    job.command("accept-losses")
    assert job.run(1).wait() == 0
    assert steps_in(series) == [12]
    assert (series / "movie.xdmf").read_text().count('Name="step ') == 1
    assert steps_in(job.path, "snapshots/before-restore.*/slice/*.h5") == [3, 6, 9, 12]
    job.command("verify")


def test_setting_aside_on_another_disk_leaves_no_empty_snapshot(small_disk, job):
    series, _ = small_disk
    job.create(1, program("album", 2, 2, 0))
    (job.path / "snapshots").mkdir(exist_ok=True)
    (job.path / "snapshots/slice").symlink_to(series)
    assert job.run(1).wait() == 0
    abandon_an_amendment(job)
    assert job.run(1).wait() == 0
    assert steps_in(series, "before-restore.*/*.h5") == [9, 12, 15, 18]
    assert not steps_in(job.path, "snapshots/before-restore.*/slice/*.h5")


def test_a_finished_job_notices_a_series_that_a_later_program_began(job):
    link_series(job, "snapshots")
    assert job.run(1).wait() == 0
    with restored_afterwards(job):
        job.command("amend", "--", *program("album", 4, 2, 0, 23, "later"))
        assert job.run(1).wait() == 0
    assert "is not the restored job's" in job.refused("run", nodes=1)
    assert "later/000000000012.h5 is from beyond" in job.attempt("verify").stdout
    (job.path / "snapshots/later").rename(job.path / "snapshots/later.kept")
    assert "finished at step 6" in job.command("run", nodes=1)
    job.command("verify")
