#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace bellows::ledger {

/// One member of a private etcd, as JOB/ledger/NAME.json tells of it.
struct Member {
  std::string name;
  std::string client_url;
  std::string peer_url;
  /// Another machine takes it over when this one falls silent, and this one may not be dead.
  bool may_move = false;
};

std::filesystem::path ledger_folder(const std::filesystem::path& job);

/// Sorted by name. Files that cannot be read are passed over.
std::vector<Member> read_members(const std::filesystem::path& job);

/// Atomic for readers, unless the disk is full. Throws Error.
void publish_member(const std::filesystem::path& job, const Member& member);

/// Deletes all that JOB holds of a member that is not running. Throws Error.
void remove_member(const std::filesystem::path& job, const std::string& name);

}  // namespace bellows::ledger
