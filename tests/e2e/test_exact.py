"""The result does not depend on the nodes, the threads or the resizes."""

import random
import subprocess

import h5py
import pytest
from harness import CONVERGE, GAUNTLET, HEAT, KESTREL, program

FIXED = {
    "kestrel": KESTREL.command(120),
    "heat": HEAT.command(300),
    "converge": program("converge", 30, 10_000, 1e-3),
    "gauntlet": GAUNTLET.command(60),
}


@pytest.mark.parametrize("threads", [1, 4])
@pytest.mark.parametrize("nodes", [1, 2, 7, 16])
@pytest.mark.parametrize("name", FIXED)
def test_same_digest_at_any_size(job, reference, name, nodes, threads):
    job.run(nodes, FIXED[name], threads=threads)
    assert job.digest() == reference(FIXED[name])
    assert job.events.all("step")[0]["nodes"] == nodes
    assert not job.events.all("rollback")


def test_the_digest_tells_results_apart(reference):
    assert reference(HEAT.command(300)) != reference(HEAT.command(301))


@pytest.mark.parametrize(
    ("command", "plain", "fields"),
    [
        (FIXED["heat"], ["heat", 250, 300], ["u"]),
        (FIXED["converge"], ["converge", 30, 10_000, 1e-3], ["u"]),
        pytest.param(
            FIXED["gauntlet"],
            ["gauntlet", 2, 60, 37, 29, 23],
            ["mix", "wave", "before"],
            marks=pytest.mark.sanitize,
        ),
        (program("gauntlet", "--grid", 5003), ["gauntlet", 2, 40, 5003], ["mix", "wave", "before"]),
    ],
    ids=["heat", "converge", "gauntlet", "one dimension"],
)
def test_exported_fields_match_a_plain_serial_loop(job, command, plain, fields):
    job.run(3, command, threads=2)
    job.digest()
    job.command("export", job.folder / "out.h5")
    with h5py.File(job.folder / "out.h5") as exported:
        cells = b"".join(exported[field][...].tobytes() for field in fields)
    assert cells == subprocess.check_output(program("reference", *plain))


def resize(job, before, after):
    """Resizes, and asserts that it happened by commits that supersteps then ran under."""
    mark = job.events.mark()
    if after > before:
        job.add(after - before)
    else:
        job.release(any=before - after)
    begun = job.events.wait("resize_begin", after=mark, to=after)
    commit = job.events.wait("resize_commit", after=mark, resize=lambda r: r >= begun["resize"])
    job.events.wait("step", after=mark, nodes=after, layout=lambda n: n >= commit["layout"])
    job.wait_steady(after)


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    ("workload", "pace", "resizes"),
    [
        pytest.param(KESTREL, 0.1, 50, id="kestrel"),
        pytest.param(HEAT, 0, 50, id="heat"),
        # Convergence would wash out an early error. In the gauntlet, one changes every cell.
        pytest.param(CONVERGE, 0, 50, id="converge"),
        pytest.param(GAUNTLET, 0.1, 50, id="gauntlet"),
        pytest.param(GAUNTLET, 0.1, 4, id="briefly", marks=pytest.mark.sanitize),
    ],
)
def test_same_digest_through_random_resizes(job, assert_exact, workload, pace, resizes):
    choices = random.Random(workload.line)
    nodes = 3
    job.run(nodes, workload.command(pace=pace))
    job.events.wait("step")
    for _ in range(resizes):
        before, nodes = nodes, choices.choice([n for n in range(1, 9) if n != nodes])
        resize(job, before, nodes)
    assert len(job.events.all("resize_commit")) >= resizes
    assert not job.events.all("rollback") + job.events.all("lost")
    assert_exact(job, workload)


def test_job_options_change_no_result(running, assert_exact):
    job = running(2, no_encryption=True, max_waves=1, save_every=1, checkpoint_every=0.2)
    resize(job, 2, 5)
    resize(job, 5, 2)
    assert_exact(job)


@pytest.mark.sanitize
def test_output_is_emitted_once_through_resizes(running, new_job, assert_exact):
    job = running(2)
    resize(job, 2, 4)
    resize(job, 4, 1)
    assert_exact(job)
    fixed = new_job()
    fixed.run(1, GAUNTLET.command(job.events.wait("finished")["step"]))
    fixed.digest()
    said = [event["text"] for event in job.events.all("output")]
    assert said == [event["text"] for event in fixed.events.all("output")]
    assert all(line in fixed.runner.stdout for line in said)
