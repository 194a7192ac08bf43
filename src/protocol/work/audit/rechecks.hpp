#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "protocol/work/audit/audit_samples.hpp"
#include "protocol/work/audit/judge.hpp"
#include "protocol/work/audit/self_check.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// Has a node compute its own audit sample again, whenever its results may come to count with no
/// other node having judged it. That shows a processor which has turned wrong since the last audit.
class Rechecks {
 public:
  Rechecks(Context& context, Receiver& receiver, const Copies& copies, AuditSamples& samples,
           std::function<bool()> is_computing)
      : context_(context),
        receiver_(receiver),
        copies_(copies),
        samples_(samples),
        is_computing_(std::move(is_computing)) {}

  /// One of the node's own tiles' kernels.
  void note_thrown_kernel() { has_thrown_ = true; }
  /// Begins or ends the check that is due before the node stops or goes, and reports on it.
  void check_self();
  void recheck_for_checkpoint();
  bool is_checking_itself() const;

 private:
  bool is_ready_to_halt() const;
  bool may_go_unjudged() const;

  Context& context_;
  Receiver& receiver_;
  const Copies& copies_;
  AuditSamples& samples_;
  std::function<bool()> is_computing_;
  bool has_thrown_ = false;
  std::optional<SelfCheck> self_check_;
  Judge rechecker_{context_, receiver_};  ///< It takes no part in audits.
  std::string rechecked_for_;             ///< A checkpoint.
};

}  // namespace bellows::protocol
