/* A bead starts in each cell of a ring, moves at its own speed, and leaves its number in the cell
 * behind it. beads.f90 is the same in Fortran. Usage: beads-c [far] */
#include <bellows/bellows.h>

enum { kCells = 96, kSteps = 20 };
typedef struct {
  int64_t cell, number;
} Bead;
static bellows_field trail, beads;
static bellows_phase roll;

static void begin(const bellows_tile* tile, void* data) {
  Bead* bead = bellows_write_list(tile, beads, tile->box.upper[0] - tile->box.lower[0]);
  for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i) *bead++ = (Bead){i, i};
}

static void move(const bellows_tile* tile, void* data) {
  const bellows_view out = bellows_write(tile, trail, BELLOWS_DOUBLE);
  int64_t count = 0;
  const Bead* const old = bellows_read_list(tile, beads, &count);
  for (int64_t n = 0; n < count; ++n) {
    BELLOWS_AT(double, out, old[n].cell - 1, 0, 0) += (double)old[n].number;
    const int64_t to = old[n].cell + old[n].number % 5 - 2;
    const Bead leaver = {(to + kCells) % kCells, old[n].number};
    bellows_send(tile, beads, to, 0, 0, &leaver);
  }
}

static bool iterate(bellows_loop* loop, void* data) {
  for (int step = 0; step < kSteps; ++step) bellows_run_phase(loop, roll);
  bellows_snapshot(loop, 2, (bellows_field[]){trail, beads}, NULL);
  return false;
}

int main(int argc, char** argv) {
  bellows_program* program = bellows_create(1, (int64_t[]){kCells}, (bool[]){true});
  trail = bellows_add_field(program, "trail", BELLOWS_DOUBLE, NULL);
  beads = bellows_add_list(program, "beads", BELLOWS_INT64, 2);
  bellows_add_start(program, begin, NULL);
  roll = bellows_add_phase(program, "roll", move, NULL);
  bellows_uses(program, roll, BELLOWS_WRITES, beads);
  bellows_sends(program, roll, beads, bellows_depth(argc > 1 ? 1 : 2, true));
  bellows_accumulates(program, roll, trail, bellows_depth(1, true));
  return bellows_run(program, iterate, NULL);
}
