"""Where the ledger's data lives, and what is left of it."""

import base64
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request

import pytest
from harness import GAUNTLET, Job, Process, put_end_near, wait_until
from harness.known import still_open


def bytes_in(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


@pytest.fixture
def job_on_its_own_disk(tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=2g,mode=0700", "shared", disk]
    if subprocess.run(mount, capture_output=True).returncode:
        pytest.skip("needs the right to mount a file system")
    try:
        with Job(tmp_path, path=disk / "job") as job:
            yield job
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def fill_disk_of(job):
    """Shrinks the disk to a little more than it holds, and fills the rest."""
    disk = os.statvfs(job.path)
    size = (disk.f_blocks - disk.f_bfree) * disk.f_frsize + (4 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", job.path.parent], check=True)
    subprocess.run(["dd", "if=/dev/zero", f"of={job.path.parent}/filler"], capture_output=True)
    assert os.statvfs(job.path).f_bavail == 0


def test_it_moves_off_a_full_disk(job_on_its_own_disk, assert_exact):
    job = job_on_its_own_disk
    ledger = job.start(["a", "b"], GAUNTLET.command(pace=0.1))
    job.events.wait("step")
    assert bytes_in(job.path / "ledger") > 60e6
    fill_disk_of(job)
    for visit in range(100):  # Until etcd needs more room than it had reserved.
        if "started again" in ledger.stdout:
            break
        job.node(f"visitor{visit}")
        job.wait_steady(3)
        job.release(f"visitor{visit}", wait=False)
        assert job.nodes[f"visitor{visit}"].wait() == 0
    assert "started again with its data in" in ledger.stdout
    assert bytes_in(job.path / "ledger") < 1e5

    job.node("c")
    job.wait_steady(3)
    job.nodes["b"].kill()
    assert job.events.wait("rollback")["source"] == "memory"
    assert_exact(job)


def test_damaged_data_is_replaced(running, reference):
    job = running(2)
    command = put_end_near(job, GAUNTLET)
    (job.path / "ledger/first/data/member/snap/db").write_bytes(os.urandom(1 << 16))
    job.run(2)
    assert job.digest() == reference(command)


@pytest.mark.long
def test_so_is_data_with_which_etcd_waits_for_ever(job):
    """As after a kill in the moment in which it was made."""
    job.create(1, GAUNTLET.command(5))
    ledger = job.ledger()
    ledger.signal(signal.SIGTERM)
    ledger.wait()
    logs = list(job.path.glob("ledger/first/data/member/wal/*.wal"))
    if not logs:
        pytest.skip("this disk is too small to keep the ledger's data")
    os.truncate(logs[0], 100)
    assert job.run(1).wait() == 0


def test_the_ledger_of_a_job_that_has_been_moved_exits(job):
    ledger = job.start(["a"], GAUNTLET.command(pace=0.1), failure_timeout=2)
    job.events.wait("step")
    job.command("suspend")
    job.nodes["a"].wait()
    ledger.signal(signal.SIGTERM)
    ledger.wait()
    ledger = job.ledger()
    job.path.rename(job.folder / "moved")
    assert ledger.wait() == 1 and "moved" in ledger.stderr


def test_a_member_is_not_announced_before_it_has_caught_up(job, tmp_path):
    """Whoever then takes the next member down counts on this one."""
    job.create(1, GAUNTLET.command())
    job.ledger(name="a")
    job.ledger(name="b")
    slow = tmp_path / "bin/etcd"
    slow.parent.mkdir()
    late = f'[ "$1" = --version ] || (sleep 3; touch {tmp_path}/started)'
    slow.write_text(f'#!/bin/sh\n{late}; exec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    job.ledger(name="c", env={"PATH": f"{slow.parent}:{os.environ['PATH']}"})
    assert (tmp_path / "started").exists()


@pytest.mark.parametrize("order, wiped", [("xyz", "x"), ("zxy", "xy")])
def test_the_ledger_returns_after_all_its_machines_have_restarted(job, assert_exact, order, wiped):
    job.create(2, GAUNTLET.command(pace=0.1))
    members = {name: job.ledger(name=name) for name in "xyz"}
    for name in "ab":
        job.node(name)
    job.events.wait("saved")
    for member in members.values():
        member.kill()
    for name in wiped:
        shutil.rmtree(job.path / "ledger" / name)
    for name in order:
        members[name] = job.spawn("ledger", name=name)
        time.sleep(2)
    wait_until(lambda: all(it.stdout or not it.running for it in members.values()), "the members")
    assert all(member.running for member in members.values())
    job.release("b")
    assert not job.events.all("rollback", source="start")
    assert_exact(job)


def test_a_member_that_is_gone_does_not_block_a_later_founding(job, assert_exact):
    job.create(2, GAUNTLET.command(pace=0.1))
    members = {name: job.ledger(name=name) for name in "xyz"}
    for name in "ab":
        job.node(name)
    job.events.wait("saved")
    members.pop("z").kill()
    for wiped in ("xy", "y"):
        for name in wiped:
            members[name].kill()
            shutil.rmtree(job.path / "ledger" / name)
        for name in wiped:
            members[name] = job.spawn("ledger", name=name)
        wait_until(lambda: all(it.stdout or not it.running for it in members.values()), "members")
        assert all(member.running for member in members.values())
    job.release("b")
    assert not job.events.all("rollback", source="start")
    assert_exact(job)


def test_the_ledger_returns_after_two_of_three_members_have_lost_their_data(job, assert_exact):
    job.create(2, GAUNTLET.command(pace=0.1))
    members = {name: job.ledger(name=name) for name in "xyz"}
    for name in "ab":
        job.node(name)
    job.events.wait("saved")
    for name in "xy":
        members[name].kill()
        shutil.rmtree(job.path / "ledger" / name)
    for name in "xy":
        members[name] = job.spawn("ledger", name=name)
    wait_until(lambda: all(it.stdout or not it.running for it in members.values()), "the members")
    assert all(member.running for member in members.values())
    wait_until(lambda: "was started again" in members["z"].stdout, "the third to follow")
    job.release("b")
    assert not job.events.all("rollback", source="start")
    assert_exact(job)


def test_a_finished_job_leaves_none(new_job):
    by_run, by_hand = new_job(), new_job()
    by_run.run(1, GAUNTLET.command(5))
    ledger = by_hand.start(["a"], GAUNTLET.command(5))
    by_run.digest()
    assert ledger.wait() == 0 and by_hand.status()["state"] == "finished"
    assert bytes_in(by_run.path / "ledger") == bytes_in(by_hand.path / "ledger") == 0


def free_ports(count):
    with contextlib.ExitStack() as sockets:
        servers = (socket.create_server(("127.0.0.1", 0)) for _ in range(count))
        return [sockets.enter_context(server).getsockname()[1] for server in servers]


@pytest.fixture
def site_etcd(tmp_path):
    client, peer = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    etcd = ["etcd", f"--data-dir={tmp_path}/etcd", f"--listen-peer-urls={peer}"]
    etcd += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
    server = Process(etcd, tmp_path / "etcd")
    wait_until(lambda: re.search("serving.* insecure", server.stderr), "etcd to start")
    yield client
    server.kill()


EVERYTHING = {name: base64.b64encode(b"\0").decode() for name in ("key", "range_end")}


def call(etcd, path, request):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(f"{etcd}/v3/{path}", json.dumps(request).encode(), timeout=120)


def ask(etcd, path, request):
    with call(etcd, path, request) as answer:
        return json.load(answer)


def keys_in(etcd):
    return ask(etcd, "kv/range", EVERYTHING).get("kvs", [])


def put(etcd, pairs):
    puts = [{"request_put": {"key": key, "value": value}} for key, value in pairs.items()]
    ask(etcd, "kv/txn", {"success": puts})


def last_record_in(watch):
    """Its stamp and value, each with its key, before the job took them away."""
    last = {}
    for line in watch:
        for event in json.loads(line)["result"].get("events", []):
            name = base64.b64decode(event["kv"]["key"]).split(b"/")[-1]
            if name == b"value" and event.get("type") == "DELETE":
                return last[b"stamp"], last[b"value"]
            if "value" in event["kv"]:
                last[name] = event["kv"]["key"], event["kv"]["value"]
    raise AssertionError("the job left its record in etcd")


# A frame of zstd with one raw block: term 127, state FINISHED, and a digest.
FINISHED = b"\x08\x7f\x30\x04\x8a\x01\x10" + b"0123456789abcdef"
FORGERY = b"\x28\xb5\x2f\xfd\x20%c%c\0\0" % (len(FINISHED), len(FINISHED) * 8 + 1) + FINISHED


def test_no_record_that_is_replayed_or_forged_ends_a_job(job, site_etcd, reference):
    with call(site_etcd, "watch", {"create_request": EVERYTHING}) as watch:
        assert job.run(1, GAUNTLET.command(5), etcd=site_etcd).wait() == 0
        stamp, (key, _) = finished = last_record_in(watch)
    job.command("amend", "--", *GAUNTLET.command(pace=0.1))
    put(site_etcd, dict(finished))
    job.run(1)
    forged = [stamp, (key, base64.b64encode(FORGERY).decode())]
    for nodes, record in enumerate([finished, forged], start=1):
        job.wait_steady(nodes)
        put(site_etcd, dict(record))
        job.add(1)  # A newcomer knows nothing but what it reads there.
    job.wait_steady(3)
    command = put_end_near(job, GAUNTLET)
    assert job.run(2).wait() == 0
    assert job.status()["outcome"] == reference(command)


@pytest.mark.parametrize("resume", ["run", "node", "run, with the same key"])
def test_a_backup_that_is_restored_in_place_ignores_the_later_record(
    running, site_etcd, tmp_path, resume
):
    job = running(1, etcd=site_etcd)
    job.command("suspend")
    job.runner.wait()
    backup = shutil.copytree(job.path, tmp_path / "backup", symlinks=True)
    job.command("amend", "--", *GAUNTLET.command(pace=0.05))
    job.run(1)
    job.wait_steady(1)
    job.runner.kill()
    job.runner.wait()
    job.events.close()
    for part in job.path.iterdir():
        if part.name == "credentials" and "same key" in resume:  # As `rsync` leaves it.
            shutil.rmtree(backup / part.name)
        else:
            subprocess.run(["rm", "-rf", part], check=True)
    wait_until(lambda: time.time() > (backup / "events").stat().st_mtime + 3, "the backup to age")
    shutil.copytree(backup, job.path, symlinks=True, dirs_exist_ok=True)
    process = job.node("a") if resume == "node" else job.run(1)
    wait_until(lambda: not process.running or job.status()["state"] == "running", "the resume")
    assert process.running, process.stderr


def restore_beside_later_ledger(job, backup, keep=()):
    """Stops the job, and puts back all of the backup but its ledger and the parts to `keep`."""
    job.command("suspend")
    job.runner.wait()
    job.events.close()
    kept = {"ledger", *keep}
    gone = [part for part in job.path.iterdir() if part.name not in kept]
    subprocess.run(["rm", "-rf", *gone, *(backup / name for name in kept)], check=True)
    wait_until(lambda: time.time() > (backup / "events").stat().st_mtime + 3, "the backup to age")
    shutil.copytree(backup, job.path, symlinks=True, dirs_exist_ok=True)


def told_after_a_resume(job):
    job.run(1)
    wait_until(lambda: '"rollback"' in job.command("events"), "the resume")
    return job.command("events")


@pytest.mark.parametrize("first", ["run", "amend"])
def test_so_does_one_that_met_its_private_ledger_last(running, tmp_path, first):
    job = running(1)
    job.command("checkpoint")
    backup = tmp_path / "backup"
    subprocess.run(["cp", "-a", job.path, backup])  # Files come and go while the job runs.
    restore_beside_later_ledger(job, backup)
    if first == "amend":
        job.command("amend", "--", *GAUNTLET.command(pace=0.05))
    assert '"suspended"' not in told_after_a_resume(job)


def test_also_if_it_had_just_been_amended_and_keeps_its_key(running, tmp_path):
    job = running(1)
    job.command("suspend")
    job.runner.wait()
    job.command("amend", "--", *GAUNTLET.command(pace=0.05))
    backup = shutil.copytree(job.path, tmp_path / "backup", symlinks=True)
    told_after_a_resume(job)
    restore_beside_later_ledger(job, backup, keep=["credentials"])
    assert told_after_a_resume(job).count('"suspended"') == 1


@still_open("what-other-users-can-still-do.md")
def test_another_user_of_a_sites_etcd_holds_up_no_release(running, site_etcd):
    job = running(2, etcd=site_etcd)
    member = ask(site_etcd, "maintenance/status", {})["header"]["member_id"]
    full = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member}
    ask(site_etcd, "maintenance/alarm", full)  # As when they have filled it.
    release = job.spawn("release", names="n2", wait=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        release.wait(3)
    if not job.events.all("released"):
        pytest.fail("the release waits for etcd")


@pytest.mark.parametrize("end", ["finish", "cancel", "suspend and cancel"])
def test_a_sites_etcd_is_left_as_it_was(running, site_etcd, assert_exact, end):
    job = running(2, etcd=site_etcd)
    assert keys_in(site_etcd) and site_etcd in job.refused("ledger")
    if end == "finish":
        assert_exact(job)
    for verb in ("suspend", "cancel"):
        if verb in end:
            job.command(verb)
    job.runner.wait()
    assert not keys_in(site_etcd) and not (job.path / "ledger").exists()


def pass_on_late(source, sink, delay):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(delay)
            with contextlib.suppress(BlockingIOError):
                data += source.recv(1 << 16, socket.MSG_DONTWAIT)  # The rest of that flight.
            sink.sendall(data)


def serve_from_afar(server, port, delay):
    with contextlib.suppress(OSError):
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", port))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pass_on_late, args=(*pair, delay), daemon=True).start()


def test_a_ledger_is_reached_over_a_round_trip_of_most_of_a_second(job):
    job.create(1, GAUNTLET.command())
    job.ledger()
    listing = job.path / "ledger" / "first.json"
    member = json.loads(listing.read_text())
    host, _, port = member["client_url"].rpartition(":")
    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve_from_afar, args=(server, int(port), 0.4), daemon=True).start()
        member["client_url"] = f"{host}:{server.getsockname()[1]}"
        listing.write_text(json.dumps(member))
        job.node("far")
        job.events.wait("joined")
