"""Only the first main() of a job changes what is there."""

import os
import py_compile
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN
from harness.known import still_open
from test_files import finish, home  # noqa: F401

SCRIPT = """
import glob, os, pathlib, subprocess, sys
{setup}
import bellows
program = bellows.Program((16, 16))
u = program.field("u")

@program.phase(writes=u)
def fill(tile):
    tile.write(u)[...] = 1

def iterate(loop):
    loop.run(fill)
    with open("heat.log", "a") as log:
        print(loop.iteration, file=log)
    return loop.iteration < int(sys.argv[1])

program.run(iterate)
"""
SETUPS = {
    "pattern": "for name in glob.glob('*.log'): os.remove(name)",
    "truncate": "pathlib.Path('heat.log').touch(); os.truncate('heat.log', 0)",
    "subprocess": "subprocess.run('rm -f heat.log; : >heat.log', shell=True, check=True)",
}


@pytest.mark.parametrize("setup", SETUPS)
def test_an_amended_script_clears_nothing_away(job, monkeypatch, setup):
    monkeypatch.setenv("PYTHONPATH", os.fspath(BIN.parent / "python"))
    Path("model.py").write_text(SCRIPT.format(setup=SETUPS[setup]))
    job.create(2, [sys.executable, "model.py", "4"])
    finish(job)
    job.command("amend", "--", sys.executable, "model.py", "9")
    job.command("run", nodes=2, threads=1)
    assert set(map(int, Path("heat.log").read_text().split())) == set(range(10))


MODULE = os.fspath(BIN.parent / "python")
HELP = """
import ctypes, shutil, sqlite3, tempfile
X = sys.argv[-1]
def sh(text): subprocess.run(text, shell=True, check=True)
"""


@pytest.fixture
def model(monkeypatch):
    """Writes the script, and gives its command without the arguments."""
    monkeypatch.setenv("PYTHONPATH", MODULE)

    def write(setup=""):
        Path("model.py").write_text(SCRIPT.format(setup=HELP + setup))
        return [sys.executable, "model.py"]

    return write


def logged():
    return set(map(int, Path("heat.log").read_text().split()))


def run_and_extend(job, command):
    job.create(2, [*command, "4"])
    finish(job)
    job.command("amend", "--", *command, "9")
    job.command("run", nodes=2, threads=1)


RELIED_ON = {
    "read": "sh(f'echo {X} > made; cat made > model'); open('model').read()",
    "renamed": "sh(f'echo {X} > new; mv new made; cat made > model'); open('model').read()",
    "loaded": "sh(f'echo int r={X}\\\\; | cc -shared -xc - -o made'); ctypes.CDLL('./made')",
    "linked": "sh(f'mkdir -p out-{X}; ln -sfn out-{X} made')",
    "linked by main": "os.makedirs(X, exist_ok=True); pathlib.Path('made').unlink(missing_ok=True)"
    "; os.symlink(X, 'made')",
}


@pytest.mark.parametrize("way", RELIED_ON)
def test_an_amendment_is_refused_if_it_would_go_on_with_an_old_file(job, model, way):
    command = model(RELIED_ON[way])
    job.create(2, [*command, "4", "1"])
    finish(job)
    job.command("amend", "--", *command, "6", "1")
    assert f"would write over {Path.cwd()}/made;" in job.refused("amend", "--", *command, "9", "2")
    Path("made").unlink()
    job.command("amend", "--", *command, "9", "2")
    job.command("run", nodes=2, threads=1)
    assert logged() == set(range(10))


FILLED = """
name = ctypes.create_string_buffer(b'tableXXXXXX')
file = ctypes.CDLL(None).%s(name, 0, 0)
sh(b'echo 7 1<>' + name.value)
assert os.read(file, 1) == b'7'
os.remove(name.value)
"""
SHARED_WORK = {
    "mkdir": "shutil.rmtree('out', ignore_errors=True); sh('mkdir out')",
    "mv": "with tempfile.TemporaryDirectory() as d: sh(f'cd {d}; mkdir a; echo 1 > a/x; mv a b')",
    "rename": "with tempfile.TemporaryDirectory() as d:"
    " sh(f'cd {d}; mkdir a; echo 1 > a/x'); os.rename(d + '/a', d + '/b')",
    "mkfifo": "with tempfile.TemporaryDirectory() as d: os.mkfifo(d + '/f');"
    " f = os.open(d + '/f', os.O_NONBLOCK); sh(f'echo 7 > {d}/f'); assert os.read(f, 1) == b'7'",
    **{call: FILLED % call for call in ("mkostemp", "mkstemps", "mkostemps")},
}


