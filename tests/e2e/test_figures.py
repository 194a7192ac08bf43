"""What `status`, the metrics and the report say of nodes, and how the report presents it."""

import re

import pytest
from harness import wait_until
from harness.browser import evaluate
from harness.processes import status_field


def test_each_nodes_memory_is_shown(running, tmp_path):
    job = running(2, metrics=tmp_path)

    def is_right(node):
        resident_kib = status_field(node["pid"], "VmRSS")
        return node["memory_bytes"] == pytest.approx(1024 * resident_kib, rel=0.1)

    job.wait_status(lambda status: all(map(is_right, status["nodes"])), "the nodes' memory")
    metric = re.compile(r"^bellows_memory_bytes{.*} [1-9]", re.MULTILINE)
    wait_until(lambda: metric.search((tmp_path / "n1.prom").read_text()), "the metric")


def test_the_report_lists_nodes_explains_its_words_and_cuts_spikes_off(running):
    job = running(2)
    job.command("report", page := job.folder / "report.html")
    nodes, labels, terms, ceilings = evaluate(
        page,
        """const all = (query) => [...document.querySelectorAll(query)].map((at) => at.textContent);
        return [all("#nodes td:first-child"), all("#charts .legend span"), all("#words dt"),
                [3, 900].map((spike) => ceilingFor([...Array(20).fill(1), spike]))];""",
    )
    assert set(nodes) == {"n1", "n2"}
    assert set(labels) - set(", ".join(terms).lower().split(", ")) == {"longest", "mean"}
    assert ceilings == [3, 2]
