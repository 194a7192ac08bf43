#pragma once

#include <optional>

#include "protocol/coordinator/audit/disputes.hpp"
#include "protocol/coordinator/client_requests.hpp"
#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/ending.hpp"
#include "protocol/coordinator/failure/detector.hpp"
#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/failure/trials.hpp"
#include "protocol/coordinator/release/deadline.hpp"
#include "protocol/coordinator/release/demands.hpp"
#include "protocol/coordinator/release/releaser.hpp"
#include "protocol/coordinator/resize/resizer.hpp"
#include "protocol/coordinator/save/lateness.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/sickness/triage.hpp"
#include "protocol/coordinator/state/briefing.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/stepper.hpp"
#include "protocol/coordinator/summary.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"
#include "protocol/core/contacts.hpp"
#include "protocol/member/broadcast.hpp"
#include "protocol/member/gather.hpp"
#include "protocol/member/relay.hpp"

namespace bellows::protocol {

/// The role that decides, for one term. It sits at the root of the tree, and carries no tile data.
class Coordinator {
 public:
  struct Tree {
    Contacts& contacts;
    Broadcast& broadcast;
    Gather& gather;
    Relay& relay;
  };

  /// `record` is in the ledger, and names this node. With the order of a predecessor that handed
  /// over, the job goes on; without, it recovers.
  Coordinator(Context& context, Tree tree, wire::Record record, const wire::Succession* succession);
  /// To be called next, with those that it inherits and a way to this node's own.
  void take_chapters(ChapterStore inherited, std::function<grid::Chapters(std::uint64_t)> own);

  void receive(const wire::Peer& from, const wire::Message& message);
  /// To a ping.
  void hear_answer(const wire::Peer& from);
  void suspect(NodeId accuser, const wire::Suspicion& suspicion);
  /// A peer has answered, or turned out to be dead.
  void look_again() { state_.needs_review = true; }
  void advance();

  std::uint64_t term() const { return state_.order().term(); }
  const ChapterStore& chapters() const { return state_.chapters; }
  const Catalog& catalog() const { return state_.catalog; }
  const wire::PhaseTimes& phase_times() const { return state_.phase_times; }
  const Speeds& speeds() const { return state_.speeds; }
  /// Null until this term's record has been published.
  auto summary() const { return has_published_ ? prepare_summary(state_, survey_) : nullptr; }
  /// It has been deposed, or has handed over.
  bool is_over() const;
  /// Otherwise the far side of a partition may have taken the job over.
  bool is_in_touch() const { return state_.silent.empty() && !state_.is_stranded(); }
  /// A stopped job's final status stands until the history has a later term, so it stays stopped.
  bool cannot_resume() const;
  /// It has long been unable to, and others are waiting who may fare better.
  bool blocks_resume() const;

 private:
  enum class Role : std::uint8_t { kOpening, kActive, kHandingOver, kHandedOver, kOver };

  bool may_change_record() const;
  bool awaits_handover() const;
  void begin_term();
  void committed(const wire::Record& record);
  void publish(wire::Record record);
  void hand_over(wire::Record record);
  void read_reports();
  void review_soon();
  void step();
  void review();
  void review_stage();
  void review_while_handing_over();
  void review_disk_work();
  void write_save_while_stranded();
  bool has_business() const;
  bool is_time_to_hand_over() const;
  void hand_over_if_due();

  Context& context_;
  Tree tree_;
  const bool inherits_order_;
  CoordinatorState state_;
  Briefing briefing_{context_, state_.chapters, term()};
  Survey survey_;
  Stepper stepper_;
  Triage triage_{state_, survey_};
  Checkpointer checkpointer_{state_, triage_};
  Snapshotter snapshotter_{state_, survey_};
  Lateness lateness_{state_, checkpointer_, snapshotter_};
  Saver saver_;
  Ending ending_;
  Resizer resizer_;
  Deadline deadline_;
  Demands demands_;
  Holders holders_{state_};
  Recovery recovery_;
  LastCopy last_copy_;
  Releaser releaser_;
  Trials trials_{state_, tree_.contacts, recovery_};
  Disputes disputes_{state_, survey_, recovery_};
  Detector detector_;
  ClientRequests client_requests_;
  Role role_ = Role::kOpening;
  bool has_published_ = false;
  const Seconds opened_at_ = context_.now();
  Seconds reviewed_at_ = 0;
  Seconds next_review_ = 0;
};

}  // namespace bellows::protocol
