"""Labels that refer to other things in a file, or that have more than one reading."""

import itertools

import h5py
import netCDF4
import numpy as np
import pytest
import xarray
from harness.labelled import CLASSIC, CUBE, METRES, by_h5py
from harness.programs import program
from harness.seismic import output_of, refusal_of, write_uniform_shots

MAP = CUBE[0]
FALLING = METRES[::-1]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "input.nc"


def assert_holds(path, name, expected, *more):
    plain = path.with_suffix(".plain")
    by_h5py(expected)(plain)
    loaded = output_of("loader", path, name, "f64", *more)
    assert loaded == output_of("loader", plain, "velocity", "f64"), name


def refusal(path, name, *more):
    return refusal_of("loader", path, name, "f64", *more)


def write(path, variables, version="NETCDF4"):
    """Each variable is its dimensions, its values, and perhaps its attribute `coordinates`."""
    with netCDF4.Dataset(path, "w", format=version) as file:
        for name in sorted({name for one in variables.values() for name in one[0].split()}):
            file.createDimension(name, 12)
        for name, (dimensions, values, *listed) in variables.items():
            data = file.createVariable(name, "f8", dimensions.split())
            data[...] = values
            data.setncatts(dict(zip(["coordinates"], listed)))


def write_scaled(path, way=1, name="u"):
    with h5py.File(path, "w") as file:
        file["y"], file["x"], file[name] = METRES[::way], METRES, MAP[::way]
        for dimension, axis in zip(file[name].dims, "yx"):
            file[axis].make_scale(axis)
            dimension.attach_scale(file[axis])


@pytest.mark.parametrize("listed", ["lat", "../../lat", "/lat", "../.././lat"])
def test_coordinates_are_found_in_other_groups(path, listed):
    write(path, {"lat": ("y", FALLING), "sea/deep/u": ("y x", MAP[::-1], listed)})
    assert_holds(path, "sea/deep/u", MAP)


def test_coordinates_that_the_file_lacks_are_named(path):
    write(path, {"u": ("y x", MAP, "lat")})
    assert "lists 'lat', which the file lacks" in refusal(path, "u")
    write(path, {"u": ("y x", MAP, "lat"), "y": ("y", METRES), "x": ("x", METRES)})
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("version", ["NETCDF4", CLASSIC])
@pytest.mark.parametrize("name", ["y", "lat"])
def test_all_that_lies_along_a_dimension_is_reversed_alike(path, version, name):
    fields = {"u": ("y x", MAP[::-1], name), "v": ("y x", MAP[::-1]), "w": ("y", MAP[0, ::-1])}
    fields |= {"row": ("y", METRES), "s": ("y x", MAP[::-1], f"row {name}")}
    write(path, {name: ("y", FALLING), **fields}, version)
    for one, expected in {name: METRES, "u": MAP, "v": MAP, "w": MAP[0], "s": MAP}.items():
        assert_holds(path, one, expected)


def test_coordinates_that_run_both_ways_are_named(path):
    write(path, {"depth": ("k", METRES), "z": ("k", -METRES), "u": ("k x", MAP, "depth z")})
    assert "depth, z along its axis 'k'" in refusal(path, "u")


@pytest.mark.parametrize("listed", ["height lat", "lat height", "day lat"])
def test_an_axis_runs_as_its_own_coordinates_do_whatever_is_listed_first(path, listed):
    along = {"lat": ("y", METRES), "height": ("y", FALLING), "day": ("y", FALLING)}
    write(path, {**along, "u": ("y x", MAP, listed)})
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("version", ["NETCDF4", CLASSIC])
@pytest.mark.parametrize("names", ["y x", "x y", "nj ni", "ni nj"])
def test_coordinates_of_two_dimensions_turn_a_map(path, version, names):
    lon, lat = np.meshgrid(METRES, METRES)
    arrays = {"lat": lat, "lon": lon, "u": MAP, "unlisted": MAP}
    for rows, columns in itertools.product((1, -1), repeat=2):
        order = (0, 1) if names in ("y x", "nj ni") else (1, 0)
        stored = {n: (names, a[::rows, ::columns].transpose(order)) for n, a in arrays.items()}
        write(path, stored | {"u": (*stored["u"], "lon lat")}, version)
        for name, expected in arrays.items():
            assert_holds(path, name, expected)


