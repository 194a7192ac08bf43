#pragma once

#include <functional>
#include <optional>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/member/unaided_exit.hpp"

namespace bellows::protocol {

inline constexpr const char* kLeftUnreleased =
    "this node was not released by its deadline, and left; the job has its saved tiles elsewhere";
inline constexpr const char* kLeftUnjoined = "released before it had joined";

/// A node's way out of the job: it asks to be released, and stops with the right outcome.
class Exit {
 public:
  Exit(Context& context, std::function<wire::Inventory()> list_copies)
      : context_(context),
        list_copies_(std::move(list_copies)),
        unaided_(context),
        tasks_(context.world()) {}

  /// The scheduler wants this node back within so many seconds.
  void demand_release(Seconds within);
  bool is_told_to_end() const { return leave_by_ != kNever; }
  /// `is_awaited`: it has asked to join, so the record may name it.
  void advance(bool is_coordinating, bool is_awaited);
  /// No release may come, if this node is cut off or the ledger is away. So at its deadline it goes
  /// by itself, with an error, if the job can do without its copies.
  void hold_deadline();

  /// The record says that this node is out, or that the job is over.
  void leave(const wire::Record& record);
  void receive(const wire::Dismissal& dismissal);

  /// It has been put out, but stays with its saved copies in case the other holders die first.
  bool is_holding() const { return dismissal_.has_value(); }
  /// To be called again and again meanwhile. `adopt` is given a record that has this node again.
  void hold_copies(const std::function<void(wire::Record)>& adopt);
  /// For a view that has this node. Returns false if that is from before it was put out.
  bool is_taken_back();

 private:
  void obey(const wire::Dismissal& dismissal);
  bool has_copies_to_offer(const wire::Dismissal& dismissal) const;
  void offer_copies(const wire::Record& record);
  void note_request(const wire::Dismissal& dismissal);
  bool stays_to_rejoin();
  void say_why_it_stays(const std::string& reason);
  Seconds own_deadline();
  bool await_last_moments(Seconds last_moment);
  bool await_end_of_holding();
  void look_for_the_end();
  void leave_as(wire::Departure::Why why, const std::string& evidence);

  Context& context_;
  std::function<wire::Inventory()> list_copies_;
  UnaidedExit unaided_;
  Tasks tasks_;
  std::optional<wire::Dismissal> dismissal_;              ///< The newest, while it says to stay.
  bool may_be_missed_ = context_.config().may_be_missed;  ///< See Outcome.
  // By this node's own clock.
  Seconds began_at_ = context_.now();
  Seconds leave_by_ = kNever;
  Seconds asked_at_ = kNever;
  Seconds next_look_ = 0;
  Seconds next_ledger_look_ = 0;
  Seconds next_look_for_end_ = 0;
  Seconds holding_since_ = 0;
  Seconds wanted_at_ =
      -kNever;  ///< When the job last awaited holders, or the ledger could not say.
  Seconds needed_at_ = -kNever;  ///< When it last had to stay, past its deadline.
};

}  // namespace bellows::protocol
