#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "wire/job.pb.h"

// Indexes that tell ParaView what is in the HDF5 files beside them. Cells are points, one unit
// apart in the whole grid. Structs and lists are left out, since XDMF has no word for them.
namespace bellows::store {

/// A snapshot has a frame if it has such a field.
bool xdmf_can_show(const wire::FieldSchema& field);

std::string xdmf_of_one(const wire::Manifest& manifest, const std::string& file_name);
/// Whether it is one that this has given, by its checksum.
bool is_xdmf_of_one(std::string_view text);

/// `movie` is what this gave before, or empty. The frame takes the place of one of its superstep.
std::string xdmf_with_frame(std::string_view movie, const wire::Manifest& manifest,
                            const std::string& file_name);

/// Those that have a frame.
std::set<Step> xdmf_steps(std::string_view movie);

/// Whether it is as these functions gave it, but for whole frames that it may lack.
bool xdmf_is_unchanged(std::string_view movie);

/// The movie with only the frames of earlier supersteps.
std::string xdmf_before(std::string_view movie, Step step);

/// The movie without the frame of that superstep.
std::string xdmf_without(std::string_view movie, Step step);

}  // namespace bellows::store
