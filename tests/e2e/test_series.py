"""What the loop records, in the history, in `status` and in the report."""

import sys

import pytest
from harness import BIN
from test_report import look

RECORDER = """
import sys
import bellows

program = bellows.Program([8])
u = program.field("u")

@program.phase(updates=u)
def idle(tile):
    pass

def iterate(loop):
    n = loop.run(idle).iteration
    loop.record("<img src=x onerror=alert(1)>", 10.0 ** -n / 3)
    loop.record("odd", [float("nan"), float("-inf"), -1e308, 1e308][n % 4])
    loop.emit("forged = 1\\n=forged")
    for extra in range(int(sys.argv[2])):
        loop.record(f"{extra:02}" + 62 * '"', extra)
    return n + 1 < int(sys.argv[1])

program.run(iterate)
"""
NAME = "<img src=x onerror=alert(1)>"


@pytest.fixture
def recorder(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    script = tmp_path / "recorder.py"
    script.write_text(RECORDER)
    return lambda iterations, extras=0: (sys.executable, str(script), str(iterations), str(extras))


def test_values_keep_all_their_digits_and_names_stay_text(job, recorder):
    job.run(1, recorder(9))
    job.digest()
    values = job.events.all("value")
    assert [one["value"] for one in values[::2]] == [10.0**-n / 3 for n in range(9)]
    assert [one["value"] for one in values[1:8:2]] == ["NaN", "-Infinity", -1e308, 1e308]
    assert job.status()["series"] == {
        NAME: {"step": 9, "value": 10.0**-8 / 3},
        "odd": {"step": 9, "value": "NaN"},
    }
    assert f"3.333333e-09           9  {NAME}" in job.command("status")
    seen = look(
        job,
        """const [falling, odd] = document.querySelectorAll("#series canvas");
        return [[...document.querySelectorAll("#series h3")].map((name) => name.textContent),
                document.querySelectorAll("img").length,
                shows(falling, BLUE), shows(falling, RED), shows(odd, RED)];""",
    )
    assert seen == [[NAME, "odd"], 0, True, False, True]


def test_status_has_the_latest_16_whatever_their_names(job, recorder):
    job.run(1, recorder(2, 20))
    job.digest()
    assert [one["value"] for one in job.status()["series"].values()] == list(range(4, 20))
    assert len(job.events.all("value")) == 44


def test_an_amendment_records_nothing_twice(job, recorder):
    job.run(1, recorder(3))
    job.digest()
    job.command("amend", "--", *recorder(5))
    job.run(1)
    assert job.runner.wait() == 0
    assert [one["step"] for one in job.events.all("value") if one["name"] == NAME] == [
        1,
        2,
        3,
        4,
        5,
    ]
