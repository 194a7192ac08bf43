"""Check mode should not hang."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.known import still_open
from test_fence import home, trespasser  # noqa: F401


@still_open("check-mode-waits-for-mains-threads.md")
def test_a_kernel_that_waits_for_a_thread_of_main_does_not_hang() -> None:
    command = trespasser("kernel", "pool.submit(int).result()", "python")
    script = Path(command[1])
    pool = "import concurrent.futures as f\npool = f.ThreadPoolExecutor(1); pool.submit(int)\n"
    script.write_text(pool + script.read_text())
    try:
        subprocess.run(command, env=os.environ | {"BELLOWS_CHECK": "1"}, timeout=5)
    except subprocess.TimeoutExpired:
        pytest.fail("it has neither finished nor been refused")
