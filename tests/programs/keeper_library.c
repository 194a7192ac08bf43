/* A shared library in C that knows nothing of Bellows, for keeper.cpp. */

double library_rate = 1;

double rate_of_library(void) {
  return library_rate;
}

/* As old codes do it. Threads may race here, but all write the same. */
double from_table(long nth) {
  static int is_first = 1;
  static double table[50000];
  if (is_first) {
    for (int at = 0; at < 50000; ++at) table[at] = 1.0 / (1 + at);
    is_first = 0;
  }
  return table[nth];
}

static _Atomic long calls;

long count_call(void) {
  return ++calls;
}

static double gain = 1;

void set_gain(double value) {
  gain = value;
}

double gain_of_library(void) {
  return gain;
}
