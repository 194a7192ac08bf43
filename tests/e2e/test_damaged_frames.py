"""A stored frame whose every copy is damaged is a loss, and no fault of the program."""

import contextlib
import signal

import pytest
from harness import wait_until
from test_frames import ENDLESS, add_small, lines_of, rtm, spilled, twin_of


def spoil_every_spilled_file(job, folder):
    nodes = job.nodes.values()
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for path in spilled(folder):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(b"damaged!")
    for node in nodes:
        node.signal(signal.SIGCONT)


@pytest.mark.parametrize("names", ["a", "ab"])
def test_a_frame_with_no_sound_copy_leads_back_to_the_checkpoint(job, tmp_path, names):
    job.create(len(names), rtm(ENDLESS, every=1), save_every=20, checkpoint_every=0)
    job.ledger()
    for name in names:
        add_small(job, tmp_path, name)
    job.events.wait("output")
    job.command("checkpoint")

    def wait_for_a_shot_or(*kinds):
        shots = len(lines_of(job))
        wait_until(lambda: len(lines_of(job)) > shots or any(map(job.events.all, kinds)), "a shot")

    # Frames that have been loaded already are stored afresh, so one try may spoil none that counts.
    for _ in range(20):
        if job.events.all("fault"):
            break
        spoil_every_spilled_file(job, tmp_path)
        wait_for_a_shot_or("fault")
    assert job.events.all("fault")
    for _ in range(2):
        wait_for_a_shot_or("failed", "suspended")
    assert not job.events.all("failed") and not job.events.all("suspended")
    assert job.events.all("rollback")
    assert lines_of(job)[:3] == twin_of(rtm(3, every=1))
