/* Usage: solver STEPS LENGTH [telling]. Each iteration has LENGTH short supersteps, and each of
 * those depends on the last one's sum. With `telling`, it prints when each body begins and ends.
 * solver.f90 and solver.py are the same in Fortran and Python. */
#include <bellows/bellows.h>
#include <stdio.h>
#include <stdlib.h>

static int64_t steps, length;
static bool tells;
static bellows_field u;
static bellows_reduction total;
static bellows_phase relax;

static void relax_tile(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  const double source = *(const double*)tile->globals;
  for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i) {
    BELLOWS_AT(double, out, i, 0, 0) =
        (BELLOWS_AT(const double, in, i - 1, 0, 0) + BELLOWS_AT(const double, in, i + 1, 0, 0)) /
            2 +
        source;
  }
  bellows_reduce(tile, total, 0, BELLOWS_AT(double, out, tile->box.lower[0], 0, 0));
}

static bool iterate(bellows_loop* loop, void* data) {
  if (tells) fputs("body begins\n", stderr);
  for (int64_t n = 0; n < length; ++n) {
    bellows_run_phase(loop, relax);
    *(double*)bellows_globals(loop) = 1 / (1 + bellows_result(loop, total, 0));
  }
  if (tells) fputs("body ends\n", stderr);
  return bellows_step(loop) < steps;
}

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  steps = atol(argv[1]);
  length = atol(argv[2]);
  tells = argc > 3;
  bellows_program* program = bellows_create(1, (int64_t[]){1024}, NULL);
  bellows_add_globals(program, sizeof(double));
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  total = bellows_add_reduction(program, BELLOWS_SUM, BELLOWS_DOUBLE, 1);
  relax = bellows_add_phase(program, "relax", relax_tile, NULL);
  bellows_reads(program, relax, u, bellows_depth(1, false));
  bellows_uses(program, relax, BELLOWS_OVERWRITES, u);
  bellows_reduces(program, relax, total);
  return bellows_run(program, iterate, NULL);
}
