/* Stores the steps of a moving pattern as frames, and folds them back in reverse. A coarse
 * copy of it is then gathered, turned round and scattered.
 * echoes.f90 is the same in Fortran. Usage: echoes-c */
#include <bellows/bellows.h>

enum { kFrames = 6 };
static bellows_field u, past, coarse;
static bellows_phase store, fold, average;

static void begin(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) = (double)(i % 7);
}

static void shift(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  const bellows_view frame = bellows_write(tile, past, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i) {
    BELLOWS_AT(double, frame, i, 0, 0) = BELLOWS_AT(double, in, i, 0, 0);
    BELLOWS_AT(double, out, i, 0, 0) = BELLOWS_AT(double, in, i - 1, 0, 0);
  }
}

static void add(const bellows_tile* tile, void* data) {
  const bellows_view sum = bellows_write(tile, u, BELLOWS_DOUBLE);
  const bellows_view frame = bellows_read(tile, past, BELLOWS_DOUBLE);
  for (int64_t i = sum.box.lower[0]; i < sum.box.upper[0]; ++i) {
    double* const cell = &BELLOWS_AT(double, sum, i, 0, 0);
    *cell = 2 * *cell + BELLOWS_AT(double, frame, i, 0, 0);
  }
}

static void halve(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  const bellows_view out = bellows_write(tile, coarse, BELLOWS_DOUBLE);
  for (int64_t i = out.box.lower[0]; i < out.box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) =
        BELLOWS_AT(double, in, 2 * i, 0, 0) + BELLOWS_AT(double, in, 2 * i + 1, 0, 0);
}

static bool iterate(bellows_loop* loop, void* data) {
  for (int frame = 0; frame < kFrames; ++frame) bellows_run_phase_on_frame(loop, store, frame);
  for (int frame = kFrames - 1; frame >= 0; --frame) bellows_run_phase_on_frame(loop, fold, frame);
  bellows_run_phase(loop, average);
  int64_t count = 0;
  const double* const values = bellows_gather(loop, coarse, &count);
  double turned[48];
  for (int64_t i = 0; i < count; ++i) turned[i] = values[count - 1 - i];
  bellows_scatter(loop, coarse, BELLOWS_DOUBLE, turned, count);
  const bellows_field all[] = {u, past, coarse};
  bellows_snapshot(loop, 3, all, NULL);
  return false;
}

int main(void) {
  bellows_program* program = bellows_create(1, (int64_t[]){96}, (bool[]){true});
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  past = bellows_add_frames(program, "past", BELLOWS_DOUBLE, kFrames + 1, NULL);
  coarse = bellows_add_field(program, "coarse", BELLOWS_DOUBLE,
                             &(bellows_field_options){.coarsen = {2}});
  bellows_add_start(program, begin, NULL);
  store = bellows_add_phase(program, "store", shift, NULL);
  bellows_reads(program, store, u, bellows_depth(1, false));
  bellows_uses(program, store, BELLOWS_OVERWRITES, u);
  bellows_uses(program, store, BELLOWS_STORES, past);
  fold = bellows_add_phase(program, "fold", add, NULL);
  bellows_uses(program, fold, BELLOWS_UPDATES, u);
  bellows_uses(program, fold, BELLOWS_LOADS, past);
  average = bellows_add_phase(program, "average", halve, NULL);
  bellows_uses(program, average, BELLOWS_READS, u);
  bellows_uses(program, average, BELLOWS_WRITES, coarse);
  return bellows_run(program, iterate, NULL);
}