def test_curved_coordinates_are_followed_if_they_rise_and_refused_if_they_fall(path):
    x, y = np.meshgrid(METRES, METRES)

    def write_map(lat, lon, u, **more):
        write(path, {"lat": ("a b", lat), "lon": ("a b", lon), "u": ("a b", u, "lat lon"), **more})

    lat, lon = y + x**2 / 500, x - y / 5
    write_map(lat.T, lon.T, MAP.T)
    assert_holds(path, "u", MAP)
    write_map(-lat, lon, MAP)
    assert "and fall along its axis 'a'" in refusal(path, "u")
    write_map(-lat, lon, MAP, a=("a", METRES))
    assert_holds(path, "u", MAP)
    write_map(90 - np.hypot(x - 55, y - 55), np.arctan2(y - 55, x - 55), MAP)
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("names", ["y x", "a b"])
def test_no_mask_or_shear_hides_that_latitudes_fall(path, names):
    x, y = np.meshgrid(METRES, FALLING)

    def write_map(lat, mask):
        lat, lon = ((names, np.ma.array(one, mask=mask)) for one in (lat, x))
        write(path, {"lat": lat, "lon": lon, "u": (names, MAP[::-1], "lat lon")})

    write_map(y, x + y == 0)
    assert_holds(path, "u", MAP)
    for lat, mask in (y + 1.2 * x, False), (y, np.hypot(x - 55, y - 55) > 50):
        write_map(lat, mask)
        assert "lat are curved, partly missing" in refusal(path, "u")


@pytest.mark.parametrize("names", ["y x", "a b"])
@pytest.mark.parametrize("kink", ["land", "halo", "rounding", "date line"])
def test_nor_does_a_kink(path, names, kink):
    def write_map(way, order=(0, 1)):
        lon, lat = np.meshgrid(10.0 + np.arange(12)[::way], 40.0 + np.arange(12)[::way])
        if kink == "land":
            lon[4:8, :4] = lat[4:8, :4] = 0
        elif kink == "halo":
            lat[-1], lon[:, -1] = lat[-2], lon[:, -2]
        elif kink == "rounding":
            lat, lon = lat // 3, lon // 3
        else:
            lat, lon = lat[::way], (lon + 345) % 360 - 180
        stored = {n: (names, a.transpose(order)) for n, a in dict(lat=lat, lon=lon, u=MAP).items()}
        write(path, stored | {"u": (*stored["u"], "lat lon")})

    for order in (0, 1), (1, 0) if names == "a b" else (0, 1):
        write_map(1, order)
        assert_holds(path, "u", MAP)
    write_map(-1)
    assert "and fall along its axis" in refusal(path, "u")


@pytest.mark.parametrize("names", ["y x", "j i"])
@pytest.mark.parametrize("first", [0, 1])
def test_a_count_of_the_cells_does_not_hide_that_latitudes_fall(path, names, first):
    counts = {name: (name, first + np.arange(12)) for name in names.split()}
    for lat in (names[0], FALLING), (names, np.meshgrid(METRES, FALLING)[1]):
        write(path, {**counts, "lat": lat, "u": (names, MAP[::-1], "lat")})
        assert_holds(path, "u", MAP)
    write(path, {**counts, "area": (names[0], FALLING), "u": (names, MAP, "area")})
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("names", ["z x", "k i", "z y x", "k j i"])
def test_depths_of_several_dimensions_that_fall_are_followed_or_refused(path, names):
    cells = CUBE if len(names.split()) == 3 else MAP
    k, *_, i = np.indices(cells.shape)

    def write_depths(depth, u):
        write(path, {"depth": (names, depth), "u": (names, u, "depth")})

    write_depths(200 - 10 * k, cells[::-1])
    assert_holds(path, "u", cells)
    write_depths((1 + k) * (100 + i), cells)
    assert_holds(path, "u", cells)
    write_depths((12 - k) * (100 + i), cells[::-1])
    assert f"fall along its axis '{names[0]}'" in refusal(path, "u")


