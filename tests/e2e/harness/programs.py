"""Where the programs under test are."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BIN = Path(os.environ.get("BELLOWS_BIN", ROOT / "build" / "bin")).resolve()

# The jobs of tests stay off the user's own board.
os.environ["BELLOWS_BOARD"] = ""


def program(name, *args):
    """The command line of a built program."""
    return (str(BIN / name), *map(str, args))
