"""Keeps kernels away from pyplot, whose figures all threads share."""

import contextlib
import sys
import traceback
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any

# Whatever makes a figure, or draws in the current one, calls one of these.
_WAYS_TO_FIGURES = ("get_active", "get_fig_manager")


def _refusing(usual: Callable[..., Any], caller: CodeType) -> Any:
    def ask(*arguments: Any) -> Any:
        if any(frame.f_code is caller for frame, _ in traceback.walk_stack(sys._getframe())):
            raise RuntimeError(
                "a kernel has used pyplot, whose figures all threads share: draw in a "
                "matplotlib.figure.Figure(), or in the loop"
            )
        return usual(*arguments)

    return staticmethod(ask)


@contextlib.contextmanager
def refused_within(caller: CodeType) -> Iterator[None]:
    """`caller` is what calls the kernels. No call pays for this unless it uses pyplot."""
    helpers = sys.modules.get("matplotlib._pylab_helpers")
    with contextlib.ExitStack() as undoing:
        if helpers is not None:
            for name in _WAYS_TO_FIGURES:
                undoing.callback(setattr, helpers.Gcf, name, vars(helpers.Gcf)[name])
                setattr(helpers.Gcf, name, _refusing(getattr(helpers.Gcf, name), caller))
        yield
