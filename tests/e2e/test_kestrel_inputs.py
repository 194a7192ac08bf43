"""Kestrel's files and options."""

import functools
import re
import subprocess
import sys
import time

import h5py
import numpy as np
import pytest
import segyio
from harness.programs import ROOT, program
from harness.seismic import output_of, refusal_of, run_alone, write_model, write_uniform_shots

SHAPE = (17, 20, 24)
MODEL = np.random.default_rng(1).uniform(1900, 2100, SHAPE)


kestrel = functools.partial(run_alone, "kestrel")
output = functools.partial(output_of, "kestrel")


def shots_in(path, receivers=((19, 4, 5), (18, 15, 12), (5, 16, 3))):
    return write_uniform_shots(path, [(4, 5, 6), (12, 3, 13)], receivers, 2050, 20, 0.3)


@pytest.mark.sanitize
def test_segy_and_hdf5_give_the_same_inversion(tmp_path):
    def invert(model, shots):
        options = "--model", model, "--observed", shots, "--iterations", 1
        return output(*options, BELLOWS_TILE="9,8,7")

    model = write_model(tmp_path / "model.h5", MODEL)
    expected = invert(model, shots_in(tmp_path / "shots.h5"))
    assert "grid=24,20,17" in expected and "shots=2" in expected
    shots = shots_in(tmp_path / "shots.sgy")
    assert invert(write_model(tmp_path / "model.sgy", MODEL), shots) == expected

    by_crossline = write_model(tmp_path / "by_crossline.sgy", MODEL.transpose(0, 2, 1))
    with segyio.open(by_crossline, "r+", ignore_geometry=True) as file:
        for header in file.header:
            inline, crossline = header[segyio.su.iline], header[segyio.su.xline]
            header.update({segyio.su.iline: crossline, segyio.su.xline: inline})
    assert invert(by_crossline, shots) == expected

    converter = ROOT / "apps" / "kestrel" / "models.py"
    command = sys.executable, converter, model, tmp_path / "converted.sgy"
    assert "--origin" in subprocess.run(command, capture_output=True, text=True).stderr
    subprocess.run([*command, "--spacing=10", "--origin=0,0,0"], check=True)
    assert invert(tmp_path / "converted.sgy", shots) == expected


def cut(path, count):
    path.write_bytes(path.read_bytes()[:-count])
    return path


def cut_trace(path):
    with segyio.open(path, ignore_geometry=True) as file:
        samples = len(file.samples)
    return cut(path, 240 + 4 * samples)


def reshaped(path, dataset, shape):
    with h5py.File(path, "r+") as file:
        del file[dataset]
        file[dataset] = np.ones(shape)
    return path


def model_in(path):
    return write_model(path, MODEL)


def reordered(path, order):
    """`order` gives the traces that are to come at each place, from a table of their numbers."""
    with segyio.open(path, "r+", ignore_geometry=True) as file:
        headers = [dict(header) for header in file.header]
        for place, trace in enumerate(order(np.arange(len(headers)).reshape(SHAPE[1:])).flat):
            file.header[place] = headers[trace]
    return path


def with_lines_swapped(path):
    return reordered(model_in(path), lambda traces: traces[[0, 1, 3, 2, *range(4, SHAPE[1])]])


def with_a_trace_twice(path):
    return reordered(model_in(path), lambda traces: np.where(traces == 100, 99, traces))


def with_falling_inlines(path):
    return reordered(model_in(path), np.flipud)


def with_falling_crosslines(path):
    return reordered(model_in(path), np.fliplr)


