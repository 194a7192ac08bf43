"""Logging in to a site's etcd, and what is said when the private one does not start.

These use whichever etcd is first on the PATH.
"""

import base64
import json
import os
import shutil
import socket
import time
import urllib.request
from pathlib import Path

import pytest
from harness import HEAT, Process, wait_until

PASSWORD = 'pass: "wörd" \\ 7fQx'


def free_url():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"http://127.0.0.1:{server.getsockname()[1]}"


class SiteEtcd:
    """Its user `geo` may use /bellows/geo/, and `reader` may only read."""

    def __init__(self, folder, *flags):
        self.url, self._folder, self._has_users = free_url(), folder, False
        self._command = ["etcd", f"--data-dir={folder}/etcd", "--bcrypt-cost=4", *flags]
        self._command += [f"--listen-peer-urls={free_url()}", f"--listen-client-urls={self.url}"]
        self._command += [f"--advertise-client-urls={self.url}"]

    def __enter__(self):
        self.start()
        for user, rights in ("root", None), ("geo", "READWRITE"), ("reader", "READ"):
            self.as_root("auth/user/add", name=user, password=PASSWORD)
            self.as_root("auth/role/add", name=user)
            self.as_root("auth/user/grant", user=user, role=user)
            key, end = (base64.b64encode(f"/bellows/{user}{c}".encode()).decode() for c in "/0")
            if rights:
                permission = {"permType": rights, "key": key, "range_end": end}
                self.as_root("auth/role/grant", name=user, perm=permission)
        self.require_login(True)
        return self

    def __exit__(self, *_):
        self.server.kill()

    def start(self):
        self.server = Process(self._command, self._folder / "etcd")
        wait_until(self._answers, "etcd to start")

    def require_login(self, is_required):
        self.as_root("auth/enable" if is_required else "auth/disable")
        self._has_users = is_required

    def as_root(self, path, **request):
        headers = {}
        if self._has_users:
            login = self._ask("auth/authenticate", {"name": "root", "password": PASSWORD}, {})
            headers["Authorization"] = login["token"]
        return self._ask(path, request, headers)

    def _answers(self):
        assert self.server.running, self.server.stderr
        try:
            return self.as_root("kv/range", key="AA==")
        except OSError:
            return None

    def _ask(self, path, request, headers):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        body = json.dumps(request).encode()
        post = urllib.request.Request(f"{self.url}/v3/{path}", body, headers)
        with direct.open(post, timeout=30) as answer:
            return json.load(answer)


@pytest.fixture
def password_file(tmp_path):
    (tmp_path / "password").write_bytes(f"{PASSWORD}\r\n".encode("utf-8-sig"))
    return tmp_path / "password"


def resize(job):
    """It takes the ledger, from a node that is running, from a new one and from a command."""
    (name,) = job.add(1)
    job.wait_steady(2)
    job.release(name)


def test_a_job_logs_in_and_shows_its_password_nowhere(
    running, tmp_path, password_file, assert_exact
):
    with SiteEtcd(tmp_path) as etcd:
        job = running(1, etcd=etcd.url, etcd_user="geo", etcd_password_file=password_file)
        password_file.unlink()
        etcd.server.kill()  # It forgets all tokens.
        etcd.start()
        resize(job)
        pids = job.runner.pid, job.status()["nodes"][0]["pid"]
        seen = [Path(f"/proc/{pid}/{part}") for pid in pids for part in ("cmdline", "environ")]
        assert not [file for file in seen if b"7fQx" in file.read_bytes()]
        assert_exact(job)
        assert "kvs" not in etcd.as_root("kv/range", key="AA==", range_end="AA==")
    files = filter(Path.is_file, job.folder.rglob("*"))
    (kept,) = (file for file in files if b" 7fQx" in file.read_bytes())
    assert kept == job.path / "etcd-password" and kept.stat().st_mode & 0o777 == 0o600


def test_a_job_outlives_its_tokens_and_what_the_site_changes(running, tmp_path, password_file):
    (tmp_path / "secret").write_text("signs the tokens" * 4)
    tokens = f"--auth-token=jwt,priv-key={tmp_path}/secret,sign-method=HS256,ttl=3s"
    with SiteEtcd(tmp_path, tokens) as etcd:
        job = running(1, etcd=etcd.url, etcd_user="geo", etcd_password_file=password_file)
        time.sleep(3)
        resize(job)
        etcd.as_root("auth/user/add", name="another group", password="theirs")
        resize(job)
        etcd.as_root("auth/user/changepw", name="geo", password="a new one")
        logs = list(job.path.glob("logs/n*.log"))
        wait_until(lambda: any("password" in log.read_text() for log in logs), "a node to say why")
        (job.path / "etcd-password").write_text("a new one\n")
        resize(job)
        for is_required in False, True:
            etcd.require_login(is_required)
            resize(job)


def test_create_says_why_it_is_not_let_in(job, tmp_path, password_file):
    def refusal(user=None, file=None, url=None):
        options = {"etcd": url or etcd.url, "etcd_user": user, "etcd_password_file": file}
        line = job.refused("create", "--", *HEAT.command(), nodes=1, **options)
        assert "7fQx" not in line and not job.path.exists()
        return line

    (tmp_path / "wrong").write_text("not 7fQx")
    (tmp_path / "two").write_text(f"geo\n{PASSWORD}\n")
    with SiteEtcd(tmp_path) as etcd:
        assert "give --etcd-user" in refusal()
        assert "requires --etcd-password-file" in refusal("geo")
        assert "invalid user ID or password" in refusal("geo", tmp_path / "wrong")
        assert "read and write under /bellows/reader/" in refusal("reader", password_file)
        assert "No such file" in refusal("geo", tmp_path / "absent")
        assert "as one line" in refusal("geo", tmp_path / "two")
        assert "would show in logs" in refusal(url=etcd.url.replace("//", "//geo:7fQx@"))
        unsafe = etcd.url.replace("127.0.0.1", "0.0.0.0")  # The same etcd, by another name.
        assert "in the clear" in refusal("geo", password_file, unsafe)


@pytest.mark.parametrize(
    "script, cause",
    [
        ('exec {etcd} --no-such-flag "$@"', "not defined: -no-such-flag; see"),
        ("exec {etcd} --logger=zap --data-dir=/dev/null/data", "not a directory; see"),
        ('ulimit -v 1800000; exec {etcd} "$@"', "check `ulimit -v`"),
        ("exit 7", "exit code 7"),
        ("echo etcd Version: 3.3.25", "3.4 or later"),
    ],
)
def test_the_cause_is_given_when_etcd_does_not_start(job, tmp_path, monkeypatch, script, cause):
    job.create(1, HEAT.command())
    (job.path / "logs/ledger-first.log").write_text("panic: of an earlier run\n")
    stand_in = tmp_path / "etcd"
    stand_in.write_text(f"#!/bin/sh\n{script.format(etcd=shutil.which('etcd'))}\n")
    stand_in.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert cause in job.refused("ledger")
