#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/coordinator/history/event_log.hpp"
#include "protocol/coordinator/record/draft.hpp"
#include "protocol/coordinator/record/ledger_route.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Takes changes to the record through the ledger, then the history, and only then to the nodes.
/// Changes made while a write is under way go together in the next.
class RecordWriter {
 public:
  struct Hooks {
    std::function<void(const wire::Record&)> committed;
    std::function<void(wire::Record)> publish;
  };

  /// `record` is in the ledger already.
  RecordWriter(Context& context, EventLog& event_log, Draft& draft, wire::Record record,
               Hooks hooks);

  /// Takes back an announcement, and with it the write that carries it, if the ledger has not
  /// confirmed that. Not while a call is under way. Returns whether it did.
  bool retract(const std::function<bool(const wire::Event&)>& is_it);

  void when_published(std::function<void()> callback);

  /// Steps over numbers that a ledger restored from an old copy has forgotten.
  void reconcile(const store::Summary& history);

  void hear_answer(NodeId from, const wire::LedgerCall& call) { route_.hear_answer(from, call); }
  void advance();

  bool is_writing() const { return writing_; }
  /// The draft is what the nodes have been told, but for changes that nothing waits for.
  bool is_settled() const { return published_ >= draft_.settles_at(); }
  bool has_published_all() const {
    return !draft_.has_changed() && published_ == draft_.record().version();
  }
  bool is_deposed() const { return deposed_; }
  bool is_ledger_away() const { return away_; }

  /// It has happened, though the nodes may not have been told yet.
  bool is_lost(NodeId node) const { return departed_.contains(node) && !is_released(node); }
  bool is_released(NodeId node) const {
    return departed_.contains(node) && departed_.at(node) == wire::Departure::RELEASED;
  }

 private:
  Seconds next_write_at() const;
  void begin_write();
  void write();
  void audit();
  void answered(std::optional<LedgerEntry> entry);
  void committed();
  Seconds patience_at_the_end() const;

  Context& context_;
  EventLog& event_log_;
  Draft& draft_;
  Hooks hooks_;
  LedgerRoute route_;
  const std::uint64_t term_;
  wire::Record written_;  ///< The last that was, or is being, written.
  std::map<NodeId, wire::Departure::Why> departed_;
  std::string ledger_stamp_;
  std::uint64_t confirmed_;  ///< The last version that the ledger is known to have taken.
  std::uint64_t published_;
  std::uint64_t kept_layout_;
  std::deque<std::pair<std::uint64_t, std::function<void()>>> waiters_;
  bool writing_ = false;
  bool busy_ = false;
  bool away_ = false;
  bool deposed_ = false;
  Seconds began_writing_at_ = -kNever;
  Seconds next_try_ = 0;
  Seconds next_audit_ = 0;
};

}  // namespace bellows::protocol
