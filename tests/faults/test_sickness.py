"""Each sickness and each fault of a program once, in a job that computes, saves and checkpoints.

The checks judge who was named and what it cost. `campaign.py --sick` mixes these with resizes.
"""

import json
import time

import pytest
from rig.sick import POISONS, see_the_job_stop

KERNEL_TIMEOUT_S = 10


def start(new_job, **site):
    job = new_job("reef", pace=0.1, failure_timeout=4, can_sicken=True, **site)
    options = ("--save-every", 4, "--checkpoint-every", 2, "--kernel-timeout", KERNEL_TIMEOUT_S)
    job.start(5, *options).client.wait("checkpoint")
    return job


def see_it_retired(job, name, sickness):
    """A healthy node is reclaimed meanwhile. Saves and checkpoints then go on."""
    job.client.wait_until(sickness.has_landed, "the sickness to be met")
    leaver = next(other for other in reversed(job.alive()) if other != name)
    job.sigterm(leaver)
    job.client.wait_until(lambda: not {name, leaver} & {*job.alive()}, "both to exit")
    sickness.heal()
    job.settle()
    job.client.wait("saved", time.time())
    job.client.wait("checkpoint", time.time())


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
@pytest.mark.parametrize(
    "ailment", ["failing_writes", "stale_mount", "hung_mount", "hung_kernels", "crashing_kernels"]
)
def test_a_working_node_falls_sick(new_job, victim, ailment):
    job = start(new_job)
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    see_it_retired(job, name, job.faults.sicken(name, ailment))
    assert all(event["source"] == "memory" for event in job.client.events("rollback"))


@pytest.mark.parametrize("ailment", ["hung_mount", "stale_mount"])
def test_a_coordinator_whose_disk_fails_finds_the_ledger_again(new_job, ailment):
    """A call to the ledger fails, so its address and the credentials are needed once more."""
    job = start(new_job)
    name = job.coordinator()
    wake = job.faults.pause_ledger()
    sickness = job.faults.sicken(name, ailment)
    job.sigterm(job.followers()[0])
    time.sleep(8)
    wake()
    see_it_retired(job, name, sickness)


@pytest.mark.parametrize("ailment", ["hung_mount", "stale_mount"])
def test_a_coordinator_whose_disk_fails_resigns_though_the_ledger_may_move(new_job, ailment):
    """As under Slurm, where an answer of the ledger's counts only if JOB still names its sender."""

    def let_the_ledger_move(_):
        listing = job.path / "ledger" / "first.json"
        listing.write_text(json.dumps(json.loads(listing.read_text()) | {"may_move": True}))

    job = new_job("reef", pace=0.1, failure_timeout=4, can_sicken=True)
    job.start(5, "--save-every", 4, "--checkpoint-every", 2, prepare=let_the_ledger_move)
    job.client.wait("checkpoint")
    name = job.coordinator()
    see_it_retired(job, name, job.faults.sicken(name, ailment))
    assert all(event["source"] == "memory" for event in job.client.events("rollback"))


def test_a_node_whose_disk_hangs_is_handed_the_role_before_it_has_needed_the_ledger(new_job):
    job = new_job("reef", pace=0.1, failure_timeout=4, can_sicken=True)
    job.create(1, "--save-every", 4, "--checkpoint-every", 1000)
    (first,) = job.grant(1)
    job.client.wait("step")
    (heir,) = job.grant(1)
    job.settle()
    job.grant(3)
    job.settle()
    sickness = job.faults.sicken(heir, "hung_mount")
    job.sigterm(first)
    job.client.wait_until(lambda: not {first, heir} & {*job.alive()}, "both to exit")
    assert sickness.has_landed()
    sickness.heal()
    job.client.wait("saved", time.time())
    assert [event["node"] for event in job.client.events("sick")] == [heir]


def test_a_node_that_is_fenced_off_while_its_mount_hangs_gives_its_machine_back(new_job):
    job = new_job("reef", pace=0.1, mbit=200, failure_timeout=4, can_sicken=True)
    job.start(4, "--save-every", 4, "--checkpoint-every", 0, "--release-within", 40)
    job.client.wait("saved")
    name = job.followers()[0]
    sickness = job.faults.sicken(name, "hung_mount")
    heal = job.faults.partition([name])
    job.client.wait("lost", node=name)
    job.client.wait("repaired")
    job.steps(20)
    heal()
    job.client.wait_until(lambda: name not in job.alive(), "the node to exit")
    assert "check its mount" in (job.folder / f"{name}.log").read_text()
    sickness.heal()
    job.settle()


@pytest.mark.parametrize("ailment", ["odd_library", "odd_rounding", "odd_kernels", "hung_kernels"])
def test_a_newcomer_is_sick(new_job, ailment):
    job, dealt = start(new_job), []
    (name,) = job.grant(1, prepare=lambda name: dealt.append(job.faults.sicken(name, ailment)))
    see_it_retired(job, name, dealt[0])
    assert not job.client.events("rollback")


def test_a_newcomer_that_computed_wrongly_gets_no_tile_in_a_recovery(new_job):
    job, dealt = start(new_job), []
    job.grant(1, prepare=lambda name: dealt.append(job.faults.sicken(name, "odd_kernels")))
    job.client.wait("resize_abort")
    killed = job.faults.kill(*job.layout()["holders"][0])
    job.client.wait("step", job.client.wait("rollback", killed - 1, source="checkpoint")["t"])
    job.steps(5)
    dealt[0].heal()


@pytest.mark.parametrize("ailment", ["failing_reads", "flipped_reads"])
def test_one_bad_reader_costs_no_checkpoint(new_job, ailment):
    job, dealt = start(new_job), []
    job.suspend()
    suspended = job.client.wait("suspended")
    (name,) = job.grant(1, prepare=lambda name: dealt.append(job.faults.sicken(name, ailment)))
    job.grant(4)
    assert job.resumed_from(suspended["t"]) == ("checkpoint", suspended["step"])
    see_it_retired(job, name, dealt[0])


@pytest.mark.parametrize("ailment", POISONS)
def test_a_poison_tile_stops_the_job_until_it_is_mended(new_job, ailment):
    job, began = start(new_job), time.time()
    job.client.failures_expected = 1
    # No node may pass the superstep while the charts are being written.
    wake = job.faults.pause(job.followers()[0])
    poison = job.faults.trouble(ailment, job.client.poll("status")["step"] + 50)
    wake()
    stopped = see_the_job_stop(job, ailment, began)
    assert poison.has_landed()
    poison.heal()
    job.grant(5)
    assert job.resumed_from(stopped)[0] == "checkpoint"


@pytest.mark.parametrize("ailment", ["long_kernel", "slow_between"])
def test_a_slow_program_is_nobodys_fault(new_job, ailment):
    job = start(new_job)
    slowness = job.faults.trouble(ailment, 1.5e6 * job.failure_timeout, [job.coordinator()])
    job.client.wait_until(slowness.has_landed, "the slow call")
    job.steps(3)
    slowness.heal()
    assert not job.client.events("rollback")


def test_an_idle_newcomer_is_no_witness_against_a_part_that_crawls(new_job):
    """It has no part of the checkpoint, so it finds its trial and its part of a snapshot quick."""
    job = new_job("marsh", failure_timeout=2, can_sicken=True)
    job.start(3, "--checkpoint-every", 2)
    slowness = job.faults.trouble("slow_store", 2e4)
    job.client.wait_until(slowness.has_landed, "a part to be begun")
    job.grant(1)
    time.sleep(12)
    slowness.heal()
    job.client.wait("checkpoint", time.time())
    assert not job.client.events("sick")
