"""What a probation excuses while the rig waits for a job to settle. The job and clock are fakes."""

from types import SimpleNamespace

import pytest
from rig import recorder
from rig.job import Job
from rig.recorder import PATIENCE_S, GaveUp

TIMEOUT_S = 4
BEGAN = 1000


class Story:
    """Two nodes, which work unless a test says otherwise."""

    def __init__(self, job):
        self.job, self.now = job, BEGAN
        self.spare_until = {"a": 0, "b": 0}
        self.exposed = False
        self.each_poll = lambda: None

    def sleep(self, seconds):
        self.now += seconds

    def tell(self, kind, **fields):
        self.job.client._events[kind].append({"t": self.now, **fields})

    def lose(self, name, times, spare_s):
        for _ in range(times):
            self.tell("lost", node=name)
        self.tell("joined", node=name)
        why = f"node {name} has been lost of late, so it stays a spare for {spare_s} s"
        self.tell("warning", why=why)
        self.spare_until[name] = self.now + spare_s

    def status(self, _verb):
        self.each_poll()
        nodes = [
            {"name": name, "pid": 1, "tiles": 2, "state": "spare" if self.now < until else "active"}
            for name, until in self.spare_until.items()
        ]
        calm = dict.fromkeys(("resize", "ledger_away", "note"))
        return {"state": "running", "nodes": nodes, "exposed": self.exposed, **calm}

    def gives_up_after(self):
        with pytest.raises(GaveUp):
            self.job.settle()
        return pytest.approx(self.now - BEGAN, abs=1)


@pytest.fixture
def story(tmp_path, monkeypatch):
    job = Job(tmp_path, failure_timeout=TIMEOUT_S)
    story = Story(job)
    clock = SimpleNamespace(time=lambda: story.now, monotonic=lambda: story.now, sleep=story.sleep)
    monkeypatch.setattr(recorder, "time", clock)
    job.client.poll = story.status
    job.nodes = dict.fromkeys("ab", SimpleNamespace(process=SimpleNamespace(pid=1)))
    job.alive, job.steps = lambda: list("ab"), lambda count: None
    return story


def test_the_longest_probation_is_waited_for(story):
    story.lose("a", 4, 60 * TIMEOUT_S)
    story.job.settle()
    assert story.now >= BEGAN + 60 * TIMEOUT_S


@pytest.mark.parametrize("losses, timeouts", [(0, 0), (1, 6), (2, 18), (3, 54), (4, 60)])
def test_the_announced_length_is_not_trusted(story, losses, timeouts):
    story.lose("a", losses, 500)
    assert story.gives_up_after() == timeouts * TIMEOUT_S + PATIENCE_S


def test_it_excuses_no_other_node(story):
    story.lose("a", 4, 60 * TIMEOUT_S)
    story.spare_until["b"] = BEGAN + 200
    assert story.gives_up_after() == PATIENCE_S


def test_it_excuses_no_other_trouble(story):
    story.lose("a", 4, 60 * TIMEOUT_S)
    story.exposed = True
    assert story.gives_up_after() == PATIENCE_S


def test_it_excuses_no_failure(story):
    story.lose("a", 4, 60 * TIMEOUT_S)
    story.tell("failed")
    assert story.gives_up_after() == 0


def test_losses_in_a_row_do_not_put_the_deadline_off(story):
    def lose_again():
        if story.spare_until["a"] - 1 < story.now < BEGAN + 2000:
            story.lose("a", 4, 60 * TIMEOUT_S)

    story.each_poll = lose_again
    assert story.gives_up_after() == 60 * TIMEOUT_S + PATIENCE_S
