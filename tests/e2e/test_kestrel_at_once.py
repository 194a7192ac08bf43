"""Kestrel's shots side by side, and an export that starts the next job."""

import os
import signal
import subprocess

import h5py
import numpy as np
import pytest
from harness.programs import ROOT, program
from harness.seismic import output_of, write_model, write_uniform_shots
from test_coarse_fields import wait_for_a_new_save
from test_kestrel_updates import misfits, steps_per_pass

SHAPE = 26, 1, 38
TILE = "19,1,13"


def uneven_survey(folder, origin=(0, 0, 0)):
    """Five shots between cells, which from two to ten receivers hear."""
    sources = [(9.3 + 4.5 * n, 0, 1.6 + 2 * n) for n in range(5)]
    receivers = [(x, 0, z) for x in (11.5, 15.9, 18.6, 20.2, 26) for z in (0.8, 12.5)]
    path = write_uniform_shots(folder / "shots.h5", sources, receivers, 2100, 20, 0.3)
    heard = [10 * shot + n for shot in range(5) for n in range(2 + 2 * shot)]
    with h5py.File(path, "r+") as file:
        for name in "source", "receiver", "traces":
            file[name] = file.pop(name)[heard] + (0 if name == "traces" else np.array(origin))
    return "--observed", path, "--frequency", 20, "--free-surface", "--pml", 6


def start_in(folder):
    return "--model", write_model(folder / "start.h5", 1900 + 10 * np.indices(SHAPE)[0])


def export_of(job, *options, nodes=2):
    job.run(nodes, program("kestrel", *options), tile=TILE)
    job.digest()
    job.command("export", job.folder / "fields.h5")
    return job.folder / "fields.h5"


@pytest.mark.parametrize("at_once", [2, 3, 9])
def test_the_gradient_is_that_of_one_shot_at_a_time(new_job, tmp_path, at_once):
    options = *uneven_survey(tmp_path), *start_in(tmp_path), "--iterations", 0
    job = new_job()
    together = h5py.File(export_of(job, *options, "--shots-at-once", at_once))["gradient"][...]
    in_turn = h5py.File(export_of(new_job(), *options))["gradient"][...]
    assert len(together) == min(at_once, 5) and all(
        np.array_equal(g, together[0]) for g in together
    )
    assert abs(together[0] - in_turn).max() < 1e-5 * abs(in_turn).max()
    (misfit,) = misfits(*options, BELLOWS_TILE=TILE)
    assert job.status()["series"]["misfit"]["value"] == pytest.approx(misfit, rel=1e-8)


@pytest.mark.parametrize("updates", [(), ("--lbfgs", 2)])
def test_so_is_a_synthetic_inversion_in_two_bands(updates):
    options = "--grid", "40,1,32", "--shots", 5, "--frequency", "15,20", "--iterations", 3, *updates
    in_turn = misfits(*options)
    assert len(in_turn) == 8
    assert misfits(*options, "--shots-at-once", 3) == pytest.approx(in_turn, rel=1e-3)


def test_shots_side_by_side_keep_the_rules_of_a_kernel(tmp_path):
    options = *uneven_survey(tmp_path), *start_in(tmp_path), "--duration", 0.2, "--traces"
    options += "--shots-at-once", 3, "--steps", steps_per_pass(*options) + 30
    environment = {"BELLOWS_TILE": TILE, "BELLOWS_SNAPSHOTS": str(tmp_path)}
    checked = output_of("kestrel", *options, **environment, BELLOWS_CHECK="1")
    assert checked == output_of("kestrel", *options, **environment)
    (traces,) = tmp_path.glob("traces/*.h5")
    assert set(h5py.File(traces)["per_tile/samples/values"]["shot"]) == {0, 1, 2}


def test_24_shots_survive_grants_a_crash_and_a_deep_release(job, monkeypatch):
    survey = "--grid", "16,16,16", "--shots", 24, "--shots-at-once", 8, "--iterations", 2
    command = program("kestrel", *survey, "--duration", 0.2)
    monkeypatch.setenv("BELLOWS_SKEW", "on")

    # The job crawls while any of these nodes is in it, so that it cannot end before the release.
    job.create(3, (*command, "--pace", "1e-7"), tile="16,8,8", no_balancing=True)
    job.ledger()
    for n in range(3):
        job.node(f"slow{n}", env={"KESTREL_SLOWDOWN": "300000"})
    job.events.wait("step", step=10)
    fast = job.add(2)
    job.wait_steady(5)
    fast += job.add(3)
    job.wait_steady(8)
    wait_for_a_new_save(job)
    os.kill(job.pid_of(fast.pop()), signal.SIGKILL)
    assert job.events.wait("rollback")["source"] == "memory"
    job.wait_steady(7)
    job.release(*job.nodes, *fast[:2])
    assert job.events.wait("step", nodes=2)["step"] < job.events.wait("finished")["step"]

    *lines, last = output_of("kestrel", *command[1:], BELLOWS_TILE="16,8,8").splitlines()
    assert f"digest {job.digest()}" == last
    assert [event["text"] for event in job.events.all("output")] == lines


@pytest.mark.parametrize("at_once", [1, 2])
def test_an_export_starts_the_next_job_with_no_further_option(new_job, tmp_path, at_once):
    survey = uneven_survey(tmp_path, origin=(-400, 70, -30))
    job = new_job()
    options = *start_in(tmp_path), "--origin", "-400,70,-30", "--shots-at-once", at_once
    export = export_of(job, *survey, *options, "--iterations", 1)
    job.command(
        "export", tmp_path / "model.h5", fields="velocity", member=0 if at_once > 1 else None
    )
    for model in export, tmp_path / "model.h5":
        (again,) = misfits(*survey, "--model", model, "--iterations", 0, BELLOWS_TILE=TILE)
        assert again == pytest.approx(job.status()["series"]["misfit"]["value"], rel=1e-8)


def test_so_does_its_copy_in_segy(job, tmp_path):
    survey = uneven_survey(tmp_path, origin=(-400, 70, -30))
    options = *start_in(tmp_path), "--origin", "-400,70,-30", "--shots-at-once", 2
    export = export_of(job, *survey, *options, "--iterations", 0)
    subprocess.check_call([ROOT / "apps/kestrel/models.py", export, tmp_path / "model.sgy"])
    model = "--model", tmp_path / "model.sgy", "--grid", "38,1,26"
    (again,) = misfits(*survey, *model, "--iterations", 0, BELLOWS_TILE=TILE)
    assert again == pytest.approx(job.status()["series"]["misfit"]["value"], rel=1e-8)
