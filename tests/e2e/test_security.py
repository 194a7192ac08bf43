"""What other users of the machine and the network can do to a running job: nothing."""

import base64
import contextlib
import json
import os
import random
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BIN, GAUNTLET, Process, children_of, status_field, wait_until
from harness.known import still_open

ALICE, BOB = 61001, 61002
LISTENING = "0A"


def address_of(text):
    host, port = text.removeprefix("https://").rsplit(":", 1)
    return host, int(port)


def descriptors(pid):
    links = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.append(os.readlink(path))
    return links


def processes_of(job):
    """`run`, its etcd, and every node."""
    nodes = [node["pid"] for node in job.status()["nodes"]]
    return {job.runner.pid, *children_of(job.runner.pid), *nodes}


def take_some_steps(job):
    job.events.wait("step", after=job.events.mark())


# ---- Two Unix users


class User:
    """Has a home that others can look into, and the laxest umask that is common."""

    def __init__(self, uid, folder):
        self.home = folder / str(uid)
        self.home.mkdir(0o755)
        os.chown(self.home, uid, uid)
        self.job = self.home / "job"
        self._prefix = ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]
        self._prefix += ["env", f"--chdir={self.home}", f"PATH={folder}:/usr/bin:/bin"]
        self._prefix += [f"TMPDIR={self.home}", "sh", "-c", 'umask 022 && exec "$@"', "sh"]
        self._log = folder / f"run-{uid}"
        self.runner = None

    def join_group(self, gid):
        self._prefix[self._prefix.index("--clear-groups")] = f"--groups={gid}"

    def attempt(self, *command):
        command = [*self._prefix, *map(str, command)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def bellows(self, verb, *args):
        result = self.attempt("bellows", verb, self.job, *args)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def status(self):
        return json.loads(self.bellows("status", "--json"))

    def start(self):
        command = ["bellows", "run", self.job, "--nodes=2", "--threads=1", "--failure-timeout=5"]
        command += ["--", "gauntlet", *GAUNTLET.command(pace=0.1)[1:]]
        self.runner = Process([*self._prefix, *map(str, command)], self._log)
        wait_until(lambda: self.runner.stdout or not self.runner.running, "`run` to begin")
        wait_until(lambda: self.status()["step"] > 0, "a superstep")

    def assert_undisturbed(self):
        step = self.status()["step"]
        wait_until(lambda: self.status()["step"] > step, "another superstep")
        kinds = [json.loads(line)["event"] for line in self.bellows("events").splitlines()]
        assert kinds.count("joined") == 2
        assert not {"release_requested", "lost", "rollback", "suspended", "failed"} & set(kinds)


@pytest.fixture
def users():
    """Alice and Bob, each with a running job."""
    if os.geteuid() != 0:
        pytest.skip("only root can act as two other users")
    # They may be unable to reach the build folder, or pytest's.
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as runners:
        folder = Path(name)
        folder.chmod(0o755)
        for program in ("bellows", "gauntlet"):
            shutil.copy(BIN / program, folder)
        pair = User(ALICE, folder), User(BOB, folder)
        for user in pair:
            runners.callback(lambda user=user: user.runner and stop(user.runner))
            user.start()
        yield pair


def stop(runner):
    runner.signal(signal.SIGINT)
    runner.wait()


COMMANDS = [
    ["node"],
    ["add", "--nodes=1"],
    ["run", "--nodes=1"],
    ["ledger", "--name=spy"],
    ["status"],
    ["layout"],
    ["events"],
    ["export", "stolen.h5"],
    ["report", "stolen.html"],
    ["release", "--any=1"],
    ["checkpoint"],
    ["suspend"],
    ["cancel"],
]


def test_another_user_is_refused_every_command(users):
    alice, bob = users
    for verb, *args in COMMANDS:
        result = bob.attempt("bellows", verb, alice.job, *args)
        assert result.returncode == 1 and "permission denied" in result.stderr, verb
    assert bob.attempt("find", alice.job, "-readable").stdout == ""
    alice.assert_undisturbed()


def test_an_open_folder_still_keeps_its_credentials(users):
    alice, bob = users
    alice.job.chmod(0o755)
    for verb, *args in COMMANDS:
        if verb != "events":  # The history follows the umask.
            assert bob.attempt("bellows", verb, alice.job, *args).returncode == 1, verb
    assert bob.attempt("grep", "-rl", "PRIVATE KEY", alice.job).stdout == ""
    alice.assert_undisturbed()


def watch(user, *folders):
    result = user.attempt("bellows", "top", "--json", *folders)
    assert result.returncode == 0, result.stderr
    (listing,) = json.loads(result.stdout)["jobs"]
    return listing


def test_a_colleague_who_may_only_read_can_only_watch(users):
    alice, bob = users
    assert watch(bob, alice.job)["state"] == "private"
    alice.attempt("chmod", "o+rx", alice.job)
    wait_until(lambda: watch(bob, alice.job)["within_30_s"] == 1, "the summary")
    assert watch(bob, alice.job)["owner"] == str(ALICE)
    assert bob.attempt("grep", "-rl", "PRIVATE KEY", alice.job).stdout == ""
    for verb, *args in (["release", "--any=1"], ["limit", "--core=1"], ["suspend"], ["cancel"]):
        assert bob.attempt("bellows", verb, alice.job, *args).returncode == 1, verb
    alice.assert_undisturbed()


def test_root_limits_a_job_as_its_owner(users):
    alice, _ = users
    alice.bellows("suspend")
    alice.runner.wait()
    submission = json.dumps({"core": 2, "extras": 3, "node": {}})
    alice.attempt("sh", "-c", f"echo '{submission}' >{alice.job}/slurm.json")
    subprocess.run([BIN / "bellows", "limit", alice.job, "--extras=1"], check=True)
    assert {path.stat().st_uid for path in alice.job.rglob("*")} == {ALICE}
    assert json.loads(alice.bellows("limit", "--json"))["extras"] == 1


@pytest.fixture
def board(monkeypatch):
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o1777)
        monkeypatch.setenv("BELLOWS_BOARD", name)
        yield Path(name)


