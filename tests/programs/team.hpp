#pragma once

/// How many threads a parallel region gets that asks for three.
static int count_team() {
  int threads = 0;
#pragma omp parallel num_threads(3) reduction(+ : threads)
  ++threads;
  return threads;
}
