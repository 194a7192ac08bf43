"""A node's chart: the file through which tests/programs/sickness.cpp is told how to misbehave."""

import mmap
import struct

from .programs import BIN

# Each has a setting, which is 1 unless its comment says otherwise.
AILMENTS = (
    "failing_reads",  # Of checkpoints and snapshots, as are the next three.
    "flipped_reads",  # One bit of each read.
    "failing_writes",
    "flipped_writes",  # One bit of each write, and the call succeeds.
    "stale_mount",  # Every file in the job's folder fails to open, read, write or sync.
    "hung_mount",  # Those calls do not return.
    "slow_store",  # Checkpoints cross at so many bytes a second, and each call takes 20 ms.
    "full_scratch",
    "failing_allocations",  # Of so many bytes or more.
    "odd_library",  # A wrong cos(). This and the next must be set before the node starts.
    "odd_rounding",
    "odd_kernels",  # Only kernels are wrong, so no test at the door can tell.
    "hung_kernels",
    "crashing_kernels",
    "long_kernel",  # One kernel takes so many microseconds.
    "slow_between",  # One call of between() does.
    "poison_segfault",  # These strike the first tile, in the superstep that is set.
    "poison_abort",
    "poison_exit",
    "poison_throw",
    "poison_hang",
)
_LINE = struct.Struct("QQQ")


class Chart:
    def __init__(self, path):
        self.path = path
        path.write_bytes(bytes(_LINE.size * len(AILMENTS)))
        with path.open("r+b") as file:
            self._lines = mmap.mmap(file.fileno(), 0)

    def launcher(self, job, scratch):
        """What to put before a command, so that it obeys this chart."""
        places = {"CHART": self.path, "JOB": job, "SCRATCH": scratch}
        settings = [f"SICKNESS_{name}={path}" for name, path in places.items()]
        is_odd = _LINE.unpack_from(self._lines, _LINE.size * AILMENTS.index("odd_library"))[0]
        library = BIN / ("libsickness_with_cosine.so" if is_odd else "libsickness.so")
        return ["env", f"LD_PRELOAD={library}", *settings]

    def afflict(self, ailment, setting=1):
        words = memoryview(self._lines).cast("Q")
        first = 3 * AILMENTS.index(ailment)
        words[first + 1] = words[first + 2] = 0
        words[first] = int(setting)

    def cure(self, ailment):
        memoryview(self._lines).cast("Q")[3 * AILMENTS.index(ailment)] = 0

    def hits(self, ailment):
        """How often the node has met it, and when it first did."""
        _, hits, first_us = _LINE.unpack_from(self._lines, _LINE.size * AILMENTS.index(ailment))
        return hits, first_us / 1e6
