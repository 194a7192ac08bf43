"""The main job from end to end: recorded shots and a model, on nodes that come and go."""

import os
import re
import signal

import numpy as np
from harness.programs import program
from harness.seismic import write_model, write_uniform_shots

NODES, GROWN, SHRUNK = 5, 8, 2


def test_an_inversion_of_segy_files_survives_a_grow_a_crash_and_a_deep_shrink(new_job, tmp_path):
    sources = [(6, 7, 6), (16, 15, 17)]
    receivers = [(x, y, z) for x in (5, 18) for y in (5, 11, 18) for z in (5, 18)]
    shots = write_uniform_shots(tmp_path / "shots.sgy", sources, receivers, 2100, 20, 0.22)
    start = np.random.default_rng(4).uniform(1950, 2050, (24, 24, 24))
    files = "--model", write_model(tmp_path / "model.sgy", start), "--observed", shots
    command = program("kestrel", *files, "--velocity-range", "1500,2400", "--iterations", 1)
    fixed, job = new_job(), new_job()
    fixed.run(1, command, tile="8,8,8")

    # The job crawls while any of these nodes is in it, so that it cannot end before the shrink.
    slow = {"KESTREL_SLOWDOWN": "1000000"}
    job.create(NODES, (*command, "--pace", "5e-7"), tile="8,8,8", no_balancing=True)
    job.ledger()
    for n in range(NODES):
        job.node(f"slow{n}", env=slow)
    job.events.wait("step", step=10)
    fast = job.add(GROWN - NODES)
    job.wait_steady(GROWN)
    grown = job.events.wait("step", nodes=GROWN)
    job.wait_status(lambda status: status["saved_step"] > grown["step"], "a save on all nodes")

    victim = fast.pop()
    os.kill(job.pid_of(victim), signal.SIGKILL)
    job.events.wait("lost", node=victim)
    rollback = job.events.wait("rollback")
    assert rollback["source"] == "memory" and rollback["step"] > grown["step"]
    job.wait_steady(GROWN - 1)

    job.release(*job.nodes)
    shrunk = job.events.wait("step", nodes=SHRUNK)
    assert len(job.events.all("released")) == GROWN - 1 - SHRUNK

    assert job.digest() == fixed.digest()
    assert shrunk["step"] < job.events.wait("finished")["step"]
    lines = [[event["text"] for event in run.events.all("output")] for run in (job, fixed)]
    assert lines[0] == lines[1]
    first, last = map(float, re.findall(r"misfit (\S+)$", "\n".join(lines[0]), re.MULTILINE))
    assert last < first
