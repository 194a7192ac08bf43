"""A ledger that cannot come together again, and a newcomer that can reach only some nodes."""

import contextlib
import subprocess
import time

import pytest
from harness import GAUNTLET, wait_until
from harness.known import still_open
from harness.machines import Site


def require_to_serve(members, within_s):
    end = time.monotonic() + within_s
    while not all(member.stdout for member in members):
        if time.monotonic() > end or not all(member.running for member in members):
            pytest.fail("the ledger has not returned")
        time.sleep(0.2)


@still_open("a-ledger-whose-members-all-moved-is-stuck.md")
def test_a_ledger_returns_though_all_its_members_have_new_addresses(job):
    job.create(2, GAUNTLET.command(pace=0.1))
    for member in [job.ledger(name=f"m{n}", listen=f"127.0.0.{n}") for n in (1, 2, 3)]:
        member.kill()
    moved = [job.spawn("ledger", name=f"m{n}", listen=f"127.0.0.{n + 3}") for n in (1, 2, 3)]
    require_to_serve(moved, 130)


@still_open("an-mtu-is-tested-on-one-path.md")
def test_a_newcomer_that_loses_large_packets_to_one_member_is_named(job, tmp_path):
    job.create(2, GAUNTLET.command(pace=0.1))
    with contextlib.closing(Site(tmp_path)) as site:
        machines = [site.machine(f"m{n}") for n in (1, 2, 3)]
        for n, machine in enumerate(machines, 1):
            site.plug(machine, "eth0", "switch", f"10.9.0.{n}/24")
            machine.ip("link set eth0 mtu 9000 gso_max_segs 1")
            site.closet.ip(f"link set m{n}-eth0 mtu 9000")
        rule = "ip saddr 10.9.0.2 meta length > 1500 drop"
        table = f"table ip trunk {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run([*machines[2].launcher, "nft", table], check=True)
        there = [dict(launcher=machine.launcher, listen="eth0") for machine in machines]
        job.ledger(**there[0])
        job.node("n1", host_id="m1", **there[0])
        job.events.wait("joined")
        job.node("n2", host_id="m2", **there[1])
        job.events.wait("step")
        newcomer = job.node("n3", host_id="m3", **there[2])
        wait_until(lambda: not newcomer.running or job.events.all("joined", node="n3"), "its fate")
        with contextlib.suppress(subprocess.TimeoutExpired):
            newcomer.wait(60)
        if "MTU" not in newcomer.stderr:
            pytest.fail("the MTU was not named")
