#pragma once

#include <limits>
#include <string>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// Makes one machine compute wrongly, for good or for a while, and checks what becomes of the job:
/// - once a difference has been seen, it does not finish with a wrong digest;
/// - no other machine is blamed;
/// - it is not given up for a machine that has never had a tile.
class WrongNode : public Watcher {
 public:
  /// Before any node starts.
  explicit WrongNode(Cluster& cluster);

  /// The job has finished, or stopped for the user to look into it.
  bool is_over() const { return cluster_.finished() || has_stopped_; }

  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_event(const wire::Event& event) override;

  bool is_wrong_unseen() const { return is_wrong_unseen_; }

 private:
  bool errs();
  void check_blame(const std::string& why);

  Cluster& cluster_;
  Machine& machine_;
  Seconds from_ = 0;
  Seconds lasts_ = std::numeric_limits<Seconds>::infinity();
  bool awaits_a_move_ = false;  ///< The fault begins only with the next one.
  bool has_worked_ = false;
  bool is_wrong_unseen_ = false;
  bool was_seen_ = false;
  int times_unsettled_ = 0;
  bool has_stopped_ = false;
};

}  // namespace bellows::sim
