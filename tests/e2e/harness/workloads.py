"""Programs that run for as long as a test needs them, so that no test races a job to its end."""

from dataclasses import dataclass

from .programs import program

ENDLESS = 10**9


@dataclass(frozen=True)
class Workload:
    """A program and its arguments, one of which is `{steps}`."""

    line: str

    def command(self, steps=ENDLESS, *, pace=0):
        """`pace` is in node-seconds a superstep, where a program takes it. No result changes."""
        return program(*self.line.format(steps=steps).split(), *(["--pace", pace] if pace else []))


KESTREL = Workload("kestrel --grid 72,60,52 --noise 7 --steps {steps}")
HEAT = Workload("heat 250 {steps}")
CONVERGE = Workload("converge 30 {steps} 0")
BALLAST = Workload("ballast --size 64 --steps {steps}")
GAUNTLET = Workload("gauntlet --steps {steps}")
TWO_TILES = "40,40,12"  # A --tile for the gauntlet, which then gains nothing from a third node.


def put_end_near(job, workload):
    """Suspends an endless job, and leaves it five supersteps to go. Returns its new command.

    The job's digest must be that of an undisturbed run of that command.
    """
    job.command("suspend")
    if job.runner:
        assert job.runner.wait() == 0, job.runner.stderr
    command = workload.command(job.status()["checkpoint_step"] + 5)
    job.command("amend", "--", *command)
    return command


def bring_to_an_end(job, workload, nodes=2):
    """The same, and resumes it on this machine."""
    command = put_end_near(job, workload)
    job.run(nodes)
    return command