def test_the_depth_of_a_floor_turns_no_map(path):
    lon, lat = np.meshgrid(METRES, METRES)
    maps = {"lon": ("j i", lon), "lat": ("j i", lat), "depth": ("j i", 500 - lon)}
    write(path, {**maps, "u": ("j i", MAP, "depth lat lon")})
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("names", ["j i", "alongshore crossshore"])
@pytest.mark.parametrize("floor", ["depth", "height"])
def test_nor_does_it_if_nothing_else_is_listed(path, names, floor):
    counts = {name: (name, np.arange(12)) for name in names.split()}
    slopes = [(names, slope) for slope in np.meshgrid(FALLING, FALLING)]
    for more, slope in [
        *itertools.product([{}, counts], slopes),
        (counts, (names.split()[1], METRES)),
    ]:
        write(path, {**more, floor: slope, "u": (names, MAP, floor)})
        assert_holds(path, "u", MAP)


def write_labelled(path, **labels):
    write(path, {"a": ("a", METRES), "b": ("b", METRES), "u": ("b a", MAP)})
    with netCDF4.Dataset(path, "a") as file:
        for name, attributes in labels.items():
            file[name].setncatts(attributes)


@pytest.mark.parametrize("way", ["east", "downstream"])
def test_only_an_axis_that_is_positive_up_or_down_is_vertical(path, way):
    write_labelled(path, a={"positive": way})
    assert_holds(path, "u", MAP)
    write_labelled(path, a={"positive": "Down"})
    assert_holds(path, "u", MAP.T)


def test_a_stray_word_in_a_long_name_transposes_nothing(path):
    for axis, text in ("a", "distance at sea level"), ("b", "distance along the long side"):
        write_labelled(path, **{axis: {"long_name": text}})
        assert f"'{text}' leaves open" in refusal(path, "u")
    for axis, text in ("a", "depth below sea level"), ("b", "Distance east (m)"):
        write_labelled(path, **{axis: {"long_name": text}})
        assert_holds(path, "u", MAP.T)


def test_the_places_of_stations_make_no_axis(path):
    places = {"lat": ("station", FALLING), "lon": ("station", MAP[0])}
    write(path, {**places, "u": ("station band", MAP, "lat lon")})
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("version", ["NETCDF4", CLASSIC])
@pytest.mark.parametrize("name", "xy")
def test_a_field_may_have_the_name_of_a_dimension(path, version, name):
    write(path, {name: ("x y", MAP.T), "u": ("x y", MAP.T + 1)}, version)
    assert_holds(path, name, MAP)
    assert_holds(path, "u", MAP + 1)


def test_a_bare_dimension_is_no_variable(path):
    write(path, {"u": ("y x", MAP)})
    assert "the file has [u]" in refusal(path, "x")


def test_a_variable_that_lacks_its_last_records_is_refused(path):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("y", None), file.createDimension("x", 12)
        file.createVariable("u", "f8", ("y", "x"))[:] = MAP
        file.createVariable("v", "f8", ("y", "x"))[:9] = MAP[:9]
    assert_holds(path, "u", MAP)
    assert "9 of its 12 records along 'y'" in refusal(path, "v")


def test_dimensions_may_be_numbered_and_not_attached(path):
    write(path, {"y": ("y", FALLING), "u": ("x y", MAP[::-1].T)})
    with h5py.File(path, "a") as file:
        del file["u"].attrs["DIMENSION_LIST"]
    assert_holds(path, "u", MAP)


def test_a_copy_whose_references_are_stale_is_refused(path, tmp_path):
    write_scaled(tmp_path / "old.h5")
    with h5py.File(tmp_path / "old.h5") as old, h5py.File(path, "w") as new:
        for name in "xyu":
            old.copy(name, new)
    assert "DIMENSION_LIST" in refusal(path, "u")


def test_a_link_has_the_scales_of_its_target(path, tmp_path):
    write_scaled(tmp_path / "other.h5", -1)
    write_scaled(path)
    with h5py.File(path, "a") as file:
        file["far"] = h5py.ExternalLink("other.h5", "/u")
        file["group"] = h5py.ExternalLink(str(tmp_path / "other.h5"), "/")
        file["alias"] = h5py.SoftLink("/far")
    for name in "u", "far", "group/u", "alias":
        assert_holds(path, name, MAP)


def test_an_axis_may_be_named_by_its_second_scale_alone(path):
    with h5py.File(path, "w") as file:
        file["u"], file["a"], file["b"], file["c"] = MAP[::-1].T, METRES, METRES, FALLING
        for dimension, scale, name in (0, "a", "x"), (1, "b", "row"), (1, "c", "latitude"):
            file[scale].make_scale(name)
            file["u"].dims[dimension].attach_scale(file[scale])
    assert_holds(path, "u", MAP)


