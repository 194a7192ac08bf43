#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"

namespace bellows::protocol {

/// Orders audits, one at a time, and collects the judges' opinions. A node that computes wrongly
/// fails as an owner and as a judge, so it is caught even if none of its tiles ever moves.
class Auditor {
 public:
  /// By judge. Those that had nothing to compare, or did not answer in time, are left out.
  using Opinions = std::map<NodeId, wire::Comparison>;

  Auditor(Office& office, const Survey& survey) : office_(office), survey_(survey) {}

  /// While no dispute is open: audits now and then, and when the job is about to end.
  void review();
  /// Whether the job has done its last superstep, and been audited since.
  bool has_passed_the_end() const { return passed_in_ == office_.draft().era(); }

  /// To be called until it gives the opinions. The tile's owner is also judged by `judges`.
  std::optional<Opinions> inquire(const wire::Comparison& disputed,
                                  const std::vector<NodeId>& judges);
  void withdraw();

 private:
  enum class Kind : std::uint8_t { kRoutine, kLast, kInquiry };
  struct Round {
    Kind kind = Kind::kRoutine;
    std::uint64_t id = 0;
    std::uint64_t layout = 0;
    Seconds began_at = 0;
    std::vector<NodeId> judges;
  };

  void review_routine();
  void review_last();
  bool is_open(Kind kind) const;
  void open(Kind kind, wire::Audit audit);
  std::optional<Opinions> collect();
  Seconds patience() const;

  Office& office_;
  const Survey& survey_;
  Round round_;
  std::uint32_t rounds_ = 0;
  Seconds gap_ = tuning::kFirstAuditGap;
  Seconds next_at_ = office_.context.now() + gap_;
  Step next_step_ = 0;
  Seconds longest_s_ = 0;  ///< A specimen may be of a far longer superstep than the last.
  std::optional<std::uint64_t> passed_in_;  ///< An era.
};

}  // namespace bellows::protocol
