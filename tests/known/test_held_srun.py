"""Slurm should get its machines back when their nodes have gone, whatever becomes of srun."""

import contextlib
import os
import re
import signal
import socket
import time

import pytest
from harness import GAUNTLET, Job, children_of, wait_until
from harness.known import still_open
from harness.slurm import Slurm

PATIENCE_S = 60  # As for an allocation of one machine, in tests/e2e/test_slurm.py.


@still_open("srun-can-hold-a-shared-allocation.md")
def test_a_shared_allocation_ends_with_its_nodes_though_srun_is_held_up(job: Job) -> None:
    with Slurm(2) as slurm, contextlib.ExitStack() as callers:
        job.command("submit", "--together", "--", *GAUNTLET.command(pace=0.4), nodes=2)
        nodes = job.wait_steady(2)["nodes"]
        (core,) = slurm.queue("--states=R")
        children = "|".join(map(str, children_of(slurm.batch_script_of(core))))
        ports = re.findall(rf':(\d+) .*"srun",pid=(?:{children}),', slurm.run("ss", "-ltnp"))
        assert ports
        for port in ports:  # As a node greets a peer that once had the port.
            caller = callers.enter_context(socket.create_connection(("127.0.0.1", int(port))))
            caller.sendall(b"\x16\x03\x01\x01\x00")
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        deadline = time.monotonic() + PATIENCE_S
        wait_until(lambda: core not in slurm.queue() or time.monotonic() > deadline, "a verdict")
        if core in slurm.queue():
            pytest.fail(f"two machines are still held, {PATIENCE_S} s after their nodes ended")
