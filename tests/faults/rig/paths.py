"""Where the programs are. A recorder needs no more of them, and so runs without NumPy."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BIN = Path(os.environ.get("BELLOWS_BIN", ROOT / "build" / "bin")).resolve()
