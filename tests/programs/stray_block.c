/* As stray_library.f90, in C. */

#include <stdlib.h>

static double* depths;

void set_up(void) {
  depths = calloc(1000, sizeof(double));
}

void store(void) {
  depths[999] = 1;
}

/* And a model that only its caller holds. */
struct model {
  double* depths;
};

struct model* make_model(void) {
  struct model* const model = malloc(sizeof *model);
  model->depths = calloc(1000, sizeof(double));
  return model;
}

void store_in(struct model* model) {
  model->depths[999] = 1;
}

/* This keeps the rule, though its old pointer may now lead to the interpreter's memory. */
static void* volatile freed;

double read_from(const struct model* model) {
  return model->depths[0] + depths[0];
}

void use_and_free(void) {
  free(freed = malloc(800));
}
