"""What the machines spent, from their notes, and where a phase's time went."""

import json

import pytest

from apart.phases import Hardware, Phase
from apart.spending import Spending, Spread
from apart.usage import machine_counters, trace_totals


def span(name, start_s, took_s):
    fields = {"name": name, "ts": start_s * 10**6, "dur": took_s * 10**6, "args": {"tile": 1}}
    return json.dumps(fields, separators=",:") + ",\n"


def notes_of(folder, name, spans, samples):
    (folder / name).write_text("".join(["[\n", *spans]))
    return [
        {"kind": "node_start", "node": name, "host": name},
        *({"kind": "machine", "host": name, "t": t, "counters": c} for t, c in samples.items()),
        {"kind": "trace", "node": name, "totals": trace_totals(folder / name)},
    ]


def test_the_slowest_node_is_shown_with_the_time_stolen_from_it(tmp_path):
    notes = []
    for name, kernel_s, stolen_s in [("a", 1, 0), ("b", 2, 6), ("c", 4, 2), ("gone", 0, 8)]:
        kernels = [span("compute", start_s, kernel_s) for start_s in (90, 100, 105, 110)]
        cut_short = span("compute", 109, 1)[:-4]
        samples = {95: {"stolen": 50}, 115: {"stolen": 50 + 2 * stolen_s}}
        notes += notes_of(tmp_path, name, [span("verify", 100, 9), *kernels, cut_short], samples)
    assert Spending(notes).spread(100, 110) == Spread(4, 8, 2, 2)
    assert Spending(notes[:8]).spread(100, 110) == Spread(3, 4, 3, 6)


def test_a_phase_shows_its_tail_and_what_its_links_waited_for(tmp_path):
    """From 102, 17 nodes fill their links with 4 seeds. Three fill half, and one gets 8."""
    notes = []
    for node, (seeds, each_s) in enumerate([(4, 1)] * 17 + [(4, 2)] * 2 + [(8, 2)]):
        spans = [span("unpack", 102 + each_s * n / (seeds - 1) * seeds, 0) for n in range(seeds)]
        samples = {102: {"received": 0}, 102 + seeds * each_s: {"received": 1000 * seeds}}
        notes += notes_of(tmp_path, f"n{node}", [span("compute", 100, 5), *spans], samples)
    starts = {f"n{node}": 100 for node in range(20)}
    figures = Phase(Spending(notes), Hardware(1, 1000), "seeds", starts, 200).figures()
    expected = {"nodes": 20, "half_s": 6, "90%_s": 10, "last_s": 18, "computing_%": 50}
    expected |= {"receiving_%": 40, "idle_before_%": 20, "idle_within_%": 6, "idle_after_%": 34}
    expected |= {"tail_tiles_x": 1, "tail_tile_time_x": 2, "tail_began_later_s": 0}
    assert {key: figures[key] for key in expected} == pytest.approx(expected, abs=0.05)


def test_a_machines_counters_are_read():
    assert machine_counters("lo")["busy"] > 0
