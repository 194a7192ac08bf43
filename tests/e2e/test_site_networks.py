"""Nodes and ledgers on machines with the mixes of network cards that sites have."""

import contextlib

import pytest
from harness import GAUNTLET, program
from harness.machines import Site, after_shell, need_namespaces, with_own_mounts

HEAT = program("heat", 64, 20)


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(Site(tmp_path)) as site:
        yield site


def behind_a_container_bridge(site, machine, n):
    site.plug(machine, "docker0", f"own{n}", "172.17.0.1/16")
    site.plug(machine, "bond0", "switch", f"10.9.0.{n}/24")


def with_a_default_route_on_the_second_card(site, machine, n):
    site.plug(machine, "eth0", f"own{n}", "192.168.7.2/24")
    site.plug(machine, "eth1", "switch", f"10.9.0.{n}/24")
    machine.ip("route add default via 10.9.0.254")


def with_cards_that_lead_nowhere(site, machine, n):
    site.plug(machine, "eth0", f"own{n}", "169.254.3.1/16")
    site.plug(machine, "eth1", f"own{n}", "10.8.0.1/24")
    machine.ip("link set eth1 down")
    machine.ip("link add guests up type bridge")
    machine.ip("address add 10.7.0.1/24 dev guests")
    site.plug(machine, "guest", f"guest{n}")
    machine.ip("link set guest master guests")
    site.plug(machine, "eth2", "switch", f"10.9.0.{n}/24")


def with_only_ipv6_between_them(site, machine, n):
    site.plug(machine, "virbr0", f"own{n}", "192.168.122.1/24")
    site.plug(machine, "eth0", "switch", f"fd09::{n}/64")


def with_another_network_on_one(site, machine, n):
    if n == 2:
        site.plug(machine, "eth0", "campus", "10.8.0.2/24")
        machine.ip("route add default via 10.8.0.254")
    site.plug(machine, "eth1", "switch", f"10.9.0.{n}/24")


@pytest.mark.parametrize(
    "wire_up, hosts, listen",
    [
        (behind_a_container_bridge, "127.0.1.1 {name}", "{name}"),
        (with_a_default_route_on_the_second_card, "127.0.0.1 {name}", "0.0.0.0"),
        (with_cards_that_lead_nowhere, "::1 {name}", "::"),
        (with_only_ipv6_between_them, "", "0.0.0.0"),
        (with_only_ipv6_between_them, "", "eth0"),
        (with_another_network_on_one, "127.0.0.1 {name}", "{name}"),
    ],
)
def test_two_machines_find_each_other(site, job, wire_up, hosts, listen):
    job.create(2, HEAT)
    for n in (1, 2):
        name = f"m{n}"
        machine = site.machine(name, hosts.format(name=name))
        wire_up(site, machine, n)
        there = dict(launcher=machine.launcher, listen=listen.format(name=name))
        if n == 1:
            job.ledger(**there)
        job.node(name, host_id=name, **there)
    assert [node.wait() for node in job.nodes.values()] == [0, 0]
    assert job.events.wait("step")["nodes"] == 2


@pytest.mark.parametrize(
    "listen, cause", [("eth0", "interface has no address"), ("10.9.0.7", "no interface here")]
)
def test_an_address_that_cannot_be_had_is_explained(site, job, listen, cause):
    machine = site.machine("m1")
    machine.ip("link add eth0 type bridge")
    job.create(1, HEAT)
    for verb in ("node", "ledger"):
        process = job.spawn(verb, launcher=machine.launcher, listen=listen)
        assert process.wait() == 1 and cause in process.stderr


def test_containers_with_one_host_name_and_one_pid_get_names_of_their_own(job):
    need_namespaces()
    job.create(2, HEAT)
    job.ledger()
    container = ("unshare", "--pid", "--kill-child", "--mount-proc")
    nodes = [job.spawn("node", launcher=container, threads=1) for _ in range(2)]
    assert [node.wait() for node in nodes] == [0, 0]


def test_containers_of_one_machine_are_one_host(job):
    need_namespaces()
    (boot := job.folder / "boot_id").write_text("of-another-machine\n")
    elsewhere = with_own_mounts(f"mount --bind {boot} /proc/sys/kernel/random/boot_id")
    job.create(4, GAUNTLET.command(pace=0.1))
    job.ledger()
    job.node("bare")
    for name, machine in ("a", ()), ("b", ()), ("far", elsewhere):
        job.node(name, launcher=(*machine, "unshare", "--uts", *after_shell(f"hostname {name}")))
    job.events.wait("saved")
    hosts = {node["name"]: node["host"] for node in job.status()["nodes"]}
    assert hosts["bare"] == hosts["a"] == hosts["b"] != hosts["far"] == "far"


def start_with_jumbo_frames(site, job, n, small_port=None, unplugged=None):
    machine = site.machine(f"m{n}")
    for network, card in enumerate(("eth0", "eth1")):
        site.plug(machine, card, f"switch{network}", f"10.9.{network}.{n}/24")
        machine.ip(f"link set {card} mtu 9000 gso_max_segs 1")
        site.closet.ip(f"link set m{n}-{card} mtu {1500 if card == small_port else 9000}")
    if unplugged:
        site.closet.ip(f"link set m{n}-{unplugged} nomaster")
    if n == 1:
        job.ledger(launcher=machine.launcher, listen="eth0")
    return job.node(
        f"n{n}", launcher=machine.launcher, host_id=machine.name, listen="eth0", bulk_listen="eth1"
    )


def test_newcomers_with_the_wrong_mtu_are_named_and_kept_out(site, job):
    job.create(2, GAUNTLET.command(pace=0.1))
    for n in (1, 2):
        start_with_jumbo_frames(site, job, n)
    job.events.wait("step")
    odd = [start_with_jumbo_frames(site, job, n, card) for n, card in ((3, "eth0"), (4, "eth1"))]
    start_with_jumbo_frames(site, job, 5)
    for node in odd:
        assert node.wait() == 1 and "MTU" in node.stderr
    for name in ("n3", "n4"):
        assert "MTU" in job.events.wait("sick", node=name)["why"]
    job.events.wait("step", nodes=3)
    assert sorted(event["node"] for event in job.events.all("joined")) == ["n1", "n2", "n5"]


def test_a_newcomer_whose_bulk_network_is_dead_is_kept_out(site, job):
    job.create(2, GAUNTLET.command(pace=0.1))
    for n in (1, 2):
        start_with_jumbo_frames(site, job, n)
    job.events.wait("step")
    odd = start_with_jumbo_frames(site, job, 3, unplugged="eth1")
    assert odd.wait() == 1 and "--bulk-listen" in odd.stderr
    assert "--bulk-listen" in job.events.wait("refused", node="n3")["why"]
    assert not job.events.all("joined", node="n3")


def test_with_one_other_machine_the_newcomer_is_not_called_sick(site, job):
    job.create(1, GAUNTLET.command(pace=0.1))
    start_with_jumbo_frames(site, job, 1, "eth0")
    job.events.wait("step")
    assert start_with_jumbo_frames(site, job, 2).wait() == 1
    assert "MTU" in job.events.wait("refused", node="n2")["why"]