def with_many_traces_at_each_place(path):
    return reordered(model_in(path), lambda traces: traces // SHAPE[2])


def in_two_files(path, kind="virtual"):
    """Shots whose traces lie in another file, which has the suffix `.part`."""
    part = path.with_suffix(".part")
    with h5py.File(shots_in(path), "r+") as file:
        traces = file.pop("traces")[...].astype("f4")
        if kind == "external":
            traces.tofile(part)
            file.create_dataset("traces", traces.shape, "f4", external=[(part, 0, traces.nbytes)])
            return part
        with h5py.File(part, "w") as other:
            layout = h5py.VirtualLayout(traces.shape, "f4")
            layout[...] = h5py.VirtualSource(other.create_dataset("part", data=traces))
        file.create_virtual_dataset("traces", layout)
    return part


def without_its_source(path):
    in_two_files(path).unlink()
    return path


def with_short_storage(path):
    cut(in_two_files(path, "external"), 4)
    return path


def with_header(make, **fields):
    """A maker of files whose fourth trace has these fields."""

    def altered(path):
        with segyio.open(make(path), "r+", ignore_geometry=True) as file:
            file.header[3].update({getattr(segyio.su, name): fields[name] for name in fields})
        return path

    return altered


def placed(place):
    """A maker of models whose traces are at `place(x, y)`, in metres."""

    def make(path):
        with segyio.open(model_in(path), "r+", ignore_geometry=True) as file:
            for trace, header in enumerate(file.header):
                x, y = place(trace % SHAPE[2], trace // SHAPE[2])
                header.update({segyio.su.cdpx: x, segyio.su.cdpy: y})
        return path

    return make


def half_written(path):
    with h5py.File(shots_in(path), "r+") as file:
        traces = file.pop("traces")[...]
        file.create_dataset("traces", traces.shape, "f4", chunks=(1, 50))[:3] = traces[:3]
    return path


BAD_FILES = {
    "late trace": ("--observed", ".sgy", with_header(shots_in, delrt=40), "delay"),
    "deep column": ("--model", ".sgy", with_header(model_in, delrt=40), "delay"),
    "own interval": ("--observed", ".sgy", with_header(shots_in, dt=1000), "interval"),
    "own length": ("--observed", ".sgy", with_header(shots_in, ns=100), "sample count"),
    "degrees": ("--observed", ".sgy", with_header(shots_in, counit=3), "no lengths"),
    "geophone": ("--observed", ".sgy", with_header(shots_in, trid=12), "no record of pressure"),
    "stretched": ("--model", ".sgy", placed(lambda x, y: (10 * x, 25 * y)), "--spacing"),
    "half written": ("--observed", ".h5", half_written, "never written"),
    "lines swapped": ("--model", ".sgy", with_lines_swapped, "trace 48 is at inline"),
    "trace twice": ("--model", ".sgy", with_a_trace_twice, "trace 100 is at inline"),
    "falling inlines": ("--model", ".sgy", with_falling_inlines, "numbers fall"),
    "falling crosslines": ("--model", ".sgy", with_falling_crosslines, "numbers fall"),
    "gathers": ("--model", ".sgy", with_many_traces_at_each_place, "not a whole cube"),
    "missing source": ("--observed", ".h5", without_its_source, "bad.part"),
    "short storage": ("--observed", ".h5", with_short_storage, "truncated"),
    "missing model": ("--model", ".h5", lambda path: path, "missing"),
    "missing shots": ("--observed", ".sgy", lambda path: path, "missing"),
    "short hdf5": ("--model", ".h5", lambda path: cut(model_in(path), 100), "truncated"),
    "short trace": ("--model", ".sgy", lambda path: cut(model_in(path), 5), "truncated"),
    "short line": ("--model", ".sgy", lambda path: cut(model_in(path), 240 + 4 * 17), "truncated"),
    "short shots": ("--observed", ".sgy", lambda path: cut(shots_in(path), 5), "truncated"),
    "whole line": ("--model", ".sgy", lambda p: cut(model_in(p), 24 * (240 + 4 * 17)), "truncated"),
    "whole trace": ("--observed", ".sgy", lambda path: cut_trace(shots_in(path)), "truncated"),
    "flat": ("--model", ".h5", lambda path: write_model(path, MODEL[0, 0]), "dimensions"),
    "other grid": ("--model", ".h5", lambda path: write_model(path, MODEL[1:]), "24,20,16"),
    "km/s": ("--model", ".h5", lambda path: write_model(path, MODEL / 1000), "--velocity-range"),
    "few rows": ("--observed", ".h5", lambda p: reshaped(shots_in(p), "source", (2, 3)), "shape"),
    "off the grid": ("--observed", ".h5", lambda path: shots_in(path, [(24, 0, 0)]), "240,0,0"),
}


@pytest.mark.parametrize("case", BAD_FILES)
def test_a_bad_file_is_refused_before_there_is_a_job(job, tmp_path, case):
    option, suffix, make, complaint = BAD_FILES[case]
    files = {"--model": model_in(tmp_path / "good.h5"), option: make(tmp_path / f"bad{suffix}")}
    options = [word for pair in files.items() for word in pair]
    command = program("kestrel", "--grid", "24,20,17", *options)
    assert complaint in job.refused("create", "--", *command, nodes=1)
    assert not (job.path / "settings.json").exists()


def test_a_shot_may_not_outlast_its_traces(tmp_path):
    files = "--model", model_in(tmp_path / "model.h5"), "--observed", shots_in(tmp_path / "s.h5")
    assert "lower --duration" in kestrel(*files, "--steps", 1, "--duration", 0.5).stderr
    output(*files, "--steps", 1, "--duration", 0.3)


def test_a_job_is_not_amended_with_one_other_trace_among_many(job, tmp_path):
    receivers = [(x, y, z) for x in range(14, 22) for y in range(6, 16) for z in range(3, 11)]
    shots = shots_in(tmp_path / "shots.h5", receivers)
    options = "--model", model_in(tmp_path / "model.h5"), "--observed", shots
    job.run(1, program("kestrel", *options, "--steps", 5))
    job.digest()
    with h5py.File(shots, "r+") as file:
        file["traces"][4, 20] += 1
    assert "other shots" in job.refused("amend", "--", *program("kestrel", *options, "--steps", 9))


def test_nor_with_another_synthetic_survey(job):
    def kestrel(steps, *change):
        survey = dict([("--grid", "12,12,12"), ("--shots", 1), ("--duration", 0.3), *change])
        return program("kestrel", *sum(survey.items(), ()), "--steps", steps)

    assert job.run(1, kestrel(1)).wait() == 0
    observed = int(job.events.wait("output")["text"].split("steps=")[1]) + 2
    job.command("amend", "--", *kestrel(observed))
    assert job.run(1).wait() == 0
    changes = {"--duration": 0.4, "--frequency": 15, "--shots": 2, "--sponge": 1, "--spacing": 11}
    for change in (changes | {"--velocity-range": "1600,3000"}).items():
        line = job.refused("amend", "--", *kestrel(2 * observed, change))
        assert ("other phases" if "--shots" in change else "synthetic survey") in line
    job.command("amend", "--", *kestrel(2 * observed, ("--snapshot-every", 1000)))


def test_nor_is_a_synthetic_survey_exchanged_for_a_recorded_one(job, tmp_path):
    kestrel = program("kestrel", "--model", model_in(tmp_path / "model.h5"), "--shots", 2)
    assert job.run(1, [*kestrel, "--duration", "0.3", "--iterations", "0"]).wait() == 0
    recorded = "--observed", shots_in(tmp_path / "shots.h5"), "--steps", 5000
    assert "other shots" in job.refused("amend", "--", *kestrel, *recorded)


def test_a_model_with_no_count_of_its_traces_is_read_and_held_to_a_given_grid(tmp_path):
    def uncounted(name, model):
        path = write_model(tmp_path / name, model)
        with segyio.open(path, "r+") as file:
            file.text[0] = " " * 3200
            file.bin.update({segyio.BinField.Traces: 1, segyio.BinField.AuxTraces: 0})
        return path

    short = cut(uncounted("short.sgy", MODEL), SHAPE[2] * (240 + 4 * SHAPE[0]))
    assert short.read_bytes() == uncounted("smaller.sgy", MODEL[:, :-1]).read_bytes()
    grid = ",".join(map(str, SHAPE[::-1]))
    assert "--grid" in refusal_of("kestrel", "--model", short, "--grid", grid, "--steps", 1)
    whole = uncounted("whole.sgy", MODEL)
    expected = output("--model", model_in(tmp_path / "model.h5"), "--steps", 1)
    assert output("--model", whole, "--grid", grid, "--steps", 1) == expected
    assert output("--model", whole, "--steps", 1) == expected


def test_a_job_is_not_amended_with_other_shots(job, tmp_path):
    shots = shots_in(tmp_path / "shots.h5")
    options = "--model", model_in(tmp_path / "model.h5"), "--observed", shots
    job.run(1, program("kestrel", *options, "--steps", 5))
    job.digest()
    longer = "--", *program("kestrel", *options, "--steps", 9)
    assert "other shots" in job.refused("amend", *longer, "--frequency", 15)
    job.command("amend", *longer)
    with h5py.File(shots, "r+") as file:
        file["traces"][4, 20] += 1
    assert "other shots" in job.refused("amend", *longer)


@pytest.mark.parametrize("kind", ["virtual", "external"])
def test_the_file_behind_a_dataset_is_kept_by_the_job(job, tmp_path, kind):
    part = in_two_files(tmp_path / "shots.h5", kind)
    options = "--model", model_in(tmp_path / "model.h5"), "--observed", tmp_path / "shots.h5"
    expected = output(*options, "--steps", 5).split()[-1]
    job.create(1, program("kestrel", *options, "--steps", 5))
    part.unlink()
    job.run(1)
    assert job.digest() == expected


@pytest.mark.parametrize("noise", [(), ("--noise", 7)])
def test_kernels_are_pure_and_ignore_pace_and_skew(noise):
    def iterate(*more, **environment):
        short_passes = "--grid", "8,8,10", "--shots", 1, "--frequency", 33, "--duration", 0.122
        return output(*short_passes, "--steps", 450, *noise, *more, **environment)

    plain = iterate(BELLOWS_CHECK="1")
    assert np.isfinite(float(re.search(r"iteration 0 misfit (\S+)", plain)[1]))
    assert iterate("--skew") == plain
    assert iterate("--work", 3) == plain
    assert iterate("--skew", "--pace", 0.0002, KESTREL_SLOWDOWN="2") == plain


def test_a_model_that_raises_the_misfit_is_taken_back():
    lines = output("--grid", "12,12,32", "--shots", 1, "--iterations", 8).splitlines()
    kept = [float(line.split()[3]) for line in lines if re.fullmatch(r"iter.* misfit \S+", line)]
    assert any("rejected" in line for line in lines)
    assert len(kept) == 9 and kept == sorted(kept, reverse=True)


def test_noise_stays_finite_however_long_it_runs():
    text = output("--grid", "12,12,12", "--shots", 1, "--noise", 1, "--steps", 50_000)
    misfits = [float(value) for value in re.findall(r"misfit (\S+)", text)]
    assert len(misfits) > 50 and all(0 < misfit <= 1 for misfit in misfits)


def test_a_paced_superstep_takes_at_least_its_cost():
    began = time.monotonic()
    output("--grid", "32,32,32", "--steps", 5, "--pace", 0.1, "--skew", KESTREL_SLOWDOWN="2")
    assert time.monotonic() - began >= 5 * 0.1 * 2


def test_noise_fills_the_stated_size_and_changes_every_field(new_job):
    def fields_after(steps):
        job = new_job()
        job.run(1, program("kestrel", "--state-mib", 4, "--noise", 1, "--steps", steps))
        job.digest()
        assert job.events.wait("finished")["step"] == steps
        job.command("export", job.folder / "fields.h5")
        with h5py.File(job.folder / "fields.h5") as file:
            return [data[...] for data in file.values() if getattr(data, "ndim", 0) == 3]

    before, after = fields_after(3), fields_after(4)
    assert sum(field.nbytes for field in after) == pytest.approx(4 * 2**20, rel=0.02)
    for old, new in zip(before, after):
        assert np.mean(old != new) > 0.99 and len(np.unique(new)) > 0.98 * new.size


def test_a_thick_sponge_leaves_receivers_at_its_faces():
    output("--grid", "80,80,80", "--sponge", 38, "--steps", 1)


@pytest.mark.parametrize("option", ["--spacing", "--frequency", "--duration"])
def test_a_value_that_is_not_a_number_is_refused(option):
    result = kestrel("--steps", 1, option, "nan")
    assert result.returncode > 0 and option in result.stderr


def test_a_model_whose_samples_are_not_a_cell_apart_is_refused(tmp_path):
    model = tmp_path / "model.sgy"
    segyio.tools.from_array3D(str(model), np.float32(MODEL).T.copy(), format=5, dt=25_000)
    if kestrel("--model", model, "--spacing", 10, "--steps", 1).returncode == 0:
        pytest.fail("samples 25 m apart were laid 10 m apart")
