"""The machines' own share of a superstep."""

import json

from apart.jitter import Jitter, Spread, kernel_totals


def span(name, start_s, took_s):
    fields = {"name": name, "ts": start_s * 10**6, "dur": took_s * 10**6, "args": {"tile": 1}}
    return json.dumps(fields, separators=",:") + ",\n"


def test_the_slowest_node_is_shown_with_the_time_stolen_from_it(tmp_path):
    notes = []
    for name, kernel_s, stolen_s in [("a", 1, 0), ("b", 2, 6), ("c", 4, 2), ("gone", 0, 8)]:
        kernels = [span("compute", start_s, kernel_s) for start_s in (90, 100, 105, 110)]
        cut_short = span("compute", 109, 1)[:-4]
        (tmp_path / name).write_text("".join(["[\n", span("verify", 100, 9), *kernels, cut_short]))
        notes += [
            {"kind": "node_start", "node": name, "host": name},
            {"kind": "stolen", "host": name, "t": 95, "total_s": 50},
            {"kind": "stolen", "host": name, "t": 115, "total_s": 50 + 2 * stolen_s},
            {"kind": "kernels", "node": name, "totals": kernel_totals(tmp_path / name)},
        ]
    assert Jitter(notes).between(100, 110) == Spread(4, 8, 2, 2)
    assert Jitter(notes[:8]).between(100, 110) == Spread(3, 4, 3, 6)
