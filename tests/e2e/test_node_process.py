"""A node as its machine and its neighbours see it: its ports, its size, and what it reports."""

import contextlib
import json
import random
import re
import resource
import signal
import socket
import subprocess
import urllib.request
from pathlib import Path

import pytest
from harness import GAUNTLET, wait_until

LISTENING = "0A"


def listening_on(pid):
    """The addresses and ports of a process's listening TCP sockets."""
    files = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(str(descriptor.readlink()))
    found = []
    for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
        words = line.split()
        if words[3] == LISTENING and f"socket:[{words[9]}]" in files:
            address, port = words[1].split(":")
            found.append((socket.inet_ntoa(bytes.fromhex(address)[::-1]), int(port, 16)))
    return sorted(found)


def private_mib(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1024


def test_garbage_and_a_flood_leave_the_job_as_it_was(running, assert_exact):
    job = running(2)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    pid = job.pid_of(job.status()["coordinator"])
    [address] = listening_on(pid)
    assert address[0] == "127.0.0.1"
    assert private_mib(pid) < 32

    # Silence, noise, a huge frame, and the start of the largest TLS hello that OpenSSL allows.
    openings = [b"", random.Random(1).randbytes(999), b"\xff" * 8, b"\x16\3\1\0\4\1\2\0\0"]
    with contextlib.ExitStack() as flood:
        for count in range(3000):
            flood.enter_context(socket.create_connection(address)).sendall(openings[count % 4])
        job.add(1)
        job.wait_steady(3)
        assert private_mib(pid) < 96
    assert not job.events.all("lost") and not job.events.all("rollback")
    assert_exact(job)


@pytest.mark.sanitize
def test_metrics_and_trace_of_a_node_with_a_bulk_address(running, tmp_path):
    job = running(2)
    trace, scratch = tmp_path / "trace.json", tmp_path / "scratch"
    node = job.node(
        "seen", metrics="127.0.0.3:0", trace=trace, bulk_listen="127.0.0.2", scratch=scratch
    )
    job.wait_steady(3)
    ports = dict(listening_on(job.pid_of("seen")))
    assert list(ports) == ["127.0.0.1", "127.0.0.2", "127.0.0.3"]

    def scrape():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://127.0.0.3:{ports['127.0.0.3']}/metrics").read().decode()
        return re.search(r'^bellows_sent_bytes_total\{.*"halo"\} [1-9]', text, re.M) and text

    text = wait_until(scrape, "halo bytes in the metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    job.release("seen")
    assert node.wait() == 0
    assert not list(scratch.iterdir())
    events = json.loads(trace.read_text())
    tracks = {event["args"]["name"] for event in events if event["name"] == "thread_name"}
    assert tracks >= {"compute 0", "halo in", "halo out", "bulk in"}


def test_nodes_that_start_together_each_leave_metrics_and_a_trace(job, tmp_path):
    job.run(2, GAUNTLET.command(30, pace=0.1), metrics=tmp_path / "seen", trace=tmp_path / "seen")
    job.digest()
    for name in ("n1", "n2"):
        metrics = (tmp_path / "seen" / f"{name}.prom").read_text()
        assert float(re.search(r"^bellows_step_seconds\S* (.*)", metrics, re.M)[1]) > 0
        spans = json.loads((tmp_path / "seen" / f"{name}.json").read_text())
        spans = sorted((s["tid"], s["ts"], s["ts"] + s["dur"]) for s in spans if s["ph"] == "X")
        # Perfetto drops spans that overlap on one track.
        assert spans and all((a[0], a[2]) <= b[:2] for a, b in zip(spans, spans[1:]))


def test_a_fenced_node_rejoins_in_the_same_process(job, assert_exact):
    job.start(["a", "b", "c"], GAUNTLET.command(pace=0.1), failure_timeout=2)
    job.events.wait("saved")
    pid = job.pid_of("c")
    job.nodes["c"].signal(signal.SIGSTOP)
    job.events.wait("lost", node="c")
    job.nodes["c"].signal(signal.SIGCONT)
    job.wait_steady(3)
    assert job.pid_of("c") == pid
    assert_exact(job)


def test_a_node_of_a_new_job_does_not_wait_for_ever_for_a_ledger(job):
    job.create(1, GAUNTLET.command())
    node = job.node("a")
    assert node.wait() == 1
    assert "bellows ledger" in node.stderr
