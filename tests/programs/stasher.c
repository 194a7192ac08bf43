/* As keeper.cpp, in C, and with its library linked in. The argument is the way. */

#include <bellows/bellows.h>
#include <stdlib.h>
#include <string.h>

long count_call(void);

struct model {
  const char* way;
  bellows_field u;
  bellows_phase add;
  double* rates;
};

static bool is(const struct model* model, const char* way) {
  return strcmp(model->way, way) == 0;
}

static void add(const bellows_tile* tile, void* data) {
  const struct model* const model = data;
  static _Thread_local double own[100];
  double on_stack[100] = {0};
  double* const scratch = is(model, "own-scratch")      ? own
                          : is(model, "ported-scratch") ? bellows_scratch(tile, 100, sizeof(double))
                                                        : on_stack;
  scratch[99] += (double)tile->step;
  *(double*)bellows_write(tile, model->u, BELLOWS_DOUBLE).data += scratch[99] + model->rates[500];
  if (tile->step != 107) return;
  if (is(model, "data")) model->rates[500] = 1;
  if (is(model, "static-library")) count_call();
}

static bool iterate(bellows_loop* loop, void* data) {
  bellows_run_phase(loop, ((const struct model*)data)->add);
  return bellows_step(loop) < 130;
}

int main(int count, char** words) {
  if (count < 2) return EXIT_FAILURE;
  static struct model model;
  model = (struct model){.way = words[1], .rates = calloc(1000, sizeof(double))};
  bellows_program* const program = bellows_create(2, (int64_t[]){32, 32}, NULL);
  model.u = bellows_add_field(program, "u", BELLOWS_DOUBLE, NULL);
  model.add = bellows_add_phase(program, "add", add, &model);
  bellows_uses(program, model.add, BELLOWS_UPDATES, model.u);
  return bellows_run(program, iterate, &model);
}
