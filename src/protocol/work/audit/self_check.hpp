#pragma once

#include "protocol/work/audit/judge.hpp"
#include "protocol/work/audit/specimens.hpp"

namespace bellows::protocol {

/// What a node does in place of an audit, if its work may outlive it unjudged. It computes its own
/// specimen again, which shows whether it has turned wrong since. And it deposits that specimen, so
/// that another machine can tell whether it was wrong already.
class SelfCheck {
 public:
  SelfCheck(Context& context, Receiver& receiver, Specimens& specimens);

  /// To be called for as long as the check is kept. It ends in time for every deadline.
  wire::Report::SelfCheck advance();

 private:
  Seconds last_call() const;

  Context& context_;
  Specimens& specimens_;
  Judge judge_;  ///< Its own, which takes no part in audits.
  Seconds ends_at_ = 0;
  bool is_rechecking_ = false;
};

}  // namespace bellows::protocol
