#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/coordinator/failure/beacon_watch.hpp"
#include "protocol/coordinator/failure/rescue.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// A saved copy outlives its node's membership. A node that was put out while it may be alive is a
/// *holder* for a limited time, and a recovery that lacks a tile calls it back. It may only have
/// been cut off or paused, or be too sick to compute.
class Holders {
 public:
  explicit Holders(CoordinatorState& state) : state_(state) {}

  /// For one that is silent, and would join again by itself.
  void await(NodeId departed, const std::string& name, Seconds patience);
  /// For one that would exit. It is told to stay.
  void keep(const wire::Member& departed);
  /// A leaver has found itself counted as lost, and still has its copies.
  void hear_offer(const wire::Join& join);
  /// Its loss has been taken back.
  void forget(const std::string& name) { awaited_until_.erase(name); }

  void recovery_begins();
  void review();
  /// Ahead of call_back(), so that it need not wait to tell the beacons of the dead.
  void watch_beacons() { beacon_watch_.watch(); }

  /// Whether leavers' deadlines allow a wait for silent nodes, which began then, to go on.
  bool may_wait(Seconds since) const;
  /// Whether a leaver will be late unless a rescue begins now.
  bool is_rescue_urgent() const;
  /// Whether it is so, and that member, which has not answered since then, could write its part.
  /// To put it out gives up nothing: the recovery waits for as long as its beacon burns.
  bool should_request_writes(NodeId member, Seconds since) const;
  /// Whether any may yet bring copies that the save is short of.
  bool are_awaited() const { return !awaited().empty(); }
  /// Whether it is one that has joined again, while the save is short of copies.
  bool may_need_copies_of(const wire::Member& member) const;
  /// Whether its beacon shows copies that the save lacks.
  bool is_needed(NodeId node) const;

  /// Has those that have joined again list their copies.
  void enlist_those_who_are_back();
  /// Puts back those that have stayed. Returns whether there were any.
  bool put_back();
  /// Calls all back. Returns whether a recovery should wait for what comes of it.
  bool call_back();
  /// Whether living holders have been awaited for so long that the disk is the quicker way.
  bool needs_rescue() const;
  /// Has them and the members write the save to the job's folder. For each review meanwhile.
  void rescue();
  std::optional<Step> take_rescued() { return rescue_.take_published(); }
  /// A recovery that goes on without the save does not wait again what it has waited so far.
  void set_given_up(bool is_given_up);

 private:
  Seconds stopped_at() const;
  bool may_rescue() const;
  bool enlist_leavers();
  bool await_the_living();
  bool is_short_of_copies() const;
  bool is_in_time(const wire::Departure& departure) const;
  bool has_stayed(const wire::Departure& departure) const;
  std::vector<wire::Departure> awaited() const;

  CoordinatorState& state_;
  BeaconWatch beacon_watch_{state_};
  Rescue rescue_{state_};
  Seconds waiting_since_ = state_.context.now();
  Seconds stopped_at_ = waiting_since_;           ///< When the job last ran.
  std::optional<Seconds> waited_in_vain_;         ///< Until the save was given up.
  std::map<std::string, Seconds> awaited_until_;  ///< By name, in this recovery.
  std::map<NodeId, int> offers_taken_;
};

}  // namespace bellows::protocol
