"""How often a job saves when it is not told."""

from harness import Workload

LARGE = Workload("kestrel --state-mib 64 --noise 7 --steps {steps}")


def test_short_supersteps_leave_time_between_saves(job):
    job.run(2, LARGE.command(pace=0), checkpoint_every=0)
    saves = [job.events.wait("saved")]
    while len(saves) < 4:
        saves.append(job.events.wait("saved", step=lambda step: step > saves[-1]["step"]))
    # 32 MiB for each thread asks for 2.4 s. The first of them was ordered before it was seen.
    assert saves[3]["t"] - saves[0]["t"] > 2 * 2.3
