"""The main job, in three racks, through all that befalls it at a site."""

import itertools

import pytest
import strict


@pytest.mark.parametrize("with_coordinator", [False, True])
def test_kestrel_never_goes_back_behind_a_save(new_job, with_coordinator):
    """The fixture ends the job, and holds its digest against that of one undisturbed process."""
    job, racks = new_job("kestrel", pace=1), itertools.cycle("abc")

    def house(name):
        job.nodes[name].rack = next(racks)

    def nodes_in(rack):
        return [name for name in job.alive() if job.nodes[name].rack == rack]

    def release(names):
        job.release(names)
        for name in names:
            job.client.wait("released", node=name)
        job.client.wait_until(lambda: not set(names) & set(job.alive()), "the leavers to exit")

    def crash(*names):
        earlier = len(job.client.events("rollback"))
        job.faults.kill(*names)
        job.client.wait_until(lambda: job.client.events("rollback")[earlier:], "a rollback")
        job.settle()

    def grant(count):
        job.grant(count, prepare=house)
        job.settle()

    job.start(6, prepare=house)
    grant(6)
    release(nodes_in("b")[:1])
    crash(job.followers()[-1])
    grant(3)
    # Most of the job goes, and leaves the racks uneven. A crash follows before the next save.
    release(nodes_in("a")[:-3] + nodes_in("b")[:-1] + nodes_in("c")[:-1])
    crash(nodes_in("a")[0])
    grant(6)
    crash(job.coordinator())
    release(nodes_in("c")[:1])
    home = job.nodes[job.coordinator()].rack
    crash(*nodes_in(next(rack for rack in "abc" if (rack == home) == with_coordinator)))

    rollbacks = job.client.events("rollback")
    assert len(rollbacks) >= 4
    for rollback in rollbacks:
        saved = max(e["step"] for e in job.client.events("saved") if e["t"] < rollback["t"])
        assert rollback["source"] == "memory" and rollback["step"] >= saved
    record = strict.Record(strict.read(job.notes.path))
    assert list(strict.apartness.copies_are_apart(record)) == []


def test_uneven_racks_leave_no_tile_only_on_preemptible_nodes(new_job):
    job = new_job("kestrel", pace=1)
    places = iter([("a", False), ("b", False), *[("a", True)] * 5, *[("b", True)] * 2])

    def house(name):
        job.nodes[name].rack, is_preemptible = next(places)
        job.nodes[name].options = ("--preemptible",) * is_preemptible

    job.start(9, "--no-balancing", prepare=house)
    if any(all(job.nodes[name].options for name in names) for names in job.layout()["holders"]):
        pytest.fail("one preemption would take both copies of a tile")


def test_one_small_node_leaves_no_tile_only_on_preemptible_nodes(new_job):
    job = new_job("kestrel", pace=1)
    options = iter([(), ("--memory", "20M"), *[("--preemptible",)] * 6])

    def house(name):
        job.nodes[name].options = next(options)

    job.start(8, "--no-balancing", prepare=house)
    extras = {name for name, node in job.nodes.items() if "--preemptible" in node.options}
    assert not [names for names in job.layout()["holders"] if set(names) <= extras]
