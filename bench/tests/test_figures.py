"""The arithmetic of the figures, on histories small enough to work out by hand."""

from dataclasses import asdict

from harness import scenario
from harness.answers import answer_in
from harness.figures import saved_trail, uplink_figures, wire_floor_s
from harness.job import Node, Request
from harness.results import Row, worst
from harness.scenario import Scenario
from harness.series import Series
from harness.timeline import Timeline
from pytest import approx


def history(supersteps, nodes, request, *others):
    """`supersteps` are (end, layout, nodes) or (end, layout, nodes, number)."""
    events = [
        {
            "event": "step",
            "t": end,
            "layout": layout,
            "nodes": count,
            "step": number[0] if number else index + 1,
        }
        for index, (end, layout, count, *number) in enumerate(supersteps)
    ]
    return Timeline(
        {
            "events": sorted([*events, *others], key=lambda event: event["t"]),
            "nodes": list(map(asdict, nodes)),
            "requests": [asdict(request)],
        }
    )


def founders(count):
    return [Node(f"n{i}", i, arrived=-5) for i in range(count)]


def grow():
    """One node takes 4 s and two take 2 s. The second arrives at 9, and owns tiles from 12.5."""
    return history(
        [(0, 1, 1), (4, 1, 1), (8, 1, 1), (12.5, 1, 1), (14.5, 2, 2), (16.5, 2, 2)],
        founders(1) + [Node("new", 1, arrived=9, first_layout=2)],
        Request(9, granted=["new"]),
    )


def test_a_grow_loses_the_newcomers_wait_and_the_stall():
    timeline = grow()
    [window] = timeline.windows
    assert timeline.measured_baselines == {1: 4, 2: 2}
    assert timeline.stall(window) == approx(0.5)
    assert timeline.strict_stall(window) == approx(0.5)
    assert timeline.in_use_at("new") == approx(12.5)
    assert timeline.node_seconds_lost(window) == approx(3.5 + 0.5)


def test_a_pause_before_the_first_superstep_is_not_use():
    timeline = history(
        [(0, 1, 1), (4, 1, 1), (8, 1, 1), (20, 2, 2), (22, 2, 2)],
        founders(1) + [Node("new", 1, arrived=7, first_layout=2)],
        Request(7, granted=["new"]),
    )
    assert timeline.in_use_at("new") == approx(18)
    assert timeline.stall(timeline.windows[0]) == approx(12 - 4)
    assert timeline.node_seconds_lost(timeline.windows[0]) == approx(1 + 2 * 10)


def test_strict_stall_sees_survivors_take_the_load_before_the_commit():
    timeline = history(
        [(0, 1, 2), (2, 1, 2), (4, 1, 2), (8, 1, 2), (12, 2, 1), (16, 2, 1)],
        founders(1) + [Node("leaver", 1, arrived=-5, left=9)],
        Request(5, released=["leaver"]),
    )
    [window] = timeline.windows
    assert timeline.stall(window) == approx(0)
    assert timeline.strict_stall(window) == approx(2)
    assert timeline.node_seconds_lost(window) == approx(8 + 5 - 2 * 4)


def test_a_resize_that_follows_on_belongs_to_the_request():
    timeline = history(
        [(0, 1, 1), (4, 1, 1), (8, 1, 1), (11, 2, 2), (18, 2, 2), (20, 3, 2), (22, 3, 2)],
        founders(1) + [Node("new", 1, arrived=5, first_layout=2)],
        Request(5, granted=["new"]),
        {"event": "resize_begin", "t": 9, "resize": 2},
        {"event": "resize_commit", "t": 17, "resize": 2, "layout": 3},
    )
    assert timeline.stall(timeline.windows[0]) == approx(7 - 4)


def test_repeated_supersteps_are_lost_and_the_pause_is_reported_apart():
    timeline = history(
        [(0, 1, 2, 1), (2, 1, 2, 2), (4, 1, 2, 3), (11, 2, 1, 3), (15, 2, 1, 4), (19, 2, 1, 5)],
        founders(1) + [Node("victim", 1, arrived=-5, left=5)],
        Request(5, crashed_at=5),
        {"event": "rollback", "t": 7, "layout": 2},
    )
    [window] = timeline.windows
    assert timeline.recovery_s(timeline.requests[0]) == approx(6)
    assert timeline.stall(window) is None
    assert timeline.node_seconds_lost(window) == approx(7 + 1)


def test_a_size_that_never_rested_is_interpolated_in_node_seconds():
    timeline = grow()
    timeline.measured_baselines = {2: 4, 6: 2}
    assert timeline.baseline(4) == approx(10 / 4)


def test_the_floor_follows_the_links_and_the_uplinks():
    flat = Scenario("", "", 1)
    assert wire_floor_s(flat, 64, 128) == approx(7.8 / 2, rel=0.01)
    assert wire_floor_s(flat, 64, 14) == approx(7.8 * 2 * 50 / 14, rel=0.01)
    racks = Scenario("", "", 1, oversubscription=8, cross_traffic=0.5)
    assert wire_floor_s(racks, 64, 128) == approx(7.8 / 2 * 16, rel=0.01)


def test_uplink_use_leaves_out_the_other_jobs_bytes():
    racks = Scenario("", "", 1, link_mbit=8, rack_nodes=2, oversubscription=2, cross_traffic=0.2)
    samples = [
        {"t": 0, "into_rack": [0, 0], "cross": [0, 0]},
        {"t": 10, "into_rack": [9e9, 5e6], "cross": [0, 1e6]},
    ]
    assert uplink_figures(racks, samples, {1}, 0, 10) == approx(
        {"uplink_use": 0.5, "cross_traffic_kept": 0.5}
    )


def test_the_trail_is_longest_just_before_a_save_lands():
    kinds = [("step", 4), ("step", 5), ("saved", 4), ("step", 10), ("saved", 8), ("step", 11)]
    assert saved_trail([{"event": kind, "step": step} for kind, step in kinds]) == 6


def test_the_worst_repeat_meets_the_gates():
    figures = worst([{"stall_s": 0.1, "uplink_use": 0.9}, {"stall_s": 0.3, "uplink_use": 0.6}])
    row = Row("", "", "", 2, figures, {"stall_s": 0.2, "uplink_use": 0.7, "release_s": 1})
    assert row.misses() == ["stall_s", "uplink_use"]
    assert row.unmeasured() == ["release_s"]


def test_an_unfinished_run_has_no_answer():
    assert answer_in([{"event": "step", "step": 1, "checksum": "ab"}]) == {}


def test_a_series_survives_printing():
    series = Series("grow", "shadows", -8.5, [(1, 4.0), (1, 4.5), (2, 2.0)])
    assert Series.parse(str(series)) == series


def test_every_scenario_loads_and_scales():
    scenarios = scenario.load_all()
    assert scenarios
    for each in scenarios:
        assert min(each.sizes()) > 1
        assert each.scaled(1) == each
