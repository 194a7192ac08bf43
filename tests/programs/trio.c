/* Three members, whose cells hold their number from 1 times the cell's. trio.f90 and trio.py are
 * the same in Fortran and Python. */
#include <bellows/bellows.h>

static bellows_field u;
static bellows_reduction total;
static bellows_phase measure, add;

static void begin(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, u, BELLOWS_DOUBLE);
  for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i)
    BELLOWS_AT(double, out, i, 0, 0) = (double)((tile->member + 1) * i);
}

static void add_up(const bellows_tile* tile, void* data) {
  const bellows_view in = bellows_read(tile, u, BELLOWS_DOUBLE);
  for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i)
    bellows_reduce(tile, total, 0, BELLOWS_AT(const double, in, i, 0, 0));
}

static bool iterate(bellows_loop* loop, void* data) {
  bellows_run_phase(loop, measure);
  bellows_choose_member(loop, 1);
  bellows_record(loop, "second", bellows_result(loop, total, 0));
  bellows_record(loop, "cell", bellows_cell(loop, u, 5, 0, 0, 0));
  bellows_snapshot(loop, 1, &u, NULL);
  bellows_choose_member(loop, BELLOWS_ALL_MEMBERS);
  bellows_record(loop, "all", bellows_result(loop, total, 0));
  bellows_run_phase(loop, add);
  return false;
}

int main(void) {
  bellows_program* program = bellows_create(1, (int64_t[]){32}, NULL);
  bellows_members(program, 3);
  bellows_coordinates(program, (double[3]){0.5}, (double[3]){-2}, "km");
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  bellows_set_units(program, u, "K");
  const bellows_field v =
      bellows_add_field(program, "v", BELLOWS_DOUBLE, &(bellows_field_options){.width = 2});
  bellows_name_component(program, v, "in");
  bellows_name_component(program, v, "out");
  total = bellows_add_reduction(program, BELLOWS_SUM, BELLOWS_DOUBLE, 1);
  bellows_per_member(program, total);
  bellows_add_start(program, begin, NULL);
  measure = bellows_add_phase(program, "measure", add_up, NULL);
  bellows_uses(program, measure, BELLOWS_READS, u);
  bellows_reduces(program, measure, total);
  add = bellows_sum_over_members(program, u);
  return bellows_run(program, iterate, NULL);
}
