#!/usr/bin/python3
"""On a private Slurm cluster, Kestrel grows, gives way to an urgent job, and grows again."""

import time

from storytelling import say, tell  # First, as it makes the harness importable.
from harness import KESTREL, put_end_near, wait_until
from harness.slurm import GRACE_S, Slurm

NODES, CORE, URGENT = 8, 2, 3
EXTRAS = 8  # More than there is room for, so that some are still waiting at the end.
PACE = 1.0  # Node-seconds a superstep, by sleeping, so that eight nodes fit on a small machine.
TILE = "12,10,12"


def show(slurm, job, nodes):
    """Waits until Kestrel has settled on so many nodes, and gives their Slurm names."""
    status = job.wait_steady(nodes)
    job.events.wait("step", step=lambda step: step > status["step"] + 3)
    say(slurm.run("squeue", "--sort=i", "--format=  %.8i %.9P %.8j %.8T %N").rstrip())
    status = job.status()
    say(f"Kestrel is at step {status['step']}, on {nodes} nodes: {status['step_s']:.2f} s each.\n")
    return {node["host"] for node in status["nodes"]}


def submit(job, *args):
    say(f"$ bellows submit JOB {' '.join(args)}")
    say(job.command("submit", *args))


def grow_into_idle_nodes(slurm, job):
    wishes = [f"--nodes={CORE}", f"--extras={EXTRAS}", "--extras-with=--partition=scavenge"]
    command = KESTREL.command(pace=PACE)
    submit(job, *wishes, "--job-name=kestrel", "--time=60", f"--tile={TILE}", "--", *command)
    assert show(slurm, job, NODES) == set(slurm.names)


def give_way(slurm, job):
    """Returns the urgent job's id, once it runs."""
    say(f"$ sbatch --partition=urgent --nodes={URGENT} ...")
    began = time.monotonic()
    urgent = slurm.sbatch("sleep 3600", "--partition=urgent", f"--nodes={URGENT}", "-Jurgent")
    wait_until(lambda: urgent in slurm.queue("--states=R"), "the urgent job", 2 * GRACE_S)
    waited = time.monotonic() - began
    say(f"The urgent job started after {waited:.1f} s, of a grace time of {GRACE_S} s.")
    assert waited < GRACE_S / 2, "the urgent job had to wait too long"
    taken = slurm.run("scontrol", "show", "hostnames", slurm.show(urgent)["NodeList"]).split()
    assert show(slurm, job, NODES - URGENT) == set(slurm.names) - set(taken)
    assert len(job.events.all("released")) == URGENT
    return urgent


def grow_again(slurm, job, urgent):
    say(f"$ scancel {urgent}    # The urgent job is over.")
    slurm.run("scancel", urgent)
    show(slurm, job, NODES)
    assert not job.events.all("lost") and not job.events.all("rollback")


def finish(slurm, job):
    """Returns the command whose answer the job has then computed."""
    assert slurm.queue("--states=PD")
    say("$ bellows suspend JOB")
    command = put_end_near(job, KESTREL)
    wait_until(lambda: not slurm.queue(), "Slurm's queue to empty")
    say("Nothing is left in Slurm's queue. The job now gets five more supersteps, and a new core.")
    submit(job, "--nodes=3")
    job.events.wait("finished")
    wait_until(lambda: not slurm.queue(), "Slurm's queue to empty")
    return command


def play(job):
    say(f"Starting a private Slurm cluster of {NODES} nodes on this machine...\n")
    with Slurm(NODES) as slurm:
        grow_into_idle_nodes(slurm, job)
        grow_again(slurm, job, give_way(slurm, job))
        return finish(slurm, job)


if __name__ == "__main__":
    tell(play, "under Slurm", tile=TILE)
