"""Kestrel jobs of format 5 hold traces that are now made otherwise. They go on with new ones.

tools/store_kestrels.py made them.
"""

import re
import shutil
from pathlib import Path

import h5py
import pytest
from harness import program
from harness.seismic import output_of, refusal_of
from test_old_formats import history, unpack

ARCHIVE = Path(__file__).parent / "stored_jobs" / "kestrels.tar.xz"
RECORDED = "--model model.h5 --observed shots.h5 --frequency 25 --pml 4 --lbfgs 2".split()
SYNTHETIC = "--grid 16,1,16 --shots 2 --pml 4".split()


@pytest.fixture
def stored(job, new_job, monkeypatch):
    def unpacked(name):
        unpack(ARCHIVE, name, job, new_job())
        for file in "model.h5", "shots.h5":
            shutil.copy(job.folder / "stored" / file, job.folder)
        monkeypatch.chdir(job.folder)

    return unpacked


def go_on(job, *options):
    """The lines of the misfits that follow the renewal."""
    job.command("amend", "--", *program("kestrel", *options))
    assert job.run(2).wait() == 0, job.runner.stderr
    text = "\n".join(event["text"] for event in history(job) if event["event"] == "output")
    _, after = text.split("it takes its traces anew")
    return re.findall("iteration .*", after)


def alone(*options):
    return re.findall("iteration .*", output_of("kestrel", *options, BELLOWS_TILE="12,12,6"))


@pytest.mark.parametrize("name, options", [("recorded", RECORDED), ("synthetic", SYNTHETIC)])
def test_a_job_in_its_first_gradient_goes_on_as_a_new_one_would(job, stored, name, options):
    stored(f"{name}-stopped")
    options = *options, "--iterations", 2
    assert go_on(job, *options) == alone(*options)


def test_a_finished_job_goes_on_from_its_last_model(job, stored):
    stored("recorded-finished")
    job.command("export", "last.h5", fields="velocity")
    lines = go_on(job, *RECORDED, "--iterations", 3)
    place = "--spacing", 10, "--origin", "0,0,0"
    expected = alone("--model", "last.h5", *RECORDED[2:], *place, "--iterations", 2)
    assert [line.split()[2:] for line in lines] == [line.split()[2:] for line in expected]
    assert (lines[0].split()[1], lines[-1].split()[1]) == ("1", "3")


def test_it_is_still_held_to_its_shots(job, stored):
    stored("recorded-stopped")
    with h5py.File("shots.h5", "r+") as file:
        file["traces"][4, 20] += 1
    assert "other shots" in job.refused("amend", "--", *program("kestrel", *RECORDED))


def test_its_export_is_asked_where_it_lies(job, stored):
    stored("recorded-finished")
    job.command("export", "last.h5", fields="velocity")
    assert "give the --spacing" in refusal_of("kestrel", "--model", "last.h5", *RECORDED[2:])
