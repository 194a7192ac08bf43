"""Jobs on real NFS, which need minutes: see journal/nfs.md."""

import contextlib
import subprocess
from pathlib import Path

import guests
import pytest


@pytest.fixture(scope="session")
def image(tmp_path_factory):
    folder = tmp_path_factory.mktemp("image")
    subprocess.run([Path(__file__).with_name("make_image.sh")], cwd=folder, check=True)
    return folder


@pytest.fixture
def site(image, tmp_path):
    """Starts machines that are ended with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda *args, **more: stack.enter_context(guests.site(image, tmp_path, *args, **more))
