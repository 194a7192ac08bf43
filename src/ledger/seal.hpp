#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "net/credentials.hpp"

namespace bellows::ledger {

/// Encrypts and authenticates what a job keeps in a site's etcd, where others can read and write.
/// A sealed value is good for one job and one stamp only.
///
/// A stranger can still put back a stamp and value that the job once wrote. That is a ledger
/// restored from an old copy, which the protocol copes with.
class Seal {
 public:
  /// Reads the job's key. Throws Error.
  Seal(const net::Credentials& credentials, const std::string& job_id);

  Bytes close(std::string_view stamp, std::string_view value) const;

  /// Gives nothing unless close() made these bytes, for this job and this stamp.
  std::optional<Bytes> open(std::string_view stamp, std::string_view sealed) const;

 private:
  net::Secret key_;
};

}  // namespace bellows::ledger
