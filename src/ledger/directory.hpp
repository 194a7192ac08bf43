#pragma once

#include <filesystem>
#include <future>
#include <string>
#include <utility>
#include <vector>

#include "ledger/members.hpp"

namespace bellows::ledger {

/// The private ledger's members, as JOB lists them. Calls to the ledger must end in good time even
/// on a node whose shared disk hangs, since that is how a coordinator gives up its role.
class Directory {
 public:
  /// This alone waits for as long as the disk takes. A node may first need the ledger days later.
  explicit Directory(std::filesystem::path job) : job_(std::move(job)), last_(read_members(job_)) {}

  /// As they are now. None if the disk fails, or does not answer within a few seconds.
  std::vector<Member> read();

  /// The same, or else the last that were found.
  const std::vector<Member>& last_known();

  /// By what last_known() gave, without asking the disk.
  bool may_move(const std::string& client_url) const;

 private:
  std::filesystem::path job_;
  std::vector<Member> last_;
  std::future<std::vector<Member>> reading_;
};

}  // namespace bellows::ledger
