#pragma once

#include <string>

#include "store/disk/disk.hpp"
#include "store/disk/files.hpp"

// A job's parts carry its identity, since their names and checksums would fit any other job too.
namespace bellows::store {

inline constexpr const char* kIsForeign = " belongs to another job than settings.json does";

/// Each amendment adds a random `tag`, so that copies of a job part there.
inline std::string amended_identity(const std::string& identity, const std::string& tag) {
  return identity + '/' + tag;
}

/// Whether one is the other, or has come from it by amendments.
inline bool are_of_one_line(const std::string& one, const std::string& other) {
  return (one + '/').starts_with(other + '/') || (other + '/').starts_with(one + '/');
}

inline bool is_amended(const std::string& identity) {
  return identity.find('/') != std::string::npos;
}

/// Whether `other` is of the same job as `own`, but has an amendment that `own` has not.
inline bool has_branched_off(const std::string& other, const std::string& own) {
  return other.starts_with(own.substr(0, own.find('/')) + '/') &&
         !(own + '/').starts_with(other + '/');
}

/// The bytes of a message, as a part of the job whose disk that is.
template <class Message>
Bytes with_identity(const Disk& job, Message part) {
  if (const auto& own = job.identity()) part.set_identity(*own);
  return part.SerializeAsString();
}

/// Throws Damage if the file at `path`, which carries `identity`, was written by another job.
inline void check_identity(const Disk& job, const std::string& path, const std::string& identity) {
  if (const auto& own = job.identity(); own && !are_of_one_line(*own, identity))
    throw Damage("{}{}", path, kIsForeign);
}

}  // namespace bellows::store