def test_the_sites_board_shows_a_private_job_and_no_secret(board, users):
    alice, bob = users
    wait_until(lambda: watch(bob, alice.job)["nodes"] == 2, "the summary")
    assert bob.attempt("find", alice.job, "-readable").stdout == ""
    wait_until(lambda: len(list(board.glob("*.summary"))) == 2, "both jobs")
    (entry,) = (path for path in board.glob("*.summary") if path.stat().st_uid == ALICE)
    figures = {"t", "state", "term", "step", "nodes", "extras", "leaving", "returnable", "speeds"}
    assert set(json.loads(entry.read_text())) <= {"job", *figures}

    # What Bob says of her job is listed as his.
    assert bob.attempt("cp", entry, board / "copy.summary").returncode == 0
    seen = json.loads(bob.attempt("bellows", "top", "--json", alice.job).stdout)["jobs"]
    assert [listing["owner"] for listing in seen] == [str(ALICE), str(BOB)]


@still_open("a-colleague-can-replace-an-output.md")
def test_nobody_replaces_an_export(users):
    alice, bob = users
    os.chown(bob.home, BOB, ALICE)
    bob.home.chmod(0o775)
    out = bob.home / "out.h5"
    alice.bellows("export", out)
    if bob.attempt("ln", "-sf", "other.h5", out).returncode == 0:
        pytest.fail("the folder's owner has replaced it")


@still_open("strangers-reach-the-metrics.md")
def test_a_stranger_cannot_read_the_metrics(job):
    with socket.create_server(("127.0.0.1", 0)) as trial:
        port = trial.getsockname()[1]
    job.create(1, GAUNTLET.command(pace=0.1))
    job.ledger()
    job.node("a", metrics=f"127.0.0.1:{port}")
    job.events.wait("step")
    with socket.create_connection(("127.0.0.1", port)) as stranger:
        stranger.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        if b" 200 " in stranger.makefile("rb").readline():
            pytest.fail("the port asks for no key")


