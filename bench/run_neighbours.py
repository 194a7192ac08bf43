#!/usr/bin/python3
"""A save and a release across an uplink that others use too. Needs root: see bench/README.md."""

import argparse
import contextlib
import os
import socket
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bulk.job import Job
from harness.processes import RunFailed
from harness.scenario import PAYLOAD_SHARE, Scenario
from harness.testbed import Testbed

NODES = 6  # Of each job, half in each of two racks.
PATIENCE_S = 60
BLOCK_BYTES = 1 << 18
TCP_CONGESTION = 13  # Which the types of `socket` lack.


class Copy:
    """Somebody's file, crossing from one host to another as fast as TCP lets it."""

    def __init__(self, testbed: Testbed, source: int, sink: int, tcp: str) -> None:
        self.received = 0
        with testbed.network(sink).entered():
            listener = socket.create_server((testbed.hosts[sink].address, 0))
        with listener, testbed.network(source).entered():
            sender = socket.create_connection(listener.getsockname())
            receiver = listener.accept()[0]
        sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, tcp.encode())
        threading.Thread(target=self._send, args=(sender,), daemon=True).start()
        threading.Thread(target=self._receive, args=(receiver,), daemon=True).start()

    @staticmethod
    def _send(end: socket.socket) -> None:
        while True:
            end.sendall(bytes(BLOCK_BYTES))

    def _receive(self, end: socket.socket) -> None:
        while data := end.recv(BLOCK_BYTES, socket.MSG_WAITALL):
            self.received += len(data)


def supersteps(job: Job, began: float) -> str:
    """The median and the longest since then, in ms."""
    ends = [step["t"] for step in job.of("step") if step["t"] > began]
    took = [1000 * (end - start) for start, end in zip(ends, ends[1:])] or [0]
    return f"{statistics.median(took):.0f}/{max(took):.0f}"


def play(job: Job, copies: list[Copy], mbit: float, together: threading.Barrier) -> str:
    def timed(name: str, event: str, count: int) -> str:
        began, before = time.time(), sum(copy.received for copy in copies)
        with contextlib.suppress(RunFailed):
            job.wait(event, count, PATIENCE_S)
        took = time.time() - began
        theirs = (sum(copy.received for copy in copies) - before) / took / PAYLOAD_SHARE
        return (
            f"{name}_s={took:.1f}{'+' * (len(job.of(event)) < count)} "
            f"steps_ms={supersteps(job, began)} theirs={theirs / mbit / 1250:.0f}%"
        )

    job.wait("started")
    save = timed("save", "saved", 1)
    rested = time.time()
    time.sleep(3)
    rest = supersteps(job, rested)
    together.wait()
    job.release(2)
    release = timed("release", "released", 2)
    return f"rest_ms={rest} | {save} | {release} | rollbacks={len(job.of('rollback'))}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bin", type=Path, default=Path(__file__).resolve().parent.parent / "build/bin")
    add("--mbit", type=float, default=100, help="of each link, and of each uplink")
    add("--queue-ms", type=float, default=20)
    add("--tcp", default="cubic", help="the jobs' own congestion control")
    add("--copies", nargs="*", default=[], metavar="TCP", help="that of each neighbour's flow")
    add("--jobs", type=int, default=1, help="which save and shrink at the same time")
    add("--step-s", type=float, default=0.25, help="made up by sleeping")
    # --unnamed shows how a job fares that does not know of the uplinks. Off, as a scheduler can
    # name the racks. Give it for a site whose scheduler does not. See journal/neighbours.md.
    add("--unnamed", action="store_true", help="nodes are not told their racks")
    given = parser.parse_args()
    if not os.environ.get("OWN_NETWORK"):
        os.environ["OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

    rack = given.jobs * NODES // 2 + 1  # Its last host is the neighbour's.
    site = {"rack_nodes": rack, "oversubscription": rack, "queue_s": given.queue_ms / 1000}
    testbed = Testbed(
        Scenario("", "", 0, nodes=2 * rack, link_mbit=given.mbit, tcp=given.tcp, **site)
    )
    copies = [Copy(testbed, rack - 1, 2 * rack - 1, tcp) for tcp in given.copies]
    arguments = ["--state-mib", 0.16 * NODES * given.mbit, "--pace", given.step_s * NODES]
    arguments += ["--noise", 1, "--steps", 10**6]
    with contextlib.ExitStack() as stack:
        jobs = []
        for first in range(0, rack - 1, NODES // 2):
            hosts = [testbed.hosts[first + n // 2 + n % 2 * rack] for n in range(NODES)]
            options = ["--save-every", 10**6]
            job = Job(given.bin, NODES, arguments, options, hosts, testbed.driver_address)
            jobs.append(stack.enter_context(job))
            for host in hosts:
                job.start(1, "--threads", 1, *([] if given.unnamed else ["--rack", host.rack]))
        together = threading.Barrier(len(jobs))
        with ThreadPoolExecutor(len(jobs)) as pool:
            print(*pool.map(lambda job: play(job, copies, given.mbit, together), jobs), sep="\n")


if __name__ == "__main__":
    main()
