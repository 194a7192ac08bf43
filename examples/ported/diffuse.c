#include "diffuse.h"

#include <bellows/vectorise.hpp>

BELLOWS_VECTORISED
int64_t diffuse(const double* restrict in, double* restrict out, int64_t nx, int64_t ny,
                int64_t stride, double warm) {
  int64_t count = 0;
  for (int64_t j = 0; j < ny; ++j) {
    for (int64_t c = j * stride; c < j * stride + nx; ++c) {
      const double around = in[c - 1] + in[c + 1] + in[c - stride] + in[c + stride];
      out[c] = in[c] + 0.2 * (around - 4.0 * in[c]);
      count += out[c] > warm;
    }
  }
  return count;
}