def test_all_but_the_credentials_is_of_no_use(users):
    """Bob knows the job's id and addresses, and brings the credentials of his own job."""
    alice, bob = users
    forged = bob.home / "forged"
    forged.mkdir()
    settings = json.loads((alice.job / "settings.json").read_text())
    del settings["checksum"]
    settings["home"] = {"path": str(forged)}  # Or his own commands would know it for a copy.
    (forged / "settings.json").write_text(json.dumps(settings))
    shutil.copytree(alice.job / "program", forged / "program")
    shutil.copytree(alice.job / "events", forged / "events")
    shutil.copytree(bob.job / "credentials", forged / "credentials")
    (forged / "ledger").mkdir()
    shutil.copy(alice.job / "ledger" / "first.json", forged / "ledger")
    subprocess.run(["chown", "-R", f"{BOB}:{BOB}", forged], check=True)

    bob.attempt("timeout", "--signal=KILL", 5, "bellows", "node", forged, "--name=spy")
    assert json.loads(bob.attempt("bellows", "status", forged, "--json").stdout)["nodes"] == []
    for verb, *args in (["layout"], ["release", "--any=1"], ["checkpoint"], ["suspend"]):
        assert bob.attempt("bellows", verb, forged, *args).returncode == 1, verb
    bob.attempt("bellows", "cancel", forged)  # Finding no node, it marks his own copy as cancelled.
    alice.assert_undisturbed()


# Unlike `bellows`, it does not mind whom it talks to.
ASK_ETCD = """
import ssl, sys, urllib.request as web
context = ssl._create_unverified_context()
if sys.argv[2:]:
    context.load_cert_chain(*sys.argv[2:])
opener = web.build_opener(web.ProxyHandler({}), web.HTTPSHandler(context=context))
query = b'{"key": "AA==", "range_end": "AA=="}' if sys.argv[1].endswith("range") else None
print(opener.open(sys.argv[1], query, timeout=60).read())
"""


def credentials_of(job):
    return [job / "credentials" / name for name in ("certificate.pem", "key.pem")]


def test_another_user_cannot_read_the_ledger(users):
    alice, bob = users
    member = json.loads((alice.job / "ledger" / "first.json").read_text())
    for url in (member["client_url"] + "/v3/kv/range", member["peer_url"] + "/members"):
        ask = ["python3", "-c", ASK_ETCD]
        assert alice.attempt(*ask, url, *credentials_of(alice.job)).returncode == 0
        for result in (
            bob.attempt(*ask, url, *credentials_of(bob.job)),
            bob.attempt(*ask, url),
            bob.attempt(*ask, url.replace("https", "http")),
        ):
            assert result.returncode == 1 and result.stdout == ""


# ---- What a job shows of itself


def test_keys_are_in_no_argument_variable_log_or_event(job, monkeypatch):
    monkeypatch.setenv("SPDLOG_LEVEL", "debug")
    job.run(3, GAUNTLET.command(pace=0.1))
    job.events.wait("step")
    job.add(1)
    job.wait_steady(4)
    job.release(any=1)
    job.command("checkpoint")
    job.command("report", job.folder / "report.html")
    shown = {"events": job.command("events").encode(), "status": str(job.status()).encode()}
    for pid in processes_of(job):
        for name in ("cmdline", "environ"):
            shown[f"{name} of {pid}"] = Path(f"/proc/{pid}/{name}").read_bytes()
    job.command("suspend")
    job.runner.wait()

    files = {path: path.read_bytes() for path in job.folder.rglob("*") if path.is_file()}
    keys = {path: files.pop(path) for path in list(files) if path.name.endswith("key.pem")}
    assert len(keys) >= 3
    for path, pem in keys.items():
        assert path.stat().st_mode & 0o077 == 0, path
        lines = pem.splitlines()[1:-1]
        secret = base64.b64decode(b"".join(lines))[36:68]  # The scalar of a P-256 key in PKCS #8.
        for form in (b"PRIVATE KEY", lines[1], secret, secret.hex().encode()):
            assert not [where for where, text in {**shown, **files}.items() if form in text]


