/* A program that no exception can pass through: it is built without unwind tables.
 * Usage: foreigner ITERATIONS jumps|returns [kernel-fails|kernel-errs|loop-fails|loop-errs]
 *        foreigner ITERATIONS jumps|returns padded LITTER
 *
 * With `returns` it acts as an interpreter would. It keeps a list of its frames for each thread,
 * and aborts if one was not left properly, or on another thread. */
#include <bellows/bellows.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static bellows_field u;
static bellows_reduction total, moment;
static bellows_phase stir;
static long iterations;
static bool returns;
static const char* mistake = "";
static pthread_key_t top_frame; /* As an interpreter's, which is a library. */

static bool makes(const char* kind) {
  return strcmp(mistake, kind) == 0;
}

static void change_frame(const void* from, const void* to) {
  if (!returns) return;
  if (pthread_getspecific(top_frame) != from) abort();
  pthread_setspecific(top_frame, to);
}

static void stir_cells(const bellows_tile* tile, void* data) {
  (void)data;
  if (tile->step == 5 && makes("kernel-fails")) bellows_fail("the kernel has had enough");
  const bool errs = tile->step == 5 && makes("kernel-errs");
  const bellows_view cells = bellows_write(tile, u, errs ? BELLOWS_FLOAT : BELLOWS_INT64);
  if (bellows_must_return()) return;
  for (int64_t i = tile->box.lower[0]; i < tile->box.upper[0]; ++i) {
    int64_t* cell = &BELLOWS_AT(int64_t, cells, i, 0, 0);
    *cell = (*cell * 31 + i + *(const int64_t*)tile->globals) % 1000003;
    bellows_reduce_integer(tile, total, 0, *cell);
    bellows_reduce_integer(tile, moment, 0, i * *cell);
  }
  usleep(100);
}

static bool iterate(bellows_loop* loop, void* data) {
  change_frame(NULL, &data);
  int64_t* salt = bellows_globals(loop);
  do {
    bellows_run_phase(loop, stir);
    if (bellows_step(loop) == 5 && makes("loop-fails")) bellows_fail("the loop has had enough");
    if (bellows_step(loop) == 5 && makes("loop-errs")) bellows_result(loop, total, 0);
    *salt = bellows_result_integer(loop, moment, 0) - bellows_result_integer(loop, total, 0);
  } while (*salt % 2 == 0 && !bellows_must_return());
  if (makes("loop-errs") && bellows_must_return()) {
    const bool is_live = bellows_globals(loop) || bellows_step(loop) || bellows_iteration(loop);
    fputs(is_live ? "it then got live values\n" : "it then got zeros\n", stderr);
  }
  change_frame(&data, NULL);
  return bellows_iteration(loop) + 1 < iterations;
}

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  iterations = atol(argv[1]);
  returns = strcmp(argv[2], "returns") == 0;
  if (argc > 3) mistake = argv[3];

  pthread_key_create(&top_frame, NULL);
  bellows_program* program = bellows_create(1, (const int64_t[]){64}, NULL);
  if (returns) bellows_return_on_failure(program);
  bellows_add_globals(program, sizeof(int64_t));
  if (makes("padded") && argc > 4) {
    struct {
      int64_t salt;
      int32_t id;
    } first;
    memset(&first, atoi(argv[4]), sizeof first);
    first.salt = first.id = 0;
    memcpy(bellows_add_globals(program, sizeof first), &first, sizeof first);
  }
  bellows_limit_tiles(program, NULL, (const int64_t[]){8, 0, 0}, NULL);
  u = bellows_add_field(program, "u", BELLOWS_INT64, NULL);
  total = bellows_add_named_reduction(program, "total", BELLOWS_SUM, BELLOWS_INT64, 1);
  moment = bellows_add_named_reduction(program, "moment", BELLOWS_SUM, BELLOWS_INT64, 1);
  stir = bellows_add_phase(program, "stir", stir_cells, NULL);
  bellows_uses(program, stir, BELLOWS_UPDATES, u);
  bellows_reduces(program, stir, total);
  bellows_reduces(program, stir, moment);
  return bellows_run(program, iterate, NULL);
}
