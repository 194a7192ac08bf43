"""Items that are sent, and ghost cells that are accumulated, in real jobs."""

import os
import subprocess

import h5py
import numpy
import pytest
from harness import program
from test_coarse_fields import alone, outcome_of, wait_for_a_new_save

ENDLESS = 10**9


def verdict(particles):
    return [f"{particles} particles are on course: right"]


@pytest.mark.sanitize
@pytest.mark.parametrize("name", ["beads-c", "beads-fortran"])
def test_items_and_ghost_cells_reach_files_from_c_and_fortran(job, tmp_path, name):
    numbers = numpy.arange(96)
    speeds = numbers % 5 - 2
    trail = numpy.bincount((numbers + 19 * speeds - 1) % 96, numbers, minlength=96)
    checking = os.environ | {"BELLOWS_CHECK": "1", "BELLOWS_SNAPSHOTS": str(tmp_path)}
    printed = subprocess.check_output(program(name), env=checking, text=True)
    job.run(2, program(name))
    assert job.digest() == printed.split()[-1]
    job.command("export", tmp_path / "all.h5")
    paths = [*tmp_path.glob("*.h5"), *job.path.glob("snapshots/*.h5")]
    assert len(paths) == 3
    for path in paths:
        with h5py.File(path) as file:
            assert list(file["per_tile"]) == ["beads"]
            assert numpy.array_equal(file["trail"], trail)
            beads = file["per_tile/beads"]
            cells, found = beads["values"][...].view(numpy.int64).reshape(-1, 2).T
            assert sorted(found) == list(numbers)
            assert numpy.array_equal(cells, (found + 20 * speeds[found]) % 96)
            tiles = numpy.repeat(numpy.arange(12), numpy.diff(beads["offsets"]).astype(int))
            assert numpy.array_equal(cells // 8, tiles)


def test_random_programs_with_particles_compute_what_one_array_does():
    for seed in range(24):
        command = program("swarm", seed, 16)
        plain = subprocess.check_output([*command, "plain"], text=True).splitlines()
        assert len(plain) == 2 and alone(command)[0] == plain, seed


def test_programs_with_particles_pass_check_mode(monkeypatch):
    commands = [program("pic", 32, 2000, 3), *(program("swarm", seed, 2) for seed in range(6))]
    plain = [alone(command) for command in commands]
    monkeypatch.setenv("BELLOWS_CHECK", "1")
    assert [alone(command) for command in commands] == plain


@pytest.mark.sanitize
def test_pic_passes_its_analytic_check_and_deposits_every_particle(job, tmp_path):
    command = program("pic", 96, 20000, 50, 0.95, 1, 2)
    job.run(3, command, threads=2, save_every=7)
    assert outcome_of(job) == (verdict(20000), alone(command)[1])
    job.command("export", tmp_path / "all.h5")
    with h5py.File(tmp_path / "all.h5") as file:
        assert file["density"][...].sum() == pytest.approx(20000, 1e-12)


@pytest.mark.parametrize("line", ["pic 96 20000 {} 0.95 1 2", "swarm 5 {}"])
def test_particles_last_through_a_grow_a_crash_a_release_and_an_amendment(job, line, monkeypatch):
    """Every other save is of a superstep that leaves them in transit."""
    monkeypatch.setenv("BELLOWS_SKEW", "on")
    job.start(["a", "b"], program(*line.format(ENDLESS).split()), save_every=7)
    job.events.wait("saved")
    for name in "cd":
        job.node(name, threads=2)
    job.wait_steady(4)
    wait_for_a_new_save(job)
    job.nodes[job.status()["coordinator"]].kill()
    job.events.wait("rollback")
    job.release(job.wait_steady(3)["coordinator"])
    job.command("suspend")
    command = program(*line.format(job.status()["checkpoint_step"] // 2 + 10).split())
    job.command("amend", "--", *command)
    job.run(2)
    lines, digest = outcome_of(job)
    assert (lines, digest) == alone(command) and "WRONG" not in lines[-1]
    assert not job.events.all("sick")


def test_an_item_that_is_sent_too_far_blames_no_node(job):
    job.start(["a", "b"], program("beads-c", "far"))
    assert "give sends() a greater .depth" in job.events.wait("failed")["why"]
    assert not job.events.all("sick") and not job.events.all("lost")
