#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "ledger/members.hpp"

namespace bellows::ledger {

struct Enrolment {
  std::uint64_t founding = 0;
  std::optional<std::string> cluster;  ///< For --initial-cluster. Nothing if it is to found one.
};

/// Has a job's running etcd expect `member`, which has no data. If it was a member before, that one
/// is removed first: having forgotten its votes, it must not vote as its old self. Blocks until the
/// others can agree to it, or are known never to be able to. Throws Error if that takes too long.
Enrolment enrol(const std::filesystem::path& job, const Member& member);

/// A member is enrolled without a vote, so that one which never starts costs no quorum. This gives
/// the one at `endpoint` its vote if it has caught up, and returns whether it is known to have one.
bool try_to_promote(const std::filesystem::path& job, const std::string& endpoint);

/// Tells etcd of members that have come back at another address, if it can hear that now.
void update_peer_urls(const std::filesystem::path& job);

}  // namespace bellows::ledger
