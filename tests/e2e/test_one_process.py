"""Programs started by themselves, and the pages that quote them."""

import os
import re
import subprocess

import pytest
from harness.programs import ROOT, program

pytestmark = pytest.mark.sanitize


def alone(name, *args, **variables):
    environment = {**os.environ, **variables}
    return subprocess.run(program(name, *args), env=environment, capture_output=True, text=True)


def digest(name, *args, **variables):
    result = alone(name, *args, **variables)
    assert result.returncode == 0, result.stderr
    return re.fullmatch(r"digest (\w{16})", result.stdout.splitlines()[-1])[1]


def test_the_c_kernel_gives_the_same_bits_as_the_heat_example():
    assert digest("ported", 101, 50) == digest("heat", 101, 50) != digest("heat", 101, 51)


@pytest.mark.parametrize("command", [("heat", 30, 5), ("ported", 30, 5), ("converge", 16, 5)])
def test_the_examples_pass_check_mode(command):
    assert digest(*command, BELLOWS_CHECK="1") == digest(*command)


def test_converge_stops_when_it_has_converged():
    *lines, _ = alone("converge", 16, 10_000, 0.001).stdout.splitlines()
    residuals = [float(line.split()[-1]) for line in lines]
    assert residuals == sorted(residuals, reverse=True)
    assert residuals[-1] <= 0.001 < residuals[-2]


@pytest.mark.parametrize(
    "args, variables, expected",
    [
        (["--impure"], {"BELLOWS_CHECK": "1"}, "tile 0 in superstep 1: it is impure"),
        (["--throw-at", 3], {}, "tile 0 in superstep 3: the gauntlet was told to throw"),
        ([], {"BELLOWS_TILE": "1"}, "'mix' is 2 deep"),
        ([], {"BELLOWS_TILE": "big"}, "not a tile shape"),
    ],
)
def test_a_failure_is_one_line(args, variables, expected):
    result = alone("gauntlet", *args, **variables)
    assert result.returncode == 1
    assert expected in result.stderr and result.stderr.count("\n") == 1


@pytest.mark.parametrize("page", ["../README.md", "tutorial.md", "porting.md"])
def test_the_code_in_the_docs_is_code_that_is_built(page):
    files = [*(ROOT / "examples").rglob("*.*"), ROOT / "tests/install/project/CMakeLists.txt"]
    sources = [file.read_text() for file in files]
    blocks = re.findall(r"```(?:c|cpp|cmake)\n(.*?)```", (ROOT / "docs" / page).read_text(), re.S)
    assert blocks
    for block in blocks:
        assert any(block in source for source in sources), block


@pytest.mark.parametrize("without", ["-AVX512F", "-AVX2"])
def test_kestrel_has_the_same_bits_with_narrower_vectors(without):
    """Through all three passes, with rows that end in a part of a vector."""
    command = ("kestrel", "--grid", "45,16,16", "--shots", 1, "--steps", 800)
    narrower = {"GLIBC_TUNABLES": f"glibc.cpu.hwcaps={without}"}
    assert digest(*command, BELLOWS_TILE="45", **narrower) == digest(*command, BELLOWS_TILE="45")
