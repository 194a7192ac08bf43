#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/core/tasks.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

/// How long a recovery waits for a file that the shared disk will not give.
constexpr Seconds kDiskPatience = 60;

/// Chooses the checkpoint that a job goes back to when its save is gone.
///
/// Only damage condemns a checkpoint. A disk that fails may be well again soon, and days of work
/// can be at stake. So one that cannot be read is tried for a while, and then only passed over.
class Fallback {
 public:
  struct Choice {
    bool is_made = false;                  ///< Otherwise the disk is failing: ask again.
    std::optional<wire::Restore> restore;  ///< None if no checkpoint is left.
  };

  explicit Fallback(Office& office) : office_(office), tasks_(office.context.world()) {}

  /// False for a moment after the disk has failed.
  bool may_choose() const { return office_.context.due(next_try_); }
  void choose(std::function<void(const Choice&)> done);

  void condemn(const std::string& checkpoint);
  void could_not_read(const std::string& checkpoint, const std::string& why);

  /// The job has been restored. The next recovery gives the unreadable another chance.
  void reset();

 private:
  Choice choose_among(const store::Checkpoints::Listing& listing);
  bool is_passed_over(const std::string& name) const;
  void try_later(const std::string& why);

  Office& office_;
  Tasks tasks_;
  std::set<std::string> condemned_;
  std::map<std::string, Seconds> failing_since_;
  std::set<std::string> given_up_;
  std::string last_warning_;
  Seconds next_try_ = 0;
};

}  // namespace bellows::protocol
