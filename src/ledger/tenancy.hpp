#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "ledger/gateway.hpp"

namespace bellows::ledger {

/// Keeps a job from littering a site's etcd, which outlives it and has other users.
///
/// The job's keys hang on a lease, so etcd deletes them by itself a week after the job was last
/// heard of. etcd also keeps every old value until someone compacts it. That can only be done for
/// all keys at once, and breaks a reader who goes back in time, so a job does it only where every
/// key belongs to Bellows.
class Tenancy {
 public:
  /// The gateway must outlive this.
  Tenancy(Gateway& gateway, const std::string& job_id);

  /// The lease to put keys with, in the gateway's spelling.
  const std::string& lease() const { return lease_; }

  /// To be called before a write. Returns false if etcd did not answer.
  bool hold_lease();
  /// To be called after a write. One that failed may have found the lease gone.
  void wrote(bool was_answered);

  /// Renews the lease and compacts, if either is due. A client that never wrote does neither.
  void keep_house();

  /// Deletes the job's keys.
  void end();

 private:
  void compact();

  Gateway& gateway_;
  const std::string lease_;
  std::optional<Seconds> renewed_at_;
  std::uint64_t writes_ = 0;  ///< Since the last compaction.
};

}  // namespace bellows::ledger
