#pragma once

#include <filesystem>
#include <future>
#include <utility>
#include <vector>

#include "ledger/members.hpp"

namespace bellows::ledger {

/// The private ledger's members, as JOB lists them. A node whose shared disk fails must still reach
/// the ledger, since that is how a coordinator gives up its role. So a list that does not come in
/// good time is replaced by the last one that did.
class Directory {
 public:
  explicit Directory(std::filesystem::path job) : job_(std::move(job)) {}

  /// Until a member has been found, it waits for as long as the disk takes.
  std::vector<Member> members();

 private:
  const std::vector<Member>& keep(std::vector<Member> members);

  std::filesystem::path job_;
  std::vector<Member> last_;
  std::future<std::vector<Member>> overdue_;
};

}  // namespace bellows::ledger