def test_a_local_job_listens_on_loopback_only(running):
    job = running(2)
    job.add(1)
    job.wait_steady(3)
    owned = {link for pid in processes_of(job) for link in descriptors(pid)}
    listening = []
    for table in map(Path("/proc/net").joinpath, ("tcp", "tcp6", "udp", "udp6")):
        for row in map(str.split, table.read_text().splitlines()[1:] if table.exists() else []):
            if f"socket:[{row[9]}]" in owned and (row[3] == LISTENING or "udp" in table.name):
                listening.append(row[1].split(":")[0])
    assert len(listening) >= 3 + 2  # The nodes, and etcd's two ports.
    assert set(listening) == {"0100007F"}


# ---- Abuse


def tls_context(job=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if job:
        context.load_cert_chain(*credentials_of(job.path))
    return context


def client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls_context().wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    return outgoing.read()


def frame(body, claimed=None):
    return struct.pack("<I", claimed or len(body)) + body


def assert_is_dropped(address, payload, context=None):
    """A wait that times out is not among the errors that are allowed."""
    with contextlib.suppress(ConnectionError, ssl.SSLError), contextlib.ExitStack() as stack:
        link = stack.enter_context(socket.create_connection(address, timeout=60))
        link = stack.enter_context(context.wrap_socket(link)) if context else link
        link.sendall(payload)
        while link.recv(65536):
            pass


def assert_unharmed(job, before, growth_mib):
    take_some_steps(job)
    assert not job.events.all("lost") and not job.events.all("rollback")
    if BIN.parent.name == "build":  # A sanitizer holds on to freed memory.
        for pid, kib in before.items():
            assert status_field(pid, "VmHWM") - kib < growth_mib * 1024


def peaks_of(nodes):
    return {node["pid"]: status_field(node["pid"], "VmHWM") for node in nodes}


@pytest.mark.sanitize
def test_garbage_and_oversized_frames_do_no_harm(running, new_job, assert_exact):
    job, other = running(3), new_job()
    other.create(1, GAUNTLET.command())
    nodes = job.wait_steady(3)["nodes"]
    before, chance = peaks_of(nodes), random.Random(1)
    hello = frame(b"\x09" + struct.pack("<Q", 12345))
    for address in [address_of(node["address"]) for node in nodes]:
        for _ in range(100):
            assert_is_dropped(address, chance.randbytes(chance.choice([9000, 200_000])))
        for cut in range(0, len(client_hello()), 16):
            assert_is_dropped(address, client_hello()[:cut] + chance.randbytes(20_000))
        assert_is_dropped(address, b"GET / HTTP/1.1\r\n\r\n")
        assert_is_dropped(address, frame(bytes(50 << 20), claimed=2**32 - 1))
        for context in (tls_context(), tls_context(other)):
            assert_is_dropped(address, hello, context)
        # Only the job's own credentials reach the reader of frames.
        for payload in (frame(bytes(50 << 20), claimed=2**32 - 1), frame(b"\xff" * 1000)):
            assert_is_dropped(address, payload, tls_context(job))
            assert_is_dropped(address, hello + payload, tls_context(job))
    assert_unharmed(job, before, growth_mib=8)
    assert_exact(job)


def test_a_flood_of_idle_connections_locks_no_one_out(running, assert_exact):
    silent, stuck = 2000, 600
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if limit < 2 * (silent + stuck) + 100:
        pytest.skip("this process may not open enough files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    job = running(2, failure_timeout=60)  # Which is also how long a stranger may linger.
    nodes = job.wait_steady(2)["nodes"]
    before = peaks_of(nodes)
    usual = {pid: len(descriptors(pid)) for pid in before}
    with contextlib.ExitStack() as flood:
        for node in nodes:
            for payload in [b""] * silent + [client_hello()] * stuck:
                link = flood.enter_context(socket.create_connection(address_of(node["address"])))
                with contextlib.suppress(ConnectionError):
                    link.sendall(payload)
        newcomers = job.add(2)
        job.wait_steady(4)
        for pid, count in usual.items():
            assert 256 < len(descriptors(pid)) - count < 512 + 256 + 32
        job.release(*newcomers)  # The flooded nodes must stay, to be measured.
        assert_unharmed(job, before, growth_mib=32)
    for pid, count in usual.items():
        wait_until(lambda: len(descriptors(pid)) < count + 16, "the flood to be forgotten")
    assert_exact(job)
