/* heat.cpp in C. It gives the same digest. Usage: heat-c [SIZE [STEPS]] */

#include <bellows/bellows.h>
#include <stdlib.h>

static int64_t size, steps;
static bellows_field u;
static bellows_phase diffuse;

static void warm_a_square(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  for (int64_t j = tile->box.lower[1]; j < tile->box.upper[1]; ++j) {
    for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i) {
      const bool is_hot = i >= size / 4 && i < size / 2 && j >= size / 4 && j < size / 2;
      BELLOWS_AT(double, out, i, j, 0) = is_hot ? 100.0 : 0.0;
    }
  }
}

BELLOWS_VECTORISED
static void diffuse_tile(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
#define IN(i, j) BELLOWS_AT(const double, in, i, j, 0)
  for (int64_t j = tile->box.lower[1]; j < tile->box.upper[1]; ++j) {
    for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i) {
      const double around = IN(i - 1, j) + IN(i + 1, j) + IN(i, j - 1) + IN(i, j + 1);
      BELLOWS_AT(double, out, i, j, 0) = IN(i, j) + 0.2 * (around - 4.0 * IN(i, j));
    }
  }
}

static bool iterate(bellows_loop* loop, void* data) {
  bellows_run_phase(loop, diffuse);
  return bellows_step(loop) < steps;
}

int main(int argc, char** argv) {
  size = argc > 1 ? atol(argv[1]) : 512;
  steps = argc > 2 ? atol(argv[2]) : 1000;

  bellows_program* program = bellows_create(2, (int64_t[]){size, size}, NULL);
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  bellows_add_start(program, warm_a_square, NULL);
  diffuse = bellows_add_phase(program, "diffuse", diffuse_tile, NULL);
  bellows_reads(program, diffuse, u, bellows_depth(1, false));
  bellows_uses(program, diffuse, BELLOWS_WRITES, u);
  bellows_any_box(program, diffuse);
  bellows_expect_steps(program, steps);
  return bellows_run(program, iterate, NULL);
}
