"""What every host must work out alike."""

from collections import Counter

import pytest
from apart.timetable import NOTICE_S, PATIENCE_S, Timetable
from harness import scenario
from harness.processes import RunFailed
from harness.scenario import Resize, Scenario


def timetable_of(name, hosts):
    return Timetable(scenario.load(scenario.FOLDER / f"{name}.toml"), hosts, start=1000)


def of_three_nodes(*resizes):
    return Timetable(Scenario("", "", steps=0, nodes=3, resizes=resizes), hosts=8, start=1000)


def step(t, nodes):
    return {"t": t, "event": "step", "nodes": nodes}


def events(kind, t, *names):
    return [{"t": t, "event": kind, "node": name} for name in names]


BEGUN = [*events("joined", 1001, "n0", "n1", "n2"), step(1004, 3)]


def test_the_story_comes_host_by_host_and_loses_a_whole_one():
    story = timetable_of("story", hosts=68)
    start, grant, release = story.acts
    hosts = Counter(map(story.host_of, start.arrivals | grant.arrivals))
    assert max(hosts.values()) == 7 and max(hosts) == 67
    assert story.scenario.sizes() == [256, 463, 263]

    dribs = {(story.host_of(name), t) for name, t in grant.arrivals.items()}
    assert len(dribs) == len(dict(dribs)) == 32
    times = [t for _, t in sorted(dribs)]
    assert times == sorted(times) and (times[0], times[-1]) == (0, 90)
    assert len(grant.victims) == 7 and len({*map(story.host_of, grant.victims)}) == 1
    assert {*grant.victims} <= start.arrivals.keys() - release.leavers


def test_a_release_alone_starts_every_node_at_once():
    start, release = timetable_of("story-deep", hosts=64).acts
    assert start.arrivals == {f"n{slot}": 0 for slot in range(256)}
    assert len(release.leavers) == 200 and not release.victims and not release.arrivals


def test_hosts_that_left_or_crashed_come_back_under_new_names():
    story = timetable_of("../apart/reclaim", hosts=256)
    present, named = set(), set()
    for act, size in zip(story.acts, [256, 56, 255, 256, 55], strict=True):
        assert named.isdisjoint(act.arrivals) and {*act.leavers, *act.victims} <= present
        named |= act.arrivals.keys()
        present = (present | act.arrivals.keys()) - {*act.leavers, *act.victims}
        assert len(present) == len({*map(story.host_of, present)} & {*range(256)}) == size


def test_an_act_waits_until_the_last_is_met_and_no_cue_ever_changes():
    story = of_three_nodes(
        Resize(release=1, after_steps=1),
        Resize(grant=1, crash_after_s=5, after_steps=0),
        Resize(release=1, after_steps=0),
    )
    history = [
        *BEGUN,
        step(1008, 3),
        step(1020, 2),  # The leaver has no tiles, but is not yet released.
        *events("released", 1021, "n2"),
        step(1024, 2),
        step(1035, 2),  # The newcomer has not joined.
        *events("joined", 1036, "n2-2"),
        step(1038, 3),  # The crash is still to come.
        *events("lost", 1040, *story.acts[2].victims),
        step(1044, 1),  # A member is not at work.
        step(1048, 2),
        step(1100, 2),
    ]
    cues = [1000, *(t + NOTICE_S for t in (1008, 1024, 1048))]
    for count, last in enumerate(history, 1):
        known = [1000] + [cue for cue in cues[1:] if cue - NOTICE_S <= last["t"]]
        assert story.cues(history[:count]) == known


def test_a_request_that_is_never_met_does_not_hold_the_story():
    story = of_three_nodes(Resize(grant=1, after_steps=0), Resize(release=1, after_steps=0))
    last = 1004 + NOTICE_S + PATIENCE_S
    assert story.cues([*BEGUN, step(last, 3), step(last + 4, 3)])[2] == last + 4 + NOTICE_S


def test_an_overlapping_request_goes_by_the_clock():
    story = of_three_nodes(Resize(release=1, after_steps=0), Resize(grant=1, overlaps_after_s=3))
    assert story.cues(BEGUN) == [1000, 1004 + NOTICE_S, 1007 + NOTICE_S]


def test_a_resumed_job_takes_no_cue_from_its_earlier_run():
    story = of_three_nodes(Resize(release=1, after_steps=0))
    assert story.cues(event | {"t": event["t"] - 500} for event in BEGUN) == [1000]


@pytest.mark.parametrize(
    "resize",
    [Resize(release=3), Resize(release=2, crash_after_s=1), Resize(release=1, cuts_power=True)],
)
def test_a_story_that_cannot_be_played_is_refused(resize):
    with pytest.raises(RunFailed):
        of_three_nodes(resize)
