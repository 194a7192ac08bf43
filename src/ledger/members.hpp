#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace bellows::ledger {

/// One member of a private etcd, as JOB/ledger/NAME.json tells of it. Its data and certificate are
/// in JOB/ledger/NAME/.
struct Member {
  std::string name;
  std::string client_url;
  std::string peer_url;
};

std::filesystem::path ledger_folder(const std::filesystem::path& job);

/// Sorted by name. Files that cannot be read are passed over.
std::vector<Member> read_members(const std::filesystem::path& job);

/// Atomic for readers. Throws Error.
void publish_member(const std::filesystem::path& job, const Member& member);

}  // namespace bellows::ledger
