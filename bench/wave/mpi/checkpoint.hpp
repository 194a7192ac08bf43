#pragma once

// Checkpoints go over each rank's own link to a storage server (harness/storage.py), as they would
// to a parallel filesystem. Any number of ranks can read one back.

#include <string>

#include "kernel.hpp"

namespace wave {

struct Storage {
  std::string host;
  std::string port;
};

void write_checkpoint(const Storage& storage, const Fields& fields, const Box& box, Index side);
void read_checkpoint(const Storage& storage, const Fields& fields, const Box& box, Index side);

}  // namespace wave
