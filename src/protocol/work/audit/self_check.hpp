#pragma once

#include "protocol/work/audit/audit_samples.hpp"
#include "protocol/work/audit/judge.hpp"

namespace bellows::protocol {

/// What a node does in place of an audit, if its work may outlive it unjudged. It computes its own
/// audit sample again, which shows whether it has turned wrong since. And it deposits that audit
/// sample, so that another machine can tell whether it was wrong already.
class SelfCheck {
 public:
  SelfCheck(Context& context, Receiver& receiver, AuditSamples& audit_samples);

  /// To be called for as long as the check is kept. It ends in time for every deadline.
  wire::Report::SelfCheck advance();

 private:
  Seconds last_call() const;

  Context& context_;
  AuditSamples& audit_samples_;
  Judge judge_;  ///< Its own, which takes no part in audits.
  Seconds ends_at_ = 0;
  bool is_rechecking_ = false;
};

}  // namespace bellows::protocol