@pytest.mark.parametrize("way", SHARED_WORK)
def test_main_and_its_commands_build_on_each_others_work(job, model, way):
    run_and_extend(job, model(SHARED_WORK[way]))
    assert logged() == set(range(10))


def test_amend_does_without_pythons_cache(job, model):
    Path("part.py").write_text("x = 1\n")
    py_compile.compile("part.py")
    command = model("import part")
    job.create(2, [*command, "4"])
    finish(job)
    shutil.rmtree("__pycache__")
    job.command("amend", "--", *command, "9")
    job.command("run", nodes=2, threads=1)
    assert logged() == set(range(10))


def test_the_loop_adds_to_an_unchecked_database_that_main_has_opened(job, model):
    command = model(
        "db = sqlite3.connect('u.db', check_same_thread=False, isolation_level=None)\n"
        "db.execute('create table if not exists t(i)')\n"
        "def print(i, file): db.execute('insert into t values(?)', (i,))"
    )
    job.create(2, [*command, "4"], unchecked="u.db*")
    finish(job)
    assert [i for (i,) in sqlite3.connect("u.db").execute("select i from t")] == list(range(5))


@pytest.mark.parametrize("edited, expected", [("deck", "30"), ("mesh", "3")])
def test_amend_makes_an_input_again_from_an_edited_deck(job, model, edited, expected):
    command = model("open('deck').read(); os.system('sed s/$/0/ deck >mesh'); open('mesh').read()")
    Path("deck").write_text("2")
    job.create(2, [*command, "4"])
    finish(job)
    Path(edited).write_text("3")
    job.command("amend", "--", *command, "9")
    assert Path("mesh").read_text() == expected


def finish_with_mesh(job, model, *commands):
    """Gives the command that extends the job. Only `mesher` and `convert` know their files."""
    calls = "".join(f"os.system({text!r}); " for text in commands)
    command = model(f"{calls}assert open('mesh').read() != '130'")
    Path("deck").write_text("2")
    Path("mesher").write_text("sed s/$/0/ deck")
    Path("gen").write_text("sed s/$/0/ deck >raw")
    Path("convert").write_text("cat raw >mesh")
    job.create(2, [*command, "4"])
    finish(job)
    return [*command, "9"]


@pytest.mark.parametrize(
    "commands",
    [("sed s/$/0/ deck >raw", "cat raw >mesh"), ("sh gen", "sh convert"), ("sh gen; sh convert",)],
)
def test_amend_follows_a_deck_through_two_commands(job, model, commands):
    longer = finish_with_mesh(job, model, *commands)
    job.command("amend", "--", *longer)
    Path("deck").write_text("3")
    assert "raw; remove that first" in job.refused("amend", "--", *longer)
    os.remove("raw")
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == "30"


@pytest.mark.parametrize("text", ["sh mesher >mesh", "mkdir work && sh mesher >new && mv new mesh"])
def test_amend_follows_a_deck_that_no_command_names(job, model, text):
    Path("other").write_text("3")
    longer = finish_with_mesh(job, model, text)
    os.rename("other", "deck")
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == "30"


def test_the_mesh_of_a_refused_amendment_is_not_kept(job, model):
    longer = finish_with_mesh(job, model, "sed s/$/0/ deck >mesh")
    Path("deck").write_text("13")
    assert job.attempt("amend", "--", *longer).returncode != 0
    Path("deck").write_text("3")
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == "30"


def test_amend_keeps_a_mesh_whose_sources_are_the_same(job, model):
    longer = finish_with_mesh(job, model, "(sh mesher; date +%N) >mesh")
    first = Path("mesh").read_text()
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == first


