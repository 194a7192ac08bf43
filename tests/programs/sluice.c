/* Moves water round a ring by a flux, which it adds to, and so must find cleared. The flux is dead
 * in every other superstep. sluice.f90 and sluice.py are the same.
 * Usage: sluice-c STEPS [by-hand], which clears the flux in a copy, and discards nothing. */
#include <bellows/bellows.h>
#include <stdlib.h>

static bellows_field level, flux;
static bellows_phase flow, settle;

static void begin(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, level, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) = (double)(i % 701);
}

static void add_flux(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, level, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, flux, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) += BELLOWS_AT(double, in, i, 0, 0) / 4;
}

static void apply_flux(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, flux, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, level, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) +=
        BELLOWS_AT(double, in, i - 1, 0, 0) - BELLOWS_AT(double, in, i, 0, 0);
}

static bool iterate(bellows_loop* loop, void* data) {
  bellows_run_phase(loop, flow);
  bellows_run_phase(loop, settle);
  return true;
}

int main(int argc, char** argv) {
  bellows_program* program = bellows_create(1, (int64_t[]){49152}, (bool[]){true});
  level = bellows_add_field(program, "level", BELLOWS_DOUBLE, NULL);
  flux = bellows_add_field(program, "flux", BELLOWS_DOUBLE, NULL);
  bellows_add_start(program, begin, NULL);
  flow = bellows_add_phase(program, "flow", add_flux, NULL);
  bellows_uses(program, flow, BELLOWS_READS, level);
  bellows_uses(program, flow, BELLOWS_UPDATES, flux);
  settle = bellows_add_phase(program, "settle", apply_flux, NULL);
  bellows_reads(program, settle, flux, bellows_depth(1, false));
  bellows_uses(program, settle, BELLOWS_UPDATES, level);
  if (argc > 2) {
    bellows_uses(program, settle, BELLOWS_WRITES, flux);
  } else {
    bellows_discards(program, settle, flux);
  }
  bellows_stop_after(program, atoll(argv[1]));
  return bellows_run(program, iterate, NULL);
}
