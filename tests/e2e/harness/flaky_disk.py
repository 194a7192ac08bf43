"""Faults of the disk, as one `bellows` command meets them: see tests/programs/flaky_disk.cpp."""

from .processes import wait_until
from .programs import BIN


class FlakyDisk:
    def __init__(self, folder):
        self._control = folder / "flaky"
        self.env = {
            "LD_PRELOAD": str(BIN / "libflaky_disk.so"),
            "FLAKY_DISK": str(self._control),
        }

    def spoil(self, call, how, text):
        draft = self._control.with_suffix(".new")
        draft.write_text(f"{call} {how} {text}")
        draft.rename(self._control)

    def wait_until_met(self):
        wait_until(self._control.with_suffix(".met").exists, "the command to meet the fault")

    def mend(self):
        self._control.unlink()