@pytest.mark.parametrize("absent", [None, (4, 4)])
def test_sources_that_overlap_hide_no_hole(path, tmp_path, absent):
    by_h5py(MAP)(tmp_path / "part.h5")
    source = h5py.VirtualSource(tmp_path / "part.h5", "velocity", MAP.shape)
    layout = h5py.VirtualLayout(MAP.shape, "f8")
    for corner in itertools.product((0, 4, 8), repeat=2):
        with_ghosts = tuple(slice(max(at - 1, 0), min(at + 5, 12)) for at in corner)
        if corner != absent:
            layout[with_ghosts] = source[with_ghosts]
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("u", layout)
    if absent:
        assert "4 of its cells have no source" in refusal(path, "u")
    else:
        assert_holds(path, "u", MAP)


def test_units_keep_their_case_and_their_blanks(path):
    speeds = "m s-1", "m s**-1", "m.s^{-1}", "ms-1", "M/S", "m / sec.", "metres_per_second"
    for units, wanted, factor in ("Mm", "m", 1e6), *((one, "m/s", 1) for one in speeds):
        by_h5py(MAP, units=units)(path)
        assert_holds(path, "velocity", MAP * factor, wanted)
    for units, wanted in ("K m s-1", "m/s"), ("m s", "s"), ("mS", "s"), ("MM", "m"), (1000, "m"):
        by_h5py(MAP, units=units)(path)
        assert f"'{units}' cannot be converted" in refusal(path, "velocity", wanted)


def test_a_valid_range_may_say_that_bytes_are_unsigned(path):
    counts = np.arange(256).reshape(16, 16)
    by_h5py(counts.astype("i1"), valid_range=np.int16([0, 254]))(path)
    assert_holds(path, "velocity", np.where(counts < 255, counts, -7), "", -7)
    by_h5py((counts * 256).astype("i2"), valid_range=np.int32([0, 65535]))(path)
    assert "set its _Unsigned" in refusal(path, "velocity", "", -7)
    by_h5py(np.int16(counts - 1), valid_range=np.int32([0, 65535]), _FillValue=np.int16(-1))(path)
    assert_holds(path, "velocity", np.where(counts > 0, counts - 1, -7), "", -7)


def test_a_value_on_a_rounded_bound_is_valid(path):
    by_h5py([0.0999, 0.1, 0.7, 0.7001], valid_range=np.float32([0.1, 0.7]))(path)
    assert_holds(path, "velocity", [-7, 0.1, 0.7, -7], "", -7)
    by_h5py(np.int16([0, 1, 7, 8]), scale_factor=0.1, valid_range=[0.1, 0.7])(path)
    assert_holds(path, "velocity", [-7, 0.1, 7 * 0.1, -7], "", -7)


def test_products_of_common_units_are_converted(path):
    for units, wanted, factor in (
        ("hours", "s", 3600),
        ("days", "h", 24),
        ("km/h", "m s-1", 1000 / 3600),
        ("knots", "m/s", 1852 / 3600),
        ("mm day-1", "mm/h", (1e-3 / 86400) / (1e-3 / 3600)),
        ("hPa", "Pa", 100),
        ("dbar", "N m-2", 1e4),
        ("g/cm^3", "kg m-3", 1000),
        ("kg m**-2 s**-1", "kg/m2/s", 1),
        ("W.m-2", "J / m2 / s", 1),
        ("cm2 s-1", "m2/s", 1e-4),
        ("1/min", "Hz", 1 / 60),
        ("kelvin", "K", 1),
        ("degree_Celsius", "degC", 1),
        ("degrees_north", "rad", np.pi / 180),
        ("g kg-1", "1", 1e-3),
        ("1", "%", 100),
        ("100 m", "km", 0.1),
    ):
        by_h5py(MAP, units=units)(path)
        assert_holds(path, "velocity", MAP * factor, wanted)
    for units, wanted in (
        ("degC", "K"),
        ("W/m2 K", "W m-2 K"),
        ("ms-1", "Hz"),
        ("S m-1", "s/m"),
        ("days since 2000-01-01", "s"),
        ("m^", "m"),
        ("m2.5", "m2"),
        ("10-3 m", "m"),
        ("months", "s"),
    ):
        by_h5py(MAP, units=units)(path)
        assert f"'{units}' cannot be converted" in refusal(path, "velocity", wanted)


