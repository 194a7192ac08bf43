#pragma once

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* One step of the heat equation on a block of nx by ny cells. `in` and `out` point at the block's
 * first own cell, rows are `stride` cells apart, and `in` has one ghost cell on every side.
 * Returns how many cells are now warmer than `warm`. */
int64_t diffuse(const double* in, double* out, int64_t nx, int64_t ny, int64_t stride, double warm);

#ifdef __cplusplus
}
#endif
