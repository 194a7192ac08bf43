"""What every host must work out alike."""

from collections import Counter

import pytest
from apart.timetable import START_UP_S, Timetable
from harness import scenario
from harness.processes import RunFailed


def timetable_of(name, hosts):
    return Timetable(scenario.load(scenario.FOLDER / f"{name}.toml"), hosts, start=1000)


def test_the_story_comes_host_by_host_and_loses_a_whole_one():
    story = timetable_of("story", hosts=68)
    assert max(Counter(map(story.host_of, story.arrivals)).values()) == 7
    assert story.host_of(max(story.arrivals)) == 67
    assert story.scenario.sizes() == [256, 463, 263]

    dribs = {(story.host_of(slot), t) for slot, t in story.arrivals.items() if slot >= 256}
    assert len(dribs) == len(dict(dribs)) == 32
    times = [t - (1000 + START_UP_S + 7 * 4) for _, t in sorted(dribs)]
    assert times == sorted(times) and (times[0], times[-1]) == (0, 90)
    assert story.crash == story.first_request + 45


def test_a_release_alone_starts_every_node_at_once():
    deep = timetable_of("story-deep", hosts=64)
    assert deep.arrivals == dict.fromkeys(range(256), 1000)
    assert deep.crash is None and not deep.granted()


def test_a_grant_that_waits_for_the_job_cannot_be_timed():
    with pytest.raises(RunFailed):
        timetable_of("churn", hosts=8)