def write_random(path, random):
    """Gives the variable's name, and how to bring it into the order z, y, x."""
    version = random.choice(["NETCDF4", "NETCDF4", "NETCDF4_CLASSIC", CLASSIC])
    name = random.choice(["u", "a/b/u"]) if version == "NETCDF4" else "u"
    axes, order, ways = ["depth", "lat", "lon"], random.permutation(3), random.choice([1, -1], 3)
    dimensions = [random.choice([axis, f"d{n}"]) for n, axis in enumerate(axes)]
    with netCDF4.Dataset(path, "w", format=version) as file:
        if random.random() < 0.5:
            file.set_fill_off()
        for axis, dimension, way in zip(axes, dimensions, ways):
            is_unlimited = dimension == dimensions[order[0]] and random.random() < 0.5
            file.createDimension(dimension, None if is_unlimited else 12)
            file.createVariable(axis, random.choice(["f4", "i2"]), dimension)[:] = METRES[::way]
        kind, fill = random.choice(["i2", "i4", "f4", "f8"]), random.choice([None, -99])
        data = file.createVariable(name, kind, [dimensions[n] for n in order], fill_value=fill)
        data.coordinates = " ".join(random.permutation(axes))
        labels = {"scale_factor": 0.5, "add_offset": 100.0, "valid_max": np.array(4000, kind)}
        data.setncatts({key: value for key, value in labels.items() if random.random() < 0.5})
        data[:] = np.ma.array(CUBE, mask=random.random(CUBE.shape) < 0.1)
    return name, np.argsort(order), tuple(slice(None, None, way) for way in ways)


def test_random_files_give_what_netcdf4_reads(path):
    for seed in range(40):
        name, order, rising = write_random(path, np.random.default_rng(seed))
        with netCDF4.Dataset(path) as file:
            expected = file[name][:].filled(7).transpose(order)[rising]
        assert_holds(path, name, expected, "", 7)
        assert_holds(path, "lat", METRES)


@pytest.mark.parametrize("receiver_x", [[1, 2, 3], [3, 2, 1], [1, 2, 1]])
@pytest.mark.parametrize("order", ["trace sample xyz", "xyz sample trace"])
def test_shots_are_a_table_whatever_is_listed_along_it(path, tmp_path, receiver_x, order):
    receivers = [(8, 7, 3), (7, 3, 8), (5, 8, 6)]
    plain = write_uniform_shots(tmp_path / "s.h5", [(3, 4, 5)], receivers, 2e3, 20, 0.3)
    shapes = {"source": "trace xyz", "receiver": "trace xyz", "traces": "trace sample"}
    with h5py.File(plain) as file:
        arrays = {name: (shapes.get(name, "").split(), data[...]) for name, data in file.items()}
    shots = xarray.Dataset(arrays, {"receiver_x": ("trace", receiver_x)})
    shots.transpose(*order.split()).to_netcdf(path)
    by_h5py()(tmp_path / "model.h5")
    command = "kestrel", "--model", tmp_path / "model.h5", "--steps", 2, "--observed"
    assert output_of(*command, path) == output_of(*command, plain)


def test_kestrel_asks_where_the_cells_of_an_old_export_lie(job, path, tmp_path):
    job.run(1, program("kestrel", "--grid", "12,12,12", "--spacing", 20, "--steps", 1))
    job.digest()
    job.command("export", tmp_path / "new.h5")
    with h5py.File(tmp_path / "new.h5") as new, h5py.File(path, "w") as old:
        old.update({name: new[name][...] for name in ("velocity", "gradient", "spectrum0_re")})
    shots = write_uniform_shots(tmp_path / "s.h5", [(4, 4, 6)], [(8, 8, 4)], 2e3, 20, 0.5)
    command = "kestrel", "--model", path, "--steps", 1
    assert "give the --spacing of the job" in refusal_of(*command)
    assert "spacing=20" in output_of(*command, "--spacing", 20)
    command += "--spacing", 20, "--observed", shots
    assert "and the --origin" in refusal_of(*command)
    assert "spacing=20" in output_of(*command, "--origin", "0,0,0")