def test_amend_does_not_choose_between_an_edited_mesh_and_a_later_deck(job, model):
    longer = finish_with_mesh(job, model, "sh mesher >mesh")
    Path("mesh").write_text("7")
    while Path("deck").stat().st_mtime_ns <= Path("mesh").stat().st_mtime_ns:
        Path("deck").write_text("3")
    assert "`touch` it to keep it" in job.refused("amend", "--", *longer)
    Path("mesh").touch()
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == "7"


@pytest.mark.parametrize("edited, expected", [("deck", "305"), ("tail", "203")])
def test_amend_makes_all_of_a_mesh_that_two_commands_write(job, model, edited, expected):
    Path("tail").write_text("5")
    longer = finish_with_mesh(job, model, "sh mesher >mesh", "head tail >>mesh")
    Path(edited).write_text("3")
    if edited == "tail":
        assert "mesh; remove that first" in job.refused("amend", "--", *longer)
        os.remove("mesh")
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == expected


@pytest.mark.parametrize("deed", ["chmod -R g+rX .", "cp -al . ../backup"])
def test_amend_keeps_a_mesh_whose_sources_were_only_shared(job, model, deed):
    longer = finish_with_mesh(job, model, "(sh mesher; date +%N) >mesh")
    first = Path("mesh").read_text()
    assert os.system(deed) == 0
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == first


def test_amend_tells_two_sources_of_one_size_and_time_apart(job, model):
    def unpack(last):
        Path("source").write_text("0" * 50_000 + last)
        os.utime("source", (1.7e9, 1.7e9))

    unpack("3")
    longer = finish_with_mesh(job, model, "tail -c 1 source >mesh")
    unpack("4")
    job.command("amend", "--", *longer)
    assert Path("mesh").read_text() == "4"


def amended_mesh(job, model, setup, change=""):
    """`setup` has ARG, which is 1 and then 2."""
    assert os.system("mkdir 1 2; echo 1 >1/s; echo 2 >2/s; ln -s 1 now") == 0
    command = model(f"ARG = sys.argv[2]; {setup}; open('mesh').read()")
    job.command("run", "--", *command, "4", "1", nodes=1, threads=1)
    assert os.system(change) == 0
    result = job.attempt("amend", "--", *command, "9", "2")
    return Path("mesh").read_text().strip() if result.returncode == 0 else result.stderr


def test_amend_runs_the_mesher_on_the_deck_that_main_has_just_written(job, model):
    setup = "pathlib.Path('deck').write_text(ARG); os.system('sort deck >mesh')"
    assert amended_mesh(job, model, setup) == "2"


@pytest.fixture
def whole_seconds(home, tmp_path, monkeypatch):  # noqa: F811
    """The working folder's file system keeps no fractions of a second."""
    script = "truncate -s 16M a.img && mkfs.ext4 -q -I 128 a.img && mount -o loop a.img home"
    if subprocess.run(script, shell=True, cwd=tmp_path, capture_output=True).returncode:
        pytest.skip("needs root, to mount a volume")
    monkeypatch.chdir(tmp_path / "home")
    yield
    subprocess.run(["umount", "--lazy", "home"], cwd=tmp_path)


@pytest.mark.parametrize("text", ["sort deck >mesh", "sort d*k -omesh"])
def test_amend_runs_the_mesher_where_times_are_whole_seconds(job, whole_seconds, model, text):
    setup = f"pathlib.Path('deck').write_text(ARG); os.system({text!r})"
    assert amended_mesh(job, model, setup) == "2"


def test_amend_follows_a_link_to_another_folder_of_sources(job, model):
    assert amended_mesh(job, model, "os.system('sort now/s >mesh')", "ln -sfn 2 now") == "2"


def test_amend_takes_a_touch_for_an_edit(job, model):
    assert amended_mesh(job, model, "os.system('sort ?/s >mesh')", "rm 1/s; touch 2/s") == "2"


def test_amend_adds_nothing_to_a_mesh_again(job, model):
    setup = "os.system('cp 1/s mesh'); os.system('cat 2/s >>mesh')"
    assert amended_mesh(job, model, setup).split() == ["1", "2"]


def test_amend_refuses_a_new_filter_for_a_mesh_that_has_been_filtered(job, model):
    setup = "os.system('echo X >mesh'); os.system(f'sed -i s/X/{ARG}/ mesh')"
    assert "mesh; remove that first" in amended_mesh(job, model, setup)


