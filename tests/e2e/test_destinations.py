"""`export` and `report` destroy nothing that they were not meant to replace."""

import os
import shutil

import h5py
import pytest
from harness import KESTREL, program


@pytest.fixture
def filmed(job):
    assert job.run(1, (*KESTREL.command(4), "--snapshot-every", "2")).wait() == 0
    return job


def test_no_file_of_the_job_is_written_over(filmed):
    snapshot = min(filmed.path.glob("snapshots/*.h5"))
    (filmed.folder / "latest.h5").symlink_to(snapshot)
    movie, settings = filmed.path / "snapshots/movie.h5", filmed.path / "settings.json"
    for file in snapshot, movie, settings, filmed.folder / "latest.h5":
        assert "a job's own files" in filmed.refused("export", file)
    assert "a job's own files" in filmed.refused("report", settings)
    filmed.command("export", filmed.path / "snapshots/final.h5")
    filmed.command("export", filmed.path / "final.h5")
    filmed.command("verify")


def test_nor_one_of_another_job(filmed, new_job):
    other = new_job()
    assert other.run(1, KESTREL.command(2)).wait() == 0
    assert "a job's own files" in other.refused("export", min(filmed.path.glob("snapshots/*.h5")))


def test_nor_a_snapshot_on_another_disk(filmed):
    elsewhere = (filmed.path / "snapshots").rename(filmed.folder / "elsewhere")
    (filmed.path / "snapshots").symlink_to(elsewhere)
    assert "a job's own files" in filmed.refused("export", min(elsewhere.glob("*.h5")))


def test_an_export_follows_the_users_own_link(filmed):
    (filmed.folder / "large").mkdir()
    link = filmed.folder / "out.h5"
    link.symlink_to("large/result.h5")
    filmed.command("export", link)
    assert link.is_symlink() and h5py.is_hdf5(filmed.folder / "large/result.h5")
    assert "result.h5" in (filmed.folder / "large/result.xdmf").read_text()


def test_an_export_replaces_no_pipe(filmed):
    pipe = filmed.folder / "pipe"
    os.mkfifo(pipe)
    assert "not a plain file" in filmed.refused("export", pipe)
    assert pipe.is_fifo()


def test_nor_a_checkpoint_on_another_disk(filmed):
    elsewhere = (filmed.path / "checkpoints").rename(filmed.folder / "elsewhere")
    (filmed.path / "checkpoints").symlink_to(elsewhere)
    assert "a job's own files" in filmed.refused("report", max(elsewhere.glob("*/manifest")))


@pytest.mark.parametrize("options", [{}, {"unchecked": "*.dat"}], ids=["checked", "unchecked"])
def test_no_input_is_written_over_by_any_name(job, options):
    model, source = job.folder / "model.dat", job.folder / "source.dat"
    with h5py.File(source, "w") as file:
        file["velocity"] = [[[2000.0] * 8] * 8] * 8
    with h5py.File(model, "w") as file:
        file["velocity"] = h5py.ExternalLink(str(source), "velocity")
    kestrel = shutil.copy(program("kestrel")[0], job.folder)
    command = kestrel, "--model", model, "--sponge", 1, "--steps", 2
    assert job.run(1, [str(word) for word in command], **options).wait() == 0
    (job.folder / "link.h5").symlink_to(model)
    (job.folder / "index.xdmf").symlink_to(model)
    (job.folder / "here").symlink_to(job.folder)
    os.link(model, job.folder / "hard.h5")
    before = model.read_bytes(), source.read_bytes()
    for name in model, source, kestrel, "link.h5", "hard.h5", "here/model.dat":
        for verb in "export", "report":
            assert "needs; choose another name" in job.refused(verb, job.folder / name)
    assert "needs; choose another name" in job.refused("export", job.folder / "index.h5")
    assert (model.read_bytes(), source.read_bytes()) == before
    for _ in range(2):
        job.command("export", job.folder / "result.h5")


def test_a_node_writes_its_trace_over_no_file_of_the_job(job):
    job.create(1, KESTREL.command(2))
    settings = job.path / "settings.json"
    before = settings.read_bytes()
    assert "a job's own files" in job.refused("node", trace=settings)
    assert "a job's own files" in job.refused("node", name="settings", trace=job.path)
    assert settings.read_bytes() == before
    job.ledger()
    job.command("node", "--name", "../deck", threads=1, trace=job.folder / "traces")
    assert [file.name for file in job.folder.glob("*/*deck.json")] == [".._deck.json"]
