#pragma once

#include <string>

#include "wire/job.pb.h"

namespace bellows::hdf5 {

/// Describes the numeric fields of an exported file in the same folder, as points one unit apart.
std::string xdmf_index(const wire::Manifest& manifest, const std::string& file_name);

}  // namespace bellows::hdf5
