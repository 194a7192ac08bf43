#pragma once

#include <map>
#include <string>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "wire/record.pb.h"

// What a node writes to JOB as it crashes, in case it does not live to tell the coordinator. The
// file is text: the superstep on one line, what happened on the next, and then a backtrace.
namespace bellows::store {

inline constexpr const char* kLastWordsFolder = "faults";

std::string last_words_path(NodeId node);

/// Every node's, by its id. A file that is not of that form is passed over.
std::map<NodeId, wire::Fault> read_last_words(Disk& disk);

}  // namespace bellows::store
