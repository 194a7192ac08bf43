/* As annalist.cpp. */
#include <bellows/bellows.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static bellows_field u;
static bellows_phase grow;
static int64_t iterations;
static bool leaves_open;

static void write_numbers(const char* path, int64_t first, int count) {
  FILE* const file = fopen(path, "wb");
  for (int nth = 0; nth < count; ++nth) fwrite(&(double){(double)(first + nth)}, 8, 1, file);
  fclose(file);
}

static void note_place(const bellows_tile* tile, void* data) {
  FILE* const log = fopen(bellows_tile_append_file(tile, "tiles.log"), "w");
  fprintf(log, "%" PRId64 "-%" PRId64 "-%" PRId64 "\n", tile->step, tile->box.lower[0],
          tile->box.lower[1]);
  fclose(log);
}

static void add(const bellows_tile* tile, void* data) {
  nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
  const bellows_view cells = bellows_write(tile, u, BELLOWS_DOUBLE);
  BELLOWS_AT(double, cells, tile->box.lower[0], tile->box.lower[1], 0) += 1;
  if (tile->step % 5 == 0) note_place(tile, data);
  if (tile->step % 40 != 0) return;
  char name[80];
  snprintf(name, sizeof name, "dump/%" PRId64 "-%" PRId64 "-%" PRId64 ".bin", tile->step,
           tile->box.lower[0], tile->box.lower[1]);
  write_numbers(bellows_tile_replace_file(tile, name), tile->step, 5000);
}

static bool iterate(bellows_loop* loop, void* data) {
  if (bellows_iteration(loop) == 0) {
    FILE* const heading = fopen(bellows_append_file(loop, "log.csv"), "w");
    fputs("step\n", heading);
    fclose(heading);
  }
  FILE* const log = fopen(bellows_append_file(loop, "log.csv"), "w");
  for (int stage = 0; stage < 3; ++stage) {
    bellows_run_phase(loop, grow);
    fprintf(log, "%" PRId64 "\n", bellows_step(loop));
  }
  if (!leaves_open) fclose(log);
  FILE* const latest = fopen(bellows_replace_file(loop, "latest.txt"), "w");
  fprintf(latest, "%" PRId64 "\n", bellows_step(loop));
  fclose(latest);
  if (bellows_iteration(loop) % 10 == 0)
    write_numbers(bellows_replace_file(loop, "restart.bin"), bellows_step(loop), 10000);
  return bellows_iteration(loop) + 1 < iterations;
}

int main(int argc, char** argv) {
  iterations = atoll(argv[1]);
  leaves_open = argc > 2;
  bellows_program* program = bellows_create(2, (int64_t[]){32, 32}, NULL);
  u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  bellows_add_start(program, note_place, NULL);
  grow = bellows_add_phase(program, "grow", add, NULL);
  bellows_uses(program, grow, BELLOWS_UPDATES, u);
  return bellows_run(program, iterate, NULL);
}
