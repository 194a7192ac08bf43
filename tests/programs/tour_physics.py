"""The stencil of tour.py. With NUMBA in the environment, it is compiled."""

import os


def relax(old, new, dt):
    here = old[1:-1, 1:-1, 1:-1]
    along_x = old[1:-1, 1:-1, :-2] + old[1:-1, 1:-1, 2:]
    along_y = old[1:-1, :-2, 1:-1] + old[1:-1, 2:, 1:-1]
    along_z = old[:-2, 1:-1, 1:-1] + old[2:, 1:-1, 1:-1]
    new[:] = here + dt * (along_x + along_y + along_z - 6 * here)


if "NUMBA" in os.environ:
    import numba

    relax = numba.njit(cache=True)(relax)
