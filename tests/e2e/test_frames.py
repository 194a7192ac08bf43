"""Stored frames in real jobs. `rtm` is held to its OpenMP twin, which knows nothing of tiles."""

import contextlib
import json
import os
import signal
import subprocess
import time

import h5py
import numpy
import pytest
from harness import program, status_field, wait_until

ENDLESS = 10**6


def rtm(shots, size=48, steps=120, every=2):
    return program("rtm", size, steps, shots, every)


def twin_of(command):
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    twin = program("rtm-omp", *command[1:])
    return subprocess.run(twin, capture_output=True, text=True, env=environment).stdout.splitlines()


def lines_of(job):
    return [event["text"] for event in job.events.all("output")]


def finish(job, nodes=2, **survey):
    """Suspends an endless job, lets it end one shot later, and checks every image."""
    began = time.monotonic()
    job.command("suspend")
    if job.runner:
        assert job.runner.wait() == 0
    # A suspension waits only 10 s for a shot to end. The new program runs that shot alike.
    waiver = {"unchecked": "iteration"} if time.monotonic() - began >= 10 else {}
    command = rtm(len(lines_of(job)) + 2, **survey)
    job.command("amend", "--", *command, **waiver)
    job.run(nodes)
    job.digest()
    assert lines_of(job) == twin_of(command)


def start_small(job, tmp_path, names, **options):
    """The frames do not fit in the nodes' memory."""
    job.create(len(names), rtm(ENDLESS), **options)
    job.ledger()
    for name in names:
        add_small(job, tmp_path, name)


def add_small(job, tmp_path, name):
    (tmp_path / name).mkdir()
    job.node(name, memory="36M", scratch=tmp_path / name)


def spilled(folder):
    return list(folder.glob("**/spill/*"))


@pytest.mark.sanitize
@pytest.mark.parametrize("name", ["echoes-c", "echoes-fortran"])
def test_frames_and_coarse_fields_reach_files_from_c_and_fortran(job, tmp_path, name):
    first = numpy.arange(96.0) % 7
    past = numpy.array([numpy.roll(first, shift) for shift in range(6)] + [0 * first])
    u = 64 * numpy.roll(first, 6) + 2.0 ** numpy.arange(7) @ past
    checking = os.environ | {"BELLOWS_CHECK": "1", "BELLOWS_SNAPSHOTS": str(tmp_path)}
    alone = subprocess.check_output(program(name), env=checking, text=True)
    job.run(2, program(name))
    assert job.digest() == alone.split()[-1]
    job.command("export", tmp_path / "all.h5")
    for path in [*tmp_path.glob("*.h5"), *job.path.glob("snapshots/*.h5")]:
        with h5py.File(path) as file:
            assert numpy.array_equal(file["past"], past) and numpy.array_equal(file["u"], u)
            assert numpy.array_equal(file["coarse"], (u[::2] + u[1::2])[::-1])
            assert list(file["coarse"].attrs["coarsen"]) == [2]
    assert len(list(tmp_path.glob("*.h5"))) == 2 and list(job.path.glob("snapshots/*.h5"))


def test_random_programs_with_frames_compute_what_whole_arrays_do():
    for seed in range(10**6, 10**6 + 12):
        command = program("medley", seed, 5)
        tiled = subprocess.check_output(command, text=True).splitlines()[:-1]
        assert tiled == subprocess.check_output([*command, "plain"], text=True).splitlines(), seed


def test_spilled_frames_last_through_a_grow_a_crash_a_release_and_an_amendment(job, tmp_path):
    start_small(job, tmp_path, "ab", save_every=40)
    job.events.wait("output")
    assert spilled(tmp_path / "a")
    for name in "cd":
        add_small(job, tmp_path, name)
    job.wait_steady(4)
    job.events.wait("saved", after=job.events.mark())
    job.nodes["b"].kill()
    assert job.events.wait("rollback")["source"] == "memory"
    job.release("a")
    finish(job, nodes=3)
    assert not job.events.all("sick")


def test_a_frame_is_sent_to_its_keeper_once(job):
    command = rtm(1, every=1)
    job.run(2, command, save_every=10)
    job.digest()
    field = 48**3 * 4
    saves = len(job.events.all("saved")) + 2  # The first and the last may have no event.
    sent = sum(event["save_bytes"] for event in job.events.all("step"))
    assert sent <= 120 * field + saves * 4 * field
    assert lines_of(job) == twin_of(command)


def test_frames_may_be_three_times_the_memory(job, tmp_path):
    survey = {"size": 96, "steps": 120, "every": 1}  # 405 MiB
    job.create(1, rtm(ENDLESS, **survey), checkpoint_every=0)
    job.ledger()
    node = job.node("a", memory="128M", scratch=tmp_path, threads=2)
    line = job.events.wait("output")["text"]
    node.signal(signal.SIGSTOP)
    assert sum(path.stat().st_size for path in spilled(tmp_path)) > (405 - 128) << 20
    # The checks of a kernel's first runs take up to 100 MiB more for a moment, in any program.
    assert status_field(node.pid, "VmHWM") < (128 + 100) << 10
    assert [line] == twin_of(rtm(1, **survey))