@pytest.mark.parametrize("names", ["x1 x2 x3", "x3 x1 x2", "z X_1 X_2", "x0 x1"])
def test_numbered_axes_with_x1_slower_than_x2_are_refused(path, names):
    write(path, {"u": (names, CUBE if len(names.split()) == 3 else MAP)})
    assert "leaves open which is x, y and z" in refusal(path, "u")


@pytest.mark.parametrize("library", ["h5py", "netCDF4"])
def test_a_file_whose_writer_died_is_refused(path, library):
    draft = path.with_name("draft.nc")
    if library == "h5py":
        file = h5py.File(draft, "w", userblock_size=512)
        file.create_dataset("u", (12,), "f8")[:6] = 1
        file.flush()
    else:
        file = netCDF4.Dataset(draft, "w")
        file.createDimension("x", 12)
        file.createVariable("u", "f8", "x", fill_value=False)[:6] = 1
        file.sync()
    path.write_bytes(draft.read_bytes())
    file.close()
    assert "has not closed the file" in refusal(path, "u")
    h5py.File(path, "r+").close()
    output_of("loader", path, "u", "f64")


def test_an_export_that_has_been_damaged_is_refused(job, path):
    by_h5py(MAP)(path)
    assert job.run(1, program("loader", path, "velocity", "f64")).wait() == 0
    export = path.with_name("export.h5")
    job.command("export", export)
    with h5py.File(export) as file:
        name = next(name for name in file if name != "per_tile")
        offset = file[name].id.get_offset()
    output_of("loader", export, name, "f64")
    layout = h5py.VirtualLayout(MAP.shape, "f8")
    layout[...] = h5py.VirtualSource(export, name, MAP.shape)
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("view", layout)
    assert_holds(path, "view", MAP)
    contents = bytearray(export.read_bytes())
    contents[offset + 5] ^= 1
    export.write_bytes(contents)
    assert "do not fit the checksum" in refusal(path, "view")
    assert "do not fit the checksum" in refusal(export, name)
    with h5py.File(export, "r+") as file:
        file[name][...] = MAP + 1
    assert_holds(export, name, MAP + 1)


def test_every_array_of_an_export_in_several_shares_has_its_checksum(job, path):
    assert job.run(1, program("kestrel", "--state-mib", 70, "--steps", 1)).wait() == 0
    job.command("export", path)
    contents = memoryview(path.read_bytes())
    with h5py.File(path) as file:
        arrays = [file[name].id for name in file if name != "per_tile"]
        places = {(one.get_offset(), one.get_offset() + one.get_storage_size()) for one in arrays}
        last = file["velocity"].id.get_offset() + file["velocity"].nbytes - 4
    entries = np.frombuffer(contents[-40 * (len(places) + 2) :], "u8").reshape(-1, 5)
    assert places <= {(begin, end) for begin, end, *_ in entries.tolist()}
    command = "kestrel", "--model", path, "--spacing", 10, "--steps", 1
    output_of(*command)
    with open(path, "r+b") as file:
        file.seek(last)
        file.write(bytes([contents[last] ^ 1]))
    assert "do not fit the checksum" in refusal_of(*command)


def test_an_export_whose_end_has_become_zeros_is_refused(job, path):
    by_h5py(MAP)(path)
    assert job.run(1, program("loader", path, "velocity", "f64")).wait() == 0
    export = path.with_name("export.h5")
    job.command("export", export)
    with h5py.File(export) as file:
        name = next(iter(file))
    whole = export.read_bytes()
    for padded, dataset in (path, "velocity"), (export, name):
        padded.write_bytes(padded.read_bytes() + bytes(512))
        assert_holds(padded, dataset, MAP)
    export.write_bytes(whole[:-64] + bytes(64))
    assert "it is damaged" in refusal(export, name)


def test_so_have_its_coordinates(job, path):
    assert job.run(1, program("kestrel", "--grid", "12,12,12", "--steps", 1)).wait() == 0
    job.command("export", path)
    with h5py.File(path) as file:
        first = file["y"].id.get_offset()
    with open(path, "r+b") as file:
        file.seek(first)
        file.write(b"\1")
    assert "do not fit the checksum" in refusal_of("kestrel", "--model", path, "--steps", 1)
