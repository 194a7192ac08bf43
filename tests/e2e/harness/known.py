"""Bugs that stand."""

import pytest


def still_open(page):
    """The test must end in `pytest.fail`. Anything else, passing too, is a failure."""
    return pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{page}"
    )
