"""As closer.cpp."""

import atexit
import subprocess
import sys

import bellows

print("set up")
atexit.register(print, "goodbye")
program = bellows.Program((32, 32), globals={"total": 0})


@program.phase(updates=program.field("u"))
def rest(tile):
    pass


def iterate(loop):
    loop.run(rest)
    loop.globals.total += loop.step
    with open(loop.append("log"), "w") as log:
        print(loop.step, file=log)
    return loop.step < int(sys.argv[1])


program.run(iterate)
print("total", program.final_globals.total)
with open("totals", "a") as totals:
    print(program.final_globals.total, file=totals)
sys.exit(3 if sys.argv[2:] and subprocess.call(sys.argv[2], shell=True) else 0)
