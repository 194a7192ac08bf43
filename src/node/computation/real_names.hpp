#pragma once

#include <map>
#include <string>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Where the name of a kept input led when the job was created. The copy cannot tell, and a program
/// may look for further files beside the original, as HDF5 does for a virtual dataset.
struct RealName {
  std::string path;            ///< As realpath() gave it.
  std::size_t link_bytes = 0;  ///< The length of its text, if the name itself was a link.
  bool is_private = false;  ///< As the ingredient is. That is needed before the settings are read.
};

/// Once, as the job is created. Throws Error.
void write_real_names(store::Disk& job, const wire::Computation& computation);

/// By the inputs' names. `folder` is the computation's, as a whole path, or empty.
std::map<std::string, RealName> read_real_names(const std::string& folder);

}  // namespace bellows::node
