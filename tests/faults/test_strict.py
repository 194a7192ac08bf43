"""The strict judge passes a good record, and fails the same record with a promise broken."""

import pytest
import strict
from scenes.programs import Plain
from test_checker import (
    Story,
    delay,
    hide_the_first_save,
    take_a_second_copy,
    take_a_second_copy_after_a_loss,
    warn_and_go_at,
)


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


def lose_the_reply(story, args, gone):
    story.release.update(args=args, code=1, out="", err="no answer\n")
    story.exit.update(t=gone)


def stop_and_resume(story, end):
    story.event(0.25, end, step=0, why="")


def suspend_in_vain(story):
    """No superstep follows, and the job was suspended once, but it is not now."""
    stop_and_resume(story, "suspended")
    story.command(100, "suspend", [], "")


def wait_in_vain(story):
    story.release["args"].append("--wait")


def blame_long_after(story, what, kind):
    story.fault(5, what, nodes=["e"])
    if what == "restart":
        story.note(5.1, "node_exit", node="e", code=-9)
        story.note(5.2, "node_start", node="e", host="e")
        story.event(5.3, "joined", node="e")
    story.event(100, kind, node="e", why="")


def exit_long_after_the_outage(story):
    story.note(1, "node_start", node="f", host="f")
    story.note(100, "node_exit", node="f", code=1)


def exit_long_after_a_failure(story):
    stop_and_resume(story, "failed")
    story.note(50, "node_start", node="f", host="f")
    story.note(100, "node_exit", node="f", code=1)


def leave_unaided_with_a_second_copy(story):
    story.history.remove(story.released)
    story.exit.update(code=1, err="this node was not released by its deadline, and left")
    story.layout(38.2, 3, "aaee", 31, ["ac", "ae", "ae", "ae"])


SPOILERS = [
    ("B1", lambda story: story.finished.update(digest="bad")),
    ("B1", lambda story: story.event(2.1, "output", step=2, text="hello")),
    ("B2", lambda story: story.saved.update(holders=[["a"]] * 4)),
    ("B2", take_a_second_copy),
    ("B3", lambda story: story.rollback.update(step=2, source="checkpoint")),
    ("B4", lambda story: story.rollback.update(step=0, source="start")),
    ("B5", lambda story: story.event(35, "resize_abort", resize=2, why="")),
    ("B6", lambda story: story.again.update(owners=list("abcc"))),
    ("B7", lambda story: story.shrunk.update(holders=[["c"]] * 4)),
    ("B7", roll_back_for_the_leaver),
    ("B7", blame_the_newcomer),
    ("B8", lambda story: story.exit.update(t=160)),
    ("B8", lambda story: story.exit.update(t=150.2)),
    ("B8", lambda story: lose_the_reply(story, ["--any", "1"], gone=160)),
    ("B10", lambda story: delay(story.last_steps, 3)),
    ("B14", lambda story: story.event(299.5, "failed", why="")),
    ("B16", lambda story: story.event(6, "snapshot_lost", step=6, why="")),
    ("D4", lambda story: story.snapshots.update({"5": "bad"})),
    ("D18", lambda story: story.history.remove(story.last_checkpoint)),
    ("D20", lambda story: story.release.update(args=["--names", "e"])),
    ("D21", lambda story: show_the_leaver_again(story, deadline_in_s=20)),
    ("D21", lambda story: show_the_leaver_again(story, deadline_in_s=None, state="active")),
    ("D22", lambda story: story.exit.update(t=60)),
    ("D22", lambda story: story.exit.update(t=50.2)),
    ("D22", lambda story: lose_the_reply(story, story.release["args"], gone=60)),
    ("D23", lambda story: (story.event(0.15, "released", node="c"), wait_in_vain(story))),
    ("D23", lambda story: (stop_and_resume(story, "suspended"), wait_in_vain(story))),
    ("D33", lambda story: story.event(25, "lost", node="e")),
    ("D33", lambda story: blame_long_after(story, "pause", "lost")),
    ("D33", lambda story: blame_long_after(story, "restart", "lost")),
    ("D40", lambda story: blame_long_after(story, "pause", "sick")),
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
    ("D49", exit_long_after_the_outage),
    ("D49", exit_long_after_a_failure),
    ("D50", lambda story: story.command(25, "suspend", [], "")),
    ("D50", suspend_in_vain),
    ("D50", lambda story: story.command(25, "checkpoint", [], "checkpoint at step 2\n")),
    ("D51", lambda story: story.command(25, "cancel", [], "")),
    ("D54", lambda story: story.command(25, "report", [], "").update(code=1, err="no\n")),
    ("D55", lambda story: story.note(25, "trial", promise="D55", held=False, what="anything")),
    ("D62", take_a_second_copy),
    ("D62", leave_unaided_with_a_second_copy),
    ("D62", lambda story: (take_a_second_copy(story), story.event(39, "checkpoint", step=31))),
    ("D62", take_a_second_copy_after_a_loss),
    ("HANG", lambda story: story.note(50, "gave_up", what="a superstep")),
    ("CRASH", lambda story: story.note(50, "crash", log="a.log", line="broken invariant")),
]


def test_a_good_record_passes(story):
    assert breaches_of(story) == []


def test_a_release_may_leave_the_save_to_the_disk(story):
    take_a_second_copy(story)
    story.event(38, "checkpoint", step=31)
    assert breaches_of(story) == []


@pytest.mark.parametrize("holders", [[""] * 4, []])
@pytest.mark.parametrize(
    "until, read_at, sign_of_the_sync, is_breach",
    [
        (2, 1.2, None, False),
        (7, 1.2, None, True),
        (24, 23, None, False),
        (2, 1.2, lambda s: s.layout(1.5, 1, "abce", 1, ["ab", "bc", "ce", "ea"]), True),
        (2, 1.2, lambda s: s.read(1.5, s.event(1.3, "output", step=1, text="later")), True),
        (2, 1.2, lambda s: s.read(1.2, s.event(1.15, "output", step=1, text="with it")), False),
    ],
)
def test_the_first_save_must_be_shown_once_it_can_be(
    until, read_at, sign_of_the_sync, is_breach, holders
):
    story = hide_the_first_save(until, read_at, holders)
    if sign_of_the_sync:
        sign_of_the_sync(story)
    assert ("B2" in dict(breaches_of(story))) == is_breach


@pytest.mark.parametrize("gone, broken", [(100, []), (155, ["B8"])])
def test_a_reply_may_warn_of_the_jobs_own_short_notice(story, gone, broken):
    story.command(0, "create", ["--release-within", "20"], "")
    warn_and_go_at(story, gone)
    assert [*dict(breaches_of(story))] == broken


def test_a_release_that_makes_no_sense_is_no_demand(story):
    args = ["--any", "1", "--within", "soon"]
    story.command(25, "release", args, "").update(code=2, err="no\n")
    assert breaches_of(story) == []


@pytest.mark.parametrize("promise, spoil", SPOILERS)
def test_a_breach_is_found(story, promise, spoil):
    spoil(story)
    assert promise in dict(breaches_of(story))


def test_a_program_that_is_drawn_at_random_is_held_to_a_digest(story):
    reference = next(entry for entry in story.entries if entry["kind"] == "reference")
    reference["digest"] = Plain("medley 1 {steps}", can_pace=False).reference(2)["digest"]
    assert "B1" in dict(breaches_of(story))