def test_a_node_whose_spilled_frames_are_lost_costs_no_answer(job, tmp_path):
    start_small(job, tmp_path, "abc", save_every=40)
    job.events.wait("output")
    job.events.wait("saved", after=job.events.mark())
    mark = job.events.mark()
    job.nodes["b"].signal(signal.SIGSTOP)
    for path in spilled(tmp_path / "b"):
        path.write_bytes(b"")
    job.nodes["b"].signal(signal.SIGCONT)
    for _ in range(2):
        job.events.wait("output", after=job.events.mark())
    assert not job.events.all("failed", after=mark)
    finish(job)


def test_frames_that_outgrow_the_scratch_stop_the_job_and_blame_nobody(job, small_disk):
    folder, resize = small_disk
    resize("200m")
    job.create(1, rtm(ENDLESS, size=64), checkpoint_every=0)
    job.ledger()
    (folder / "other").write_bytes(b"")
    job.node("a", memory="36M", scratch=folder)
    job.events.wait("step")
    with pytest.raises(OSError), open(folder / "other", "wb") as other:
        while True:
            other.write(bytes(1 << 20))
    assert "outgrown a node's memory and scratch" in job.events.wait("failed")["why"]
    assert not job.events.all("sick") and not job.events.all("lost")


def start_with_shares(job, small_disk, shares, command):
    """Each of the two nodes owns 60 MiB of frames."""
    folder, resize = small_disk
    resize(f"{round(60 * shares)}m")
    job.create(2, command, tile="64,16,16", checkpoint_every=0, save_every=300, no_balancing=True)
    job.ledger()
    job.node("a", memory="1G")
    job.node("b", memory="36M", scratch=folder)


def test_three_shares_are_enough_to_save_frames_that_are_stored_again(job, small_disk):
    command = rtm(4, size=64, every=1)
    start_with_shares(job, small_disk, 3, command)
    end = job.events.wait("finished")
    assert not [one for one in job.events.all("warning") if "save failed" in one["why"]]
    assert job.events.all("saved")[-1]["step"] > end["step"] - 300
    assert lines_of(job) == twin_of(command)


def test_a_job_with_no_room_to_save_them_again_is_told_at_the_start(job, small_disk):
    start_with_shares(job, small_disk, 2, rtm(ENDLESS, size=64, every=1))
    job.events.wait("step", step=2)
    assert any("saves will fail" in one["why"] for one in job.events.all("warning"))


def test_one_full_scratch_does_not_stop_a_job_that_fits_without_it(job, small_disk):
    folder, resize = small_disk
    resize("400m")
    job.create(3, rtm(ENDLESS, size=64, every=1), checkpoint_every=0, save_every=10**6)
    job.ledger()
    for name in "ab":
        job.node(name, memory="1G")
    job.node("c", memory="36M", scratch=folder)
    job.events.wait("saved")
    with pytest.raises(OSError), open(folder / "other", "wb") as other:
        while True:
            other.write(bytes(1 << 20))
    job.events.wait("sick", node="c")
    job.events.wait("output", after=job.events.mark())
    assert not job.events.all("failed")


def test_damaged_frames_do_not_defeat_a_suspension(job, tmp_path):
    job.create(3, rtm(1, steps=200_000, every=100), save_every=200)
    job.ledger()
    for name in "abc":
        add_small(job, tmp_path, name)
    wait_until(lambda: len(spilled(tmp_path / "b")) > 50, "frames to spill")
    frames = spilled(tmp_path / "b")
    for _ in range(2):
        job.events.wait("saved", after=job.events.mark())
    job.nodes["b"].signal(signal.SIGSTOP)
    for path in frames:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(b"damaged!")
    job.nodes["b"].signal(signal.SIGCONT)
    job.command("suspend")
    assert job.events.wait("suspended")["step"] >= job.events.all("saved")[-1]["step"]


def test_the_estimate_counts_frames():
    def estimate(*more):
        options = "--state 100G --nodes 16 --link-mbit 25000 --memory 100G --step 1 --release 4"
        command = program("bellows", "estimate", *options.split(), "--json", *more)
        return json.loads(subprocess.check_output(command))

    plain, framed = estimate(), estimate("--frames", "4T")
    assert framed["save_s"] == plain["save_s"]
    assert framed["frames_s"] == pytest.approx(40.96 * plain["save_s"])
    assert framed["release"]["released_s"] > 5 * plain["release"]["released_s"]
    assert framed["release"]["spills"] and framed["release"]["scratch_bytes"] > 2 * 2**42 / 12
