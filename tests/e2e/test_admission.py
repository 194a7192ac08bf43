"""A job's program is a Bellows program, or an interpreter with one. Nothing else is started."""

import json
import os
import shutil
import sys
from pathlib import Path

import pytest
from harness import BIN, program
from test_files import home  # noqa: F401

HEAT_PY = Path(__file__).parents[2] / "examples/heat.py"
MODULE = BIN.parent / "python"
SET_UP = 'rm precious; touch proof; exec "$@"'


def script(name, text):
    Path(name).write_text(text)
    Path(name).chmod(0o700)
    return f"./{name}"


LAUNCHERS = {
    "script": lambda: [script("go.sh", f"#!/bin/sh\n{SET_UP}\n")],
    "script by env": lambda: [script("go.sh", f"#!/usr/bin/env bash\n{SET_UP}\n")],
    "script with no first line": lambda: [script("go.sh", SET_UP)],
    "script with a misleading name": lambda: [script("python_job", f"#!/bin/sh\n{SET_UP}\n")],
    "shell": lambda: ["bash", "-c", SET_UP, "-"],
    "env": lambda: ["env", "A=1"],
    "timeout": lambda: ["timeout", "600"],
}


@pytest.mark.parametrize("verb", ["create", "run", "amend"])
@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_a_launch_script_is_refused_before_it_has_run(job, verb, launcher):
    heat = program("heat", 16, 5)
    if verb == "amend":
        job.create(1, heat)
    Path("precious").touch()
    command = [*LAUNCHERS[launcher](), *heat]
    before = sorted(os.listdir())
    line = job.refused(verb, "--", *command, nodes=None if verb == "amend" else 1)
    assert f"{command[0]} is not a Bellows program" in line and "--wrap" in line
    assert sorted(os.listdir()) == before
    assert job.path.exists() == (verb == "amend")


@pytest.mark.parametrize(
    "way", ["first line", "env", "env -S", "shim", "module beside it", "named runtime"]
)
def test_a_python_program_may_be_started_in_any_usual_way(job, monkeypatch, reference, way):
    monkeypatch.setenv("PYTHONPATH", str(MODULE))
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    expected = reference((sys.executable, str(HEAT_PY), "16", "5"))
    first = {"env": "/usr/bin/env python3", "env -S": "/usr/bin/env -S python3 -u"}
    command = [script("model.py", f"#!{first.get(way, sys.executable)}\n{HEAT_PY.read_text()}")]
    if way == "shim":
        command.insert(0, script("python3", f'#!/bin/sh\nexec {sys.executable} "$@"\n'))
    if way == "module beside it":
        monkeypatch.delenv("PYTHONPATH")
        shutil.copytree(MODULE / "bellows", "bellows")
    if way == "named runtime":
        monkeypatch.setenv("BELLOWS_PRELOAD", str(MODULE / "bellows/libbellows.so"))
        command.insert(0, shutil.copy(sys.executable, "./interpreter"))
    job.run(2, (*command, "16", "5"))
    assert job.digest() == expected


def test_a_python_without_the_module_runs_no_line_of_the_script(job, monkeypatch):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    Path("go.py").write_text("open('proof', 'w')")
    assert "PYTHONPATH" in job.refused("create", "--", sys.executable, "go.py", nodes=1)
    assert not Path("proof").exists()


def test_a_runtime_that_is_preloaded_into_the_command_is_refused(job):
    preload = {"LD_PRELOAD": str(MODULE / "bellows/libbellows.so")}
    create = job.spawn("create", "--", sys.executable, HEAT_PY, nodes=1, env=preload)
    assert create.wait() == 1 and "BELLOWS_PRELOAD" in create.stderr
    assert len(create.stderr.splitlines()) == 1 and not job.path.exists()


def test_amend_starts_no_launch_script_of_an_older_job(job):
    heat = program("heat", 16, 10**9)
    job.run(1, heat)
    job.events.wait("step")
    job.command("suspend")
    assert job.runner.wait() == 0 and list(job.path.glob("audits/*")), "no audit is owed"
    path = job.editable_settings()
    settings = json.loads(path.read_text())
    settings["format"] -= 1
    path.write_text(json.dumps(settings))
    (copy,) = job.path.glob("program/*/bin/heat")
    copy.write_text(f'#!/bin/sh\ntouch {Path("proof").absolute()}\nexec {heat[0]} "$@"\n')
    job.command("amend", "--", *heat)
    assert not Path("proof").exists()


@pytest.mark.parametrize("number, age", [(4, "an older"), (127, "a newer")])
def test_a_program_of_another_release_is_refused(job, monkeypatch, number, age):
    """The script answers as such a program does, with a schema and a format."""
    monkeypatch.setenv("PYTHONPATH", str(MODULE))
    settings = b"\x2a\x00\x98\x09" + bytes([number])
    Path("other.py").write_text(f"import os\nos.write(3, {settings!r})\n")
    line = job.refused("create", "--", sys.executable, "other.py", nodes=1)
    assert f"was built with {age} Bellows" in line and not job.path.exists()
