#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/audit/pending_audits.hpp"
#include "protocol/coordinator/audit/tuning.hpp"
#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Orders audits, one at a time, and collects the judges' opinions. A node that computes wrongly
/// fails as an owner and as a judge, so it is caught even if none of its tiles ever moves.
class Auditor {
 public:
  /// By judge. Those that had nothing to compare, or did not answer in time, are left out.
  using Opinions = std::map<NodeId, wire::Comparison>;

  /// What the audits have to say to a job whose last checkpoint is on disk.
  struct Leave {
    bool is_given = false;
    std::string owed;  ///< If set, the job must not finish, but is suspended for this reason.
  };

  Auditor(CoordinatorState& state, const Survey& survey, PendingAudits& pending)
      : state_(state), survey_(survey), pending_(pending) {}

  /// While no dispute is open: audits now and then, and when the job is about to end.
  void review();
  /// Publishing it deletes older ones, so the last audit goes first if there is time.
  bool holds_the_last_checkpoint() const;
  /// To be called until it is given.
  Leave ask_leave_to_finish();
  bool ask_leave_to_suspend();
  bool ask_leave_to_halt(Seconds by);

  /// To be called until it gives the opinions. The tile's owner is also judged by `judges`.
  std::optional<Opinions> inquire(const wire::Comparison& disputed,
                                  const std::vector<NodeId>& judges);
  void withdraw();

 private:
  enum class Kind : std::uint8_t { kRoutine, kLast, kInquiry, kPending };
  struct Round {
    Kind kind = Kind::kRoutine;
    std::uint64_t id = 0;
    std::uint64_t layout = 0;
    Seconds began_at = 0;
    std::vector<NodeId> judges;
    std::map<NodeId, std::string> paths;  ///< Of pending audits, by judge.
  };

  /// The last audit is over once each owner has been judged, or has deposited its audit sample.
  struct Last {
    std::uint64_t era = 0;
    Seconds began_at = 0;
    std::set<NodeId> awaited;  ///< Owners.
    bool wants_deposits = false;
    bool has_freed_tiles = false;
  };

  void make_room();
  void review_routine();
  void review_last();
  void begin_last();
  void follow_last();
  bool is_last_over() const { return last_ && last_->awaited.empty(); }
  bool has_suspension_waited() const;
  bool is_last_in_vain() const;
  Leave give_up_last();
  std::vector<NodeId> judges_of_pending() const;
  bool judge_pending(int tries, bool frees_tiles);
  bool is_last_call(bool by_last_deadline) const;
  bool is_open(Kind kind) const;
  void open(Kind kind, wire::Audit audit);
  std::optional<Opinions> collect();
  Seconds patience(Kind kind) const;

  CoordinatorState& state_;
  const Survey& survey_;
  PendingAudits& pending_;
  Round round_;
  std::uint32_t rounds_ = 0;
  Seconds gap_ = tuning::kFirstAuditGap;
  Seconds next_at_ = state_.context.now() + gap_;
  Step next_step_ = 0;
  Seconds longest_s_ = 0;  ///< An audit sample may be of a far longer superstep than the last.
  std::optional<Last> last_;
  Seconds next_pending_at_ = 0;
  bool is_making_room_ = false;
  std::uint64_t halts_in_ = 0;  ///< An era.
};

}  // namespace bellows::protocol
