#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "ledger/members.hpp"

namespace bellows::ledger {

/// The members that any of several directories has last found. For any thread.
class KnownMembers {
 public:
  /// Keeps `found` unless it is empty, and gives what is kept.
  std::vector<Member> update(std::vector<Member> found);

 private:
  std::mutex mutex_;
  std::vector<Member> members_;
};

/// The private ledger's members, as JOB lists them. Calls to the ledger must end in good time even
/// on a node whose shared disk hangs, since that is how a coordinator gives up its role.
class Directory {
 public:
  /// If none is known, this alone waits for as long as the disk takes. A node may first need the
  /// ledger days later.
  explicit Directory(std::filesystem::path job, std::shared_ptr<KnownMembers> known = nullptr);

  /// As they are now. None if the disk fails, or does not answer within a few seconds.
  std::vector<Member> read();

  /// The same, or else the last that were found.
  const std::vector<Member>& last_known();

  /// By what last_known() gave, without asking the disk.
  bool may_move(const std::string& client_url) const;

 private:
  std::filesystem::path job_;
  std::shared_ptr<KnownMembers> known_;
  std::vector<Member> last_;
  std::future<std::vector<Member>> reading_;
};

}  // namespace bellows::ledger