def test_amend_makes_all_of_a_deck_that_only_a_command_reads(job, model):
    commands = ["cat now/s >t", "cat 1/s >>t", "sort t >mesh"]
    setup = "".join(f"os.system({text!r}); " for text in commands) + "os.remove('t')"
    assert amended_mesh(job, model, setup, "ln -sfn 2 now").split() == ["1", "2"]


@pytest.mark.parametrize(
    "setup, change",
    [
        ("os.system('rm -f mesh'); os.system('cat 1/s >>mesh')", "echo 3 >1/s"),
        ("os.system('cp 1/s mesh'); [os.system('cat 2/s >>mesh') for _ in range(int(ARG))]", ""),
        ("os.system('cp 1/s mesh'); ARG == '1' and os.system('cat 2/s >>mesh')", ""),
    ],
)
def test_amend_makes_no_mesh_from_a_part_of_its_steps(job, model, setup, change):
    assert "remove that first" in amended_mesh(job, model, setup, change)
    os.remove("mesh")
    job.command("amend", "--", sys.executable, "model.py", "9", "2")
    made = Path("mesh").read_text()
    os.remove("mesh")
    subprocess.run([sys.executable, "model.py", "1", "2"], check=True)
    assert made == Path("mesh").read_text()


@pytest.mark.parametrize(
    "text",
    ["rm -f mesh; cat ?/s >>mesh", "cp 1/s mesh; cat 2/s >>mesh", "cat ?/s >mesh && grep . mesh"],
)
def test_a_command_may_build_on_what_it_has_just_begun(job, model, text):
    assert amended_mesh(job, model, f"os.system({text!r})", "echo 3 >1/s").split() == ["3", "2"]


def test_a_logged_mkdir_is_repeated_for_a_missing_folder(job, model):
    command = model("os.system('mkdir -p out ../local 2>>setup.log'); os.listdir('../local')")
    job.create(1, [*command, "4"])
    Path("out/result").write_text("1")
    os.rmdir("../local")
    job.command("run", nodes=1, threads=1)
    assert Path("out/result").read_text() == "1"


@pytest.mark.parametrize(
    "setup",
    [
        "open('log', 'w').close(); os.system('cat 1/s >mesh && date >>log'); os.remove('log')",
        "pathlib.Path('deck').write_text('1'); os.system('sort deck >mesh'); os.remove('deck')",
    ],
)
def test_an_edited_mesh_outlasts_amendments_beside_a_temporary_file(job, model, setup):
    assert amended_mesh(job, model, setup, "echo 7 >mesh") == "7"
    job.command("run", nodes=1, threads=1)
    job.command("amend", "--", sys.executable, "model.py", "12", "2")
    assert Path("mesh").read_text() == "7\n"


def test_no_node_runs_the_mesher_for_the_sake_of_its_log(job, model):
    command = model("open('log', 'w').close(); assert os.system('cat s >mesh && date >>log') == 0")
    text = Path("model.py").read_text()
    Path("model.py").write_text(text.replace("import bellows", "open('mesh')\nimport bellows"))
    Path("s").write_text("1")
    job.create(1, [*command, "4"])
    os.remove("s")
    os.remove("log")
    job.command("run", nodes=1, threads=1)
    assert logged() == set(range(5))


def test_amend_never_meshes_a_deck_without_its_filter(job, model):
    deck = "pathlib.Path('deck').write_text('X'); os.system('sed -i s/X/5/ deck')"
    said = amended_mesh(job, model, f"{deck}; os.system('cat deck >mesh')")
    assert said == "5" or "remove that first" in said


def test_amend_follows_a_mesh_that_is_moved_into_a_folder(job, model):
    setup = "os.system('mkdir -p w; cat 1/s >w/mesh && mv w/mesh .')"
    assert amended_mesh(job, model, setup, "echo 3 >1/s") == "3"


def test_a_trial_of_the_mesher_leaves_nothing_for_the_real_run(job, model):
    setup = "os.system('n=part$(cat 1/s); cat 1/s >>$n; cp $n mesh')"
    assert amended_mesh(job, model, setup, "echo 3 >1/s") == "3"


