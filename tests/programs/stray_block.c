/* As stray_library.f90, in C. */

#include <stdlib.h>

static double* depths;

void set_up(void) {
  depths = calloc(1000, sizeof(double));
}

void store(void) {
  depths[999] = 1;
}
