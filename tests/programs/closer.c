/* As closer.cpp. */
#include <bellows/bellows.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

static bellows_phase rest;
static int64_t steps;

static void do_nothing(const bellows_tile* tile, void* data) {}

static void say_goodbye(void) {
  puts("goodbye");
}

static bool iterate(bellows_loop* loop, void* data) {
  bellows_run_phase(loop, rest);
  *(int64_t*)bellows_globals(loop) += bellows_step(loop);
  FILE* const log = fopen(bellows_append_file(loop, "log"), "w");
  fprintf(log, "%" PRId64 "\n", bellows_step(loop));
  fclose(log);
  return bellows_step(loop) < steps;
}

int main(int argc, char** argv) {
  steps = atoll(argv[1]);
  puts("set up");
  atexit(say_goodbye);
  bellows_program* program = bellows_create(2, (int64_t[]){32, 32}, NULL);
  bellows_add_globals(program, sizeof(int64_t));
  const bellows_field u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  rest = bellows_add_phase(program, "rest", do_nothing, NULL);
  bellows_uses(program, rest, BELLOWS_UPDATES, u);
  const int status = bellows_run(program, iterate, NULL);
  if (status != 0) return status;
  const int64_t total = *(const int64_t*)bellows_final_globals();
  printf("total %" PRId64 "\n", total);
  FILE* const totals = fopen("totals", "a");
  fprintf(totals, "%" PRId64 "\n", total);
  fclose(totals);
  return argc > 2 && system(argv[2]) != 0 ? 3 : 0;
}