def test_one_command_may_make_an_input_in_each_of_two_folders(job, model):
    setup = """
for folder in '12':
    os.chdir(folder); os.system('cp s m'); open('m').read(); os.chdir('..')
os.system('cp 2/m mesh')"""
    assert amended_mesh(job, model, setup) == "2"


def test_amend_filters_a_deck_by_a_command_that_also_makes_an_input(job, model):
    setup = """
pathlib.Path('deck').write_text('1\\n')
os.system('cat 2/s >>deck; wc -l <deck >count'); os.system('sort deck >mesh')
open('count').read(); os.remove('deck')"""
    assert amended_mesh(job, model, setup).split() == ["1", "2"]


def test_amend_runs_no_command_for_the_sake_of_a_log_that_stays(job, model):
    commands = ["cat 1/s >mid; echo ok >>log", "sed -i s/1/5/ mid", "cp mid mesh"]
    calls = "; ".join(f"os.system({text!r})" for text in commands)
    assert amended_mesh(job, model, f"pathlib.Path('log').write_text('top'); {calls}") == "5"


@pytest.mark.parametrize("change, expected", [("", ["1", "2"]), ("echo 7 >mesh", ["7"])])
def test_a_command_that_checks_the_log_has_no_mesh_made_again(job, model, change, expected):
    commands = ["cp 1/s mesh", "cat 2/s >>mesh; echo ok >>log", "grep -q ok log"]
    calls = "; ".join(f"os.system({text!r})" for text in commands)
    setup = f"pathlib.Path('log').write_text('top'); {calls}"
    assert amended_mesh(job, model, setup, change).split() == expected


def test_amend_does_not_choose_between_an_adopted_edit_and_a_new_deck(job, model):
    setup = "pathlib.Path('deck').write_text(ARG); os.system('sort deck >mesh')"
    assert amended_mesh(job, model, setup, "echo 7 >mesh") == "7"
    newer = [sys.executable, "model.py", "9", "3"]
    assert "`touch` it to keep it" in job.refused("amend", "--", *newer)


def test_main_may_remove_an_input_before_a_command_makes_it(job, model):
    setup = "pathlib.Path('m').unlink(True); os.system('echo 7 >m'); assert int(open('m').read())"
    run_and_extend(job, model(setup))
    assert logged() == set(range(10))


@pytest.mark.parametrize(
    "making",
    [
        "os.system('echo 7 >m')",
        "os.system('echo 7 >m'); os.system('echo 8 >>m')",
        "pathlib.Path('m').write_text('7'); os.system('echo 8 >>m')",
    ],
)
def test_a_commands_scratch_file_that_all_nodes_would_share_is_refused(job, model, making):
    command = model(f"{making}; open('m').read(); os.remove('m')")
    assert "/m, which `echo" in job.refused("create", "--", *command, "4", nodes=1)


@pytest.mark.parametrize("folder", ["tempfile.mkdtemp(dir='..')", "'.'"])
def test_a_scratch_file_may_be_private_or_unchecked(job, model, folder):
    setup = f"""
home = os.getcwd(); os.chdir({folder})
os.system('echo 7 >m'); os.system('echo 8 >>m')
assert open('m').read().split() == ['7', '8']
os.remove('m'); os.chdir(home)"""
    options = ["--unchecked", "m"] if folder == "'.'" else []
    job.command("run", *options, "--", *model(setup), "4", nodes=1, threads=1)
    assert logged() == set(range(5))


@still_open("amend-skipped-the-mesher.md")
@pytest.mark.parametrize(
    "setup, change",
    [
        ("os.putenv('V', ARG); os.system('echo $V >mesh')", ""),
        ("os.chdir(ARG); os.system('sort s >../mesh'); os.chdir('..')", ""),
        ("os.system('sort ?/s >mesh')", "rm 1/s"),
    ],
)
def test_amend_sees_any_other_reason_for_a_new_mesh(job, model, setup, change):
    if amended_mesh(job, model, setup, change).startswith("1"):
        pytest.fail("the job has the old mesh")


@still_open("amend-skipped-the-mesher.md")
def test_amend_adds_nothing_again_to_a_mesh_that_main_finishes(job, model):
    setup = "os.system('cp 1/s mesh')\nwith open('mesh', 'a') as file: file.write('2\\n')\npass"
    if amended_mesh(job, model, setup).split() != ["1", "2"]:
        pytest.fail("the mesh has its end more than once")


