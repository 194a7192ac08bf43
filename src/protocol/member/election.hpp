#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/member/hearsay.hpp"
#include "store/history/history.hpp"

namespace bellows::protocol {

/// Looks for a live coordinator, for a node that is joining or sees trouble, and takes the role if
/// there is none. The ledger's swap picks the winner; all the waiting here is only to avoid
/// deposing one that is healthy.
class Election {
 public:
  struct Hooks {
    /// The ledger says that this node is out, or that the job is over.
    std::function<void(const wire::Record&)> leave;
    /// This node has joined, and the news has not come.
    std::function<void(wire::Record)> admitted;
    /// This record, which names this node, is in the ledger.
    std::function<void(wire::Record)> won;
  };

  Election(Context& context, Contacts& contacts, Hooks hooks);

  void advance();
  /// Until it has joined, this node claims the role only once any other would have.
  void let_others_go_first() { goes_last_ = true; }

  /// This node has asked to join or to coordinate, so the record may name it.
  bool is_awaited() const { return asked_to_join_ || claiming_; }
  bool is_claiming() const { return claiming_; }

 private:
  enum class Stage : std::uint8_t { kWaiting, kBusy, kAsking };

  struct Files {
    std::optional<store::Head> head;
    std::optional<wire::JobStatus> final_status;
  };

  bool is_joining() const { return !context_.has_view(); }
  Seconds stagger() const;
  void give_up_if_blind();
  void look_up();
  bool needs_ledger(const Files& files) const;
  void note_history(const Files& files);
  Seconds ledger_rest() const;
  Seconds lengthened(Seconds pause) const;
  void found(const std::optional<LedgerEntry>& entry, const Files& files);
  void note_coordinator_lives();
  void decide(const Files& files);
  bool is_over(const Files& files) const;
  bool has_outlived_the_job() const;
  void ask();
  void judge();
  bool may_depose();
  bool is_coordinator_dead() const;
  bool is_sure() const;
  void knock();
  void claim();
  void wait(Seconds delay);

  Context& context_;
  Contacts& contacts_;
  Hooks hooks_;
  Tasks tasks_;
  Hearsay hearsay_{context_};
  const Seconds began_at_ = context_.now();
  Stage stage_ = Stage::kWaiting;
  Seconds next_round_ = 0;
  Seconds unanswered_since_ = kNever;
  Seconds asked_at_ = 0;
  Seconds asking_since_ = kNever;  ///< The coordinator that it last heard of.
  Seconds knocked_at_ = kNever;
  Seconds ledger_due_at_ = began_at_ + ledger_rest();
  std::optional<store::Head> last_history_;
  Seconds history_grew_at_ = -kNever;
  bool has_asked_ = false;      ///< In this round.
  bool spares_ledger_ = false;  ///< In this round, which therefore deposes nobody.
  Seconds ledger_was_slow_at_ = -kNever;
  NodeId known_to_live_ = 0;  ///< A coordinator that has answered a knock.
  int awaited_rounds_ = 0;
  bool has_claimed_ = false;
  bool goes_last_ = false;
  Seconds could_claim_since_ = kNever;  ///< From the coordinator that it last heard of.
  std::optional<Sample> sample_;
  bool asked_to_join_ = false;
  std::uint64_t rechecked_term_ = 0;
  bool claiming_ = false;
  bool is_blind_ = false;         ///< It may ask to join, but must leave the ledger alone.
  Seconds blind_since_ = kNever;  ///< The first look at JOB since the last that succeeded.
  std::string read_error_;
};

}  // namespace bellows::protocol
