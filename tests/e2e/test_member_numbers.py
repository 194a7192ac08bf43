"""A file's members are told apart by their numbers, and not by their places."""

import os
import subprocess
import sys

import h5py
import pytest
import xarray
from harness import BIN

PROGRAM = """
import sys, bellows
program = bellows.Program([2])
program.members(3)
u = program.field("u")
program.load(u, "all.nc", "u", member=int(sys.argv[1]) if sys.argv[1:] else None)
program.phase(reads=u)(lambda tile: None)
cells = lambda loop: [int(loop.read(u, 1, member=m)) for m in range(3)]
program.run(lambda loop: loop.emit(str(cells(loop))) or False)
"""


def load(folder, *chosen):
    (folder / "load.py").write_text(PROGRAM)
    result = subprocess.run(
        [sys.executable, "load.py", *chosen],
        cwd=folder,
        env=os.environ | {"PYTHONPATH": str(BIN.parent / "python")},
        capture_output=True,
        text=True,
    )
    return result.stdout if result.returncode == 0 else result.stderr


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC"])
@pytest.mark.parametrize(
    "numbers, chosen, outcome",
    [
        ([2, 0, 1], [], "[0, 100, 200]"),
        ([3, 2, 1], [], "[100, 200, 300]"),
        ([2, 0, 1], ["0"], "[0, 0, 0]"),
        ([1, 2, 3], ["1"], "numbered from 1 to 3"),
        ([2], ["0"], "numbered from 2 to 2"),
        ([0, 0, 1], [], "missing or repeated"),
    ],
)
def test_members_are_loaded_by_their_numbers(tmp_path, form, numbers, chosen, outcome):
    cells = [[100.0 * number] * 2 for number in numbers]
    ensemble = xarray.Dataset({"u": (("member", "x"), cells)}, {"member": numbers})
    ensemble.to_netcdf(tmp_path / "all.nc", format=form)
    assert outcome in load(tmp_path, *chosen)


def test_another_scale_of_that_axis_does_not_order_them(tmp_path):
    with h5py.File(tmp_path / "all.nc", "w") as file:
        file["u"] = [[100.0 * member] * 2 for member in range(3)]
        file["u"].dims[0].label = "member"
        for name, values in ("viscosity", [0.3, 0.1, 0.2]), ("member", [0, 1, 2]):
            file.create_dataset(name, data=values).make_scale(name)
            file["u"].dims[0].attach_scale(file[name])
    assert "[0, 100, 200]" in load(tmp_path)


def test_members_are_not_taken_for_an_axis_in_space(tmp_path):
    path = tmp_path / "all.nc"
    xarray.Dataset({"u": (("member", "x"), [[1.0, 2], [3, 4]])}).to_netcdf(path)
    result = subprocess.run([BIN / "loader", path, "u", "f64"], capture_output=True, text=True)
    assert result.returncode != 0 and "it has 2 members; say which" in result.stderr
