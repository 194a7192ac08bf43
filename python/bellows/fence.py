"""A script that runs alone meets the fence from `import bellows` on. A job's has it already."""

import ctypes
import os
import sys

from bellows import launch, native

_VARIABLES = ("TMPDIR", "MPLCONFIGDIR", "MATPLOTLIBRC", "NUMBA_CACHE_DIR")
_getenv = ctypes.CDLL(None).getenv
_getenv.restype = ctypes.c_char_p


def adopt_variables() -> None:
    """The runtime points these at a private folder, and back. Python has a copy of them."""
    for name in _VARIABLES:
        if (value := _getenv(name.encode())) is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = os.fsdecode(value)
    if tempfile := sys.modules.get("tempfile"):
        setattr(tempfile, "tempdir", None)
    if numbas_settings := sys.modules.get("numba.core.config"):
        numbas_settings.reload_config()


def put_up() -> None:
    if not launch.IS_FOR_JOB:
        sys.dont_write_bytecode = True
        native.raise_fence()
        adopt_variables()


# At a prompt or in a notebook, only what run() calls is the program.
if not hasattr(sys, "ps1"):
    put_up()
