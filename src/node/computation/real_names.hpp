#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Where the name of a kept input led when the job was created. The copy cannot tell, and a program
/// may look for further files beside the original, as HDF5 does for a virtual dataset.
struct RealName {
  std::string path;  ///< As realpath() gave it.
  std::string link;  ///< Its text, if the name itself was a link.
};

/// Once, as the job is created. Throws Error.
void write_real_names(store::Disk& job, const wire::Computation& computation);

/// The same for names that main() does not open, but follows to a kept input.
void write_followed_names(store::Disk& job, const std::string& folder,
                          const std::vector<std::string>& names);

/// Both kinds, by their names. `folder` is the computation's, as a whole path, or empty.
std::map<std::string, RealName> read_real_names(const std::string& folder);

}  // namespace bellows::node
