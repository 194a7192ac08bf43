"""Where the time goes, as `status`, the metrics and the report tell it."""

import re
import signal
import time

import pytest
from harness import program, wait_until
from harness.browser import evaluate
from harness.processes import status_field

IDLE = '<b>"idle"</b>'


def start(job, names, **options):
    job.create(len(names), program("seesaw"), tile="32,32", **options)
    job.ledger()
    for name in names:
        job.node(name, host_id=name, metrics=job.folder)
    return job.wait_status(lambda status: status["saved_step"] and status["step"] > 30, "a save")


def counted(status):
    return sum(phase["steps"] for phase in status["phases"])


@pytest.mark.sanitize
def test_each_phase_is_split_into_computing_and_waiting(job):
    status = start(job, "ab")
    even, lopsided, idle = status["phases"]
    assert [phase["name"] for phase in status["phases"]] == ["even", "lopsided", IDLE]
    assert counted(status) == status["step"]
    ended = job.events.wait("step", step=status["step"])["t"]
    total = sum(phase["computing_s"] + phase["waiting_s"] for phase in status["phases"])
    assert ended - job.events.wait("step")["t"] < total < ended - job.events.wait("joined")["t"]
    assert even["computing_s"] >= 0.04 * even["steps"] > 4 * idle["computing_s"]
    assert 0.02 * lopsided["steps"] <= lopsided["computing_s"] < 0.6 * lopsided["seconds"]
    assert re.search(r"^lopsided +\d+ ", job.command("status"), re.MULTILINE)

    def metric(name):
        text = (job.folder / f"{status['coordinator']}.prom").read_text()
        found = re.search(rf"^bellows_{name}.*}} (\S+)$", text, re.M)
        return found and float(found[1]) > 0

    for name in ('phase_computing_seconds_total.*"even"', "memory_bytes", "save_age_seconds"):
        wait_until(lambda: metric(name), name)


def test_the_totals_outlive_a_handover_and_a_suspension(job):
    before = start(job, "abc")
    job.nodes[before["coordinator"]].signal(signal.SIGTERM)
    job.events.wait("released")
    assert counted(job.wait_steady(2)) >= counted(before) - 1
    job.command("suspend")
    stopped = job.status()
    assert counted(stopped) >= stopped["step"] and stopped["save_age_s"] is None
    job.node("d")
    after = job.wait_status(lambda status: status["step"] > stopped["step"], "more supersteps")
    assert counted(after) - counted(stopped) == after["step"] - stopped["step"]


def test_the_saves_age_and_each_nodes_memory(job):
    start(job, "ab", save_every=30)
    asked_at, status, answered_at = time.time(), job.status(), time.time()
    # It may count from its order, which is at most a stretch of four earlier.
    earlier = {"step": status["saved_step"] - 4} if status["saved_step"] > 4 else {}
    ended = job.events.wait("step" if earlier else "joined", **earlier)["t"]
    following = job.events.wait("step", step=status["saved_step"] + 1)["t"]
    assert asked_at - following <= status["save_age_s"] <= answered_at - ended + 0.01

    def is_right(node):
        resident_kib = status_field(node["pid"], "VmRSS")
        return node["memory_bytes"] == pytest.approx(1024 * resident_kib, rel=0.1)

    job.wait_status(lambda status: all(map(is_right, status["nodes"])), "the nodes' memory")


def test_the_report_has_the_phases_and_explains_its_words(job):
    start(job, "ab")
    job.command("report", page := job.folder / "report.html")
    phases, nodes, labels, terms, ceilings = evaluate(
        page,
        """const all = (query) => [...document.querySelectorAll(query)].map((at) => at.textContent);
        return [all("#phases td:first-child"), all("#nodes td:first-child"),
                all("#charts .legend span"), all("#words dt"),
                [3, 900].map((spike) => ceilingFor([...Array(20).fill(1), spike]))];""",
    )
    assert set(phases) == {"even", "lopsided", IDLE} and set(nodes) == {"a", "b"}
    assert set(labels) - set(", ".join(terms).lower().split(", ")) == {"longest", "mean"}
    assert ceilings == [3, 2]
