/* Usage: plate-c SIDE STEPS. In C, what plate.cpp does with `swapping`. */

#include <bellows/bellows.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int64_t steps;
static bellows_field u, next;
static bellows_phase diffuse, check;
static bellows_reduction checksum;

#define FOR_EACH_CELL(box)                                  \
  for (int64_t j = (box).lower[1]; j < (box).upper[1]; ++j) \
    for (int64_t i = (box).lower[0]; i < (box).upper[0]; ++i)

static void set_up(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  FOR_EACH_CELL(tile->box) BELLOWS_AT(double, out, i, j, 0) = (i * 7919 + j * 104729) % 1009;
}

BELLOWS_VECTORISED_512 static void diffuse_box(const bellows_tile* tile, void* data) {
  const bellows_view view = bellows_read(tile, u, BELLOWS_DOUBLE);
  const double* in = view.data;
  double* out = bellows_write(tile, next, BELLOWS_DOUBLE).data;
  const int64_t nx = view.box.upper[0] - view.box.lower[0], stride = view.stride[1];
  for (int64_t j = view.box.lower[1]; j < view.box.upper[1]; ++j, in += stride, out += stride) {
    BELLOWS_INDEPENDENT
    for (int64_t i = 0; i < nx; ++i)
      out[i] = in[i] + 0.2 * (in[i - 1] + in[i + 1] + in[i - stride] + in[i + stride] - 4 * in[i]);
  }
}

static void check_tile(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  uint64_t sum = 0, bits = 0;
  FOR_EACH_CELL(tile->box) {
    memcpy(&bits, &BELLOWS_AT(const double, in, i, j, 0), sizeof bits);
    sum += bits * (uint64_t)(2 * (i + 65537 * j) + 1);
  }
  bellows_reduce_integer(tile, checksum, 0, (int64_t)sum);
}

static bool iterate(bellows_loop* loop, void* data) {
  const bool goes_on = bellows_step(loop) < steps;
  bellows_run_phase(loop, goes_on ? diffuse : check);
  if (goes_on) return true;
  char line[32];
  snprintf(line, sizeof line, "%" PRIu64, (uint64_t)bellows_result_integer(loop, checksum, 0));
  bellows_emit(loop, line);
  return false;
}

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  const int64_t side = atol(argv[1]);
  steps = atol(argv[2]);
  bellows_program* program = bellows_create(2, (int64_t[]){side, side}, NULL);
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  next = bellows_add_field(program, "next", BELLOWS_DOUBLE, NULL);
  checksum = bellows_add_reduction(program, BELLOWS_SUM, BELLOWS_INT64, 1);
  bellows_add_start(program, set_up, NULL);
  diffuse = bellows_add_phase(program, "diffuse", diffuse_box, NULL);
  bellows_any_box(program, diffuse);
  bellows_reads(program, diffuse, u, bellows_depth(1, false));
  bellows_uses(program, diffuse, BELLOWS_UPDATES, next);
  bellows_swaps(program, diffuse, u, next);
  check = bellows_add_phase(program, "check", check_tile, NULL);
  bellows_uses(program, check, BELLOWS_READS, u);
  bellows_reduces(program, check, checksum);
  return bellows_run(program, iterate, NULL);
}