@still_open("amend-skipped-the-mesher.md")
def test_a_second_amendment_follows_a_mesh_that_is_moved_into_place(job, model):
    assert amended_mesh(job, model, "os.system('cat 1/s >t'); os.system('mv t mesh')") == "1"
    job.command("run", nodes=1, threads=1)
    Path("1/s").write_text("3")
    result = job.attempt("amend", "--", sys.executable, "model.py", "12", "2")
    if result.returncode == 0 and Path("mesh").read_text() != "3":
        pytest.fail("the job has the old mesh")


@still_open("amend-skipped-the-mesher.md")
def test_amend_follows_a_deck_that_the_mesher_removes(job, model):
    setup = "pathlib.Path('deck').write_text(ARG); os.system('sort deck >mesh && rm deck')"
    if amended_mesh(job, model, setup) == "1":
        pytest.fail("the job has the old mesh")


@still_open("amend-skipped-the-mesher.md")
def test_a_new_command_adds_nothing_to_the_old_mesh(job, model):
    setup = "os.system('rm -f mesh'); os.system(f'echo {ARG} >>mesh')"
    if amended_mesh(job, model, setup).split() == ["1", "2"]:
        pytest.fail("the job has the old mesh and the new")


@still_open("a-scratch-model-was-half-made.md")
def test_a_scratch_file_that_main_reads_through_a_pipe_is_refused(job, model):
    command = model("os.system('echo 7 >m'); os.popen('sort m').read(); os.remove('m')")
    if job.attempt("create", "--", *command, "4", nodes=1).returncode == 0:
        pytest.fail("its nodes will share the file")


def test_the_closing_code_may_need_a_commands_answer(job, model):
    command = model()
    closing = (
        "pathlib.Path('answer').write_bytes(subprocess.check_output(['echo', '7']).split()[0])"
    )
    text = Path("model.py").read_text().replace("program.run(", "try: program.run(")
    Path("model.py").write_text(f"{text}finally: {closing}\n")
    job.command("run", "--", *command, "4", nodes=2, threads=1)
    assert Path("answer").read_text() == "7"


def test_the_loop_may_map_a_new_dump(job, model):
    command = model("import numpy")
    dump = "numpy.memmap(f'dump{loop.iteration}', 'u1', 'w+', shape=2)[:] = loop.iteration"
    text = Path("model.py").read_text()
    Path("model.py").write_text(text.replace("return loop", f"{dump}; return loop"))
    job.command("run", "--", *command, "4", nodes=2, threads=1)
    assert all(Path(f"dump{n}").read_bytes() == bytes([n, n]) for n in range(5))


def test_a_job_that_runs_off_pythons_main_thread_is_told_so(job, model):
    command = model("import threading")
    call = "t = threading.Thread(target=program.run, args=[iterate]); t.start(); t.join()"
    Path("model.py").write_text(Path("model.py").read_text().replace("program.run(iterate)", call))
    assert "on Python's main thread" in job.refused("run", "--", *command, "4", nodes=1)


@still_open("five-ordinary-habits-were-misjudged.md")
def test_amend_keeps_a_mesh_whose_distant_source_was_only_shared(job, model):
    Path("far").mkdir()
    Path("far/deck").write_text("2")
    Path("fetch").write_text("cat far/deck; date +%N")
    longer = finish_with_mesh(job, model, "sh fetch >mesh")
    first = Path("mesh").read_text()
    Path("far/deck").chmod(0o640)
    job.command("amend", "--", *longer)
    if Path("mesh").read_text() != first:
        pytest.fail("the mesh was made anew")


@still_open("five-ordinary-habits-were-misjudged.md")
def test_the_closing_code_may_abort_without_a_commands_answer(job, model):
    command = model()
    text = Path("model.py").read_text().replace("program.run(", "try: program.run(")
    Path("model.py").write_text(f"{text}finally: subprocess.check_output('date') or os.abort()\n")
    if job.attempt("create", "--", *command, "4", nodes=1).returncode != 0:
        pytest.fail("the job is refused")
