"""The strict judge passes a good record, and fails the same record with a promise broken."""

import pytest
import strict
from test_checker import Story, delay


def breaches_of(story):
    events = sorted(story.history, key=lambda event: event["t"])
    history = {"t": 302, "kind": "history", "events": events}
    return strict.judge(strict.Record([*story.entries, history]))


@pytest.fixture
def story():
    """In which every node ends, and every layout is told of."""
    story = Story()
    for t, node, code in [(11.25, "d", -9), (20.55, "b", -9), (300.5, "a", 0), (300.5, "e", 0)]:
        story.note(t, "node_exit", node=node, code=code)
    return story


def roll_back_for_the_leaver(story):
    story.event(38.7, "rollback", step=33, source="memory", layout=3)


def blame_the_newcomer(story):
    """Whose loss, long before, stopped no superstep."""
    story.event(25, "lost", node="d")
    story.event(38.6, "last_copy", node="c", why="")
    roll_back_for_the_leaver(story)


def show_the_leaver_again(story, **changes):
    nodes = [story.leaver | changes, *story.status["answer"]["nodes"][1:]]
    story.poll(34, "status", **story.status["answer"] | {"nodes": nodes})


SPOILERS = [
    ("B1", lambda story: story.finished.update(digest="bad")),
    ("B1", lambda story: story.event(2.1, "output", step=2, text="hello")),
    ("B2", lambda story: story.saved.update(holders=[["a"]] * 4)),
    ("B3", lambda story: story.rollback.update(step=2, source="checkpoint")),
    ("B4", lambda story: story.rollback.update(step=0, source="start")),
    ("B5", lambda story: story.event(35, "resize_abort", resize=2, why="")),
    ("B6", lambda story: story.again.update(owners=list("abcc"))),
    ("B7", lambda story: story.shrunk.update(holders=[["c"]] * 4)),
    ("B7", roll_back_for_the_leaver),
    ("B7", blame_the_newcomer),
    ("B8", lambda story: story.exit.update(t=160)),
    ("B10", lambda story: delay(story.last_steps, 3)),
    ("B14", lambda story: story.event(299.5, "failed", why="")),
    ("B16", lambda story: story.event(6, "snapshot_lost", step=6, why="")),
    ("D4", lambda story: story.snapshots.update({"5": "bad"})),
    ("D18", lambda story: story.history.remove(story.last_checkpoint)),
    ("D20", lambda story: story.release.update(args=["--names", "e"])),
    ("D21", lambda story: show_the_leaver_again(story, deadline_in_s=20)),
    ("D21", lambda story: show_the_leaver_again(story, deadline_in_s=None, state="active")),
    ("D22", lambda story: story.exit.update(t=60)),
    ("D33", lambda story: story.event(25, "lost", node="e")),
    ("D40", lambda story: story.event(25, "sick", node="e", why="")),
    ("D45", lambda story: story.history.remove(story.later_steps[3])),
    (
        "D45",
        lambda story: story.event(25, "warning", why="lacks `step` events from superstep 1 to 2"),
    ),
    ("D45", lambda story: story.event(25, "warning", why="No space left on device")),
    ("D46", lambda story: story.status["answer"].update(checkpoint_step=7)),
    ("D48", lambda story: story.checkpoint.update(code=1, err="two\nlines\n")),
    ("D49", lambda story: story.history.remove(story.released)),
    ("D50", lambda story: story.command(25, "suspend", [], "")),
    ("D51", lambda story: story.command(25, "cancel", [], "")),
    ("D54", lambda story: story.command(25, "report", [], "").update(code=1, err="no\n")),
    ("D55", lambda story: story.note(25, "trial", promise="D55", held=False, what="anything")),
    ("HANG", lambda story: story.note(50, "gave_up", what="a superstep")),
    ("CRASH", lambda story: story.note(50, "crash", log="a.log", line="broken invariant")),
]


def test_a_good_record_passes(story):
    assert breaches_of(story) == []


@pytest.mark.parametrize("promise, spoil", SPOILERS)
def test_a_breach_is_found(story, promise, spoil):
    spoil(story)
    assert promise in dict(breaches_of(story))
