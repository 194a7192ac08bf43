"""Writes files in one ordinary way. Arguments: HABIT ITERATIONS. An iteration is one superstep."""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bellows

HABIT, ITERATIONS = sys.argv[1], int(sys.argv[2])

log = open(
    "run.log"
    if HABIT
    in ("thread", "pool", "buffer", "buffer-closing", "buffer-footer", "renamed", "heading")
    or HABIT.startswith("moved")
    else os.devnull,
    "w",
)
if HABIT == "collection":
    collection = os.open("run.log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(collection, b"0\n")
waiting: list[int] = []
program = bellows.Program((64,))
u = program.field("u")
total = program.sum("total")


def append(name: str, number: int) -> None:
    with open(name, "a") as file:
        print(number, file=file)


def through_scratch(number: int) -> int:
    found = 0
    with tempfile.TemporaryDirectory(dir=".") as folder:
        Path(folder, "part").write_text(str(number))
        for name in os.listdir(folder):
            found += int(Path(folder, name).read_text())
            os.remove(f"{folder}/{name}")
    return found


def through_solver(number: int) -> int:
    with tempfile.TemporaryDirectory(dir=".") as folder:
        question, answer = Path(folder, "question"), Path(folder, "answer")
        question.write_text(str(number))
        answer.write_text("0")
        assert os.system(f"cp {question} {answer}") == 0
        return int(answer.read_text())


@program.phase(updates=u, reduces=total)
def work(tile: bellows.Tile) -> None:
    if HABIT == "scratch":
        tile.write(u)[...] += through_scratch(tile.step + 1)
    if HABIT == "solver":
        tile.write(u)[...] += through_solver(tile.step + 1)
    if not tile.box.contains(32):
        return
    time.sleep(0.03)
    if HABIT == "child":
        subprocess.run(f"echo {tile.step} >> run.log", shell=True, check=True)
    if HABIT == "piped":
        subprocess.check_output(f"echo {tile.step} | tee -a run.log", shell=True)
    if HABIT == "relay":
        name = f"scratch{os.getpid()}"
        subprocess.run(f"echo {tile.step} > {name}", shell=True, check=True)
        tile.write(u)[...] += len(subprocess.check_output(f"sort {name} | uniq", shell=True))
        subprocess.run(["rm", name], check=True)
    if HABIT == "heading" and not waiting:
        waiting.append(0)
        print("heading", file=log)
    if HABIT in ("station", "station-moved", "station-removed"):
        append("run.log", tile.step)
    if HABIT == "unclosed" and tile.step % 30 == 0:
        os.write(os.open("dump", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"%d\n" % tile.step)


@program.phase(reads=u)
def dump(tile: bellows.Tile) -> None:
    if tile.box.contains(32) and (not HABIT.startswith("late") or tile.step > 40):
        file = os.open("dump.tmp", os.O_WRONLY | os.O_CREAT)
        os.pwrite(file, b"cells", len("heading "))
        os.close(file)


def dump_by_kernels(loop: bellows.Loop, n: int) -> None:
    if HABIT.startswith("late") and n <= 20:
        loop.run(dump)
        return
    if HABIT == "late-heartbeat-parts":
        loop.run(dump)
        os.system("touch heartbeat")
        os.system("echo '[*] done'")
        return
    if HABIT in ("late-listed-parts", "late-ended-parts"):
        loop.run(dump)
        os.system("echo dump.* >> index" if "listed" in HABIT else "echo . >> dump.tmp")
        return
    if HABIT == "late-idle-parts":
        loop.run(dump)
        os.system("uname")
        return
    if HABIT == "late-bare-parts":
        loop.run(dump)
        os.system(f"mv dump.tmp dump{n}")
        return
    with open("dump.tmp", "w") as file:
        file.write("heading ")
        loop.run(dump)
        for _ in range(400 if HABIT == "open-parts" else 0):
            loop.run(work).result(total)
    os.rename("dump.tmp", f"dump{n}")


def before_superstep(n: int) -> None:
    if HABIT == "link":
        os.symlink(f"dump{n}", "latest.tmp")
        os.replace("latest.tmp", "latest")
    if HABIT == "staging":
        os.mkdir("dump.tmp")
        Path("dump.tmp/step").write_text(str(n))
        os.rename("dump.tmp", f"dump{n}")
    if HABIT == "careful":
        assert not os.path.exists(f"dump{n}")
        os.mkdir(f"dump{n}")
        Path("step").write_text(str(n))
        shutil.move("step", f"dump{n}")
    if HABIT == "subprocess":
        subprocess.run(["mkdir", f"dump{n}"], check=True)
    if HABIT.startswith("finishing"):
        for name, command in ((f"sorted{n}", "sort -o $0 $0"), (f"packed{n}", "gzip -f $0")):
            Path(name).write_text("2\n1\n")
            subprocess.run(
                ["sh", "-c", command, name], check=True, capture_output=name[:6] in HABIT
            )
    if HABIT == "piped-chain":
        subprocess.run("echo done > scratch", shell=True, check=True)
        subprocess.check_output(f"sort scratch | uniq > result{n}", shell=True)
        subprocess.run(["rm", "-f", "scratch"], check=True)
    if HABIT == "chain-to-file":
        subprocess.run("echo done > scratch", shell=True, check=True)
        with open(f"result{n}", "w") as result:
            subprocess.run(["sort", "scratch"], stdout=result, check=False)
        subprocess.run(["rm", "-f", "scratch"], check=True)
    if HABIT == "chain-in-folder":
        subprocess.run(["mkdir", "-p", f"stage{n}"], check=True)
        Path(f"stage{n}/part").write_text("done\n")
        subprocess.run(["cp", "part", f"../result{n}"], cwd=f"stage{n}", check=True)
        subprocess.run(["rm", "-r", f"stage{n}"], check=True)
    if HABIT.startswith("wildcard"):
        Path(f"result{n}.csv").write_text("raw\n")
        command = f"sed -i s/raw/done/ result{n}.*"
        if HABIT == "wildcard-system":
            assert os.system(command) == 0
        else:
            subprocess.run(command, shell=True, check=True)
        subprocess.check_output(["date"])
    if HABIT == "latest" and n > 1:
        os.rename("latest", f"dump{n - 1}")
    if HABIT == "failing-system":
        assert os.system("test -e stop") != 0
    if HABIT == "failing-subprocess":
        assert subprocess.call(["test", "-e", "stop"]) != 0
    if HABIT == "system":
        assert os.system("mkdir -p stage") == 0
        Path("stage/step").write_text(str(n))
        assert os.system(f"tar cf dump{n}.tar stage && rm -r stage") == 0


def after_superstep(n: int) -> None:
    if HABIT in ("late", "exec") and n == ITERATIONS:
        append("run.log", n)
    if HABIT == "collection":
        os.lseek(collection, -2, os.SEEK_END)
        os.write(collection, b"%d\n0\n" % n)
    if HABIT == "latest":
        Path("latest").write_text(str(n))
    if HABIT == "thread":
        print("step", n, file=log)
        thread = threading.Thread(target=lambda: print("values", n, file=log))
        thread.start()
        thread.join()
    if HABIT.startswith("buffer"):
        waiting.append(n)
    if HABIT == "renamed" or HABIT.startswith("moved"):
        print(n, file=log)
    if HABIT == "pool":
        with ThreadPoolExecutor(1) as pool:
            pool.submit(int).result()
            print("step", n, file=log)
            pool.submit(print, "values", n, file=log).result()
    if HABIT == "chain":
        append("0.log", n)
        for old in range(n // 20 + 2, 0, -1) if n % 20 == 0 else ():
            if os.path.exists(f"{old - 1}.log"):
                Path(f"{old}.log").unlink(missing_ok=True)
                os.rename(f"{old - 1}.log", f"{old}.log")
    if HABIT == "folders":
        os.makedirs("new", exist_ok=True)
        append("new/run.log", n)
        if n == 1:
            os.mkdir("old")
        if n == 50:
            shutil.rmtree("old")
            os.rename("new", "old")
    if HABIT == "batches":
        if n % 10 == 1:
            os.mkdir("dump.tmp")
        append("dump.tmp/step", n)
        if n % 10 == 0:
            os.rename("dump.tmp", f"dump{n}")
    if HABIT.endswith("rotation"):
        append("run.log", n)
        if n == (50 if HABIT == "rotation" else 150):
            if os.path.exists("spinup.log"):
                os.remove("spinup.log")
            os.rename("run.log", "spinup.log")
    if HABIT == "pruning" and n % 10 == 0:
        os.makedirs(f"dump{n}", exist_ok=True)
        Path(f"dump{n}/step").write_text(str(n))
        if n > 10:
            shutil.rmtree(f"dump{n - 10}")


def iterate(loop: bellows.Loop) -> bool:
    n = loop.iteration + 1
    if HABIT.endswith("parts"):
        dump_by_kernels(loop, n)
    for step in range(1, 151) if HABIT == "tails" else ():
        loop.run(work).result(total)
        append("run.log", step)
        subprocess.check_output(f"tail -n 1 run.log > last{step}", shell=True)
    if HABIT == "shot":
        Path("shot").write_text("0\n")
        subprocess.check_output(["date"])
        os.system("true")
        for step in range(1, 151):
            loop.run(work).result(total)
            append("shot", step)
    before_superstep(n)
    loop.run(work).result(total)
    after_superstep(n)
    return n < ITERATIONS


try:
    program.run(iterate)
finally:
    if HABIT in ("buffer", "buffer-closing"):
        log.writelines(f"{n}\n" for n in waiting)
    if HABIT == "buffer-closing":
        print(0, file=log)
    if HABIT == "buffer-footer" and waiting:
        print("end", file=log)
    if HABIT == "buffer-one" and 3 in waiting:
        append("run.log", 3)
    if HABIT in ("buffer-row", "buffer-ended-row"):
        with open("run.log", "a") as row:
            row.write("".join(f"{n}," for n in waiting) + "\n" * (HABIT == "buffer-ended-row"))
    if HABIT == "buffer-new":
        for number in waiting:
            append("run.log", number)
    if HABIT == "renamed":
        log.close()
        os.rename("run.log", "results")
    if HABIT in ("moved", "station-moved"):
        os.system("mv run.log results")
    if HABIT == "moved-by-child":
        subprocess.run(["mv", "run.log", "results"], check=True)
    if HABIT == "moved-twice":
        os.rename("run.log", "tmp")
        os.rename("tmp", "results")
    if HABIT == "moved-by-copy":
        Path("results").write_text(Path("run.log").read_text())
        os.truncate("run.log", 0)
    if HABIT == "station-removed":
        os.remove("run.log")
    if HABIT == "exec" and Path("run.log").exists():
        Path("summary").write_text("done\n")
        os.execlp("sh", "sh", "-c", "echo done >> post.log")
