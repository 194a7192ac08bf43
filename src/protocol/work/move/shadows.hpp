#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/move/forecast.hpp"
#include "protocol/work/tiles/inbox.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// The future owner's half of a move: it pulls seeds, compares hashes, and says when it is ready.
///
/// A shadow that is behind the job has a *debt*. wishes.cpp avoids one where it can, debt.cpp has
/// the job wait a little for it in each superstep, and renewal.cpp cancels a deep one.
class Shadows {
 public:
  /// Told of each new replica, with the faces that it gives to its neighbours.
  using Seeded = std::function<void(const Replica&, const std::vector<grid::Face>&)>;

  /// What to take a shadow to cost until it has been timed here. Too high a guess stalls the job.
  enum class Guess : std::uint8_t { kLow, kAsOnOwner };

  Shadows(Context& context, Replicas& replicas, const Inbox& inbox, Receiver& receiver,
          Seeded seeded);

  /// To be called when the record or the layout in force changes.
  void update_plan();
  /// So that it can be pulled back. The job may be standing still until it has been.
  bool has_an_old_tile_gone() const;

  void new_cursor(const wire::Cursor& cursor);
  void receive(NodeId from, const wire::Inputs& inputs);
  void replayed(const Replica& replica, const Computed& computed);
  void diverged(TileId tile, const std::string& why);
  void advance();

  bool contains(TileId tile) const { return shadows_.contains(tile); }
  bool is_checked(TileId tile) const { return shadows_.at(tile).checked; }
  std::size_t size() const { return shadows_.size(); }
  std::uint64_t live_bytes() const;

  /// The first step whose inputs this shadow, or any, may yet need.
  Step oldest_step(TileId tile) const;
  Step oldest_step() const;

  /// Whether any has yet to replay superstep `step`.
  bool any_short_of(Step step) const;
  /// How long a superstep may be held for these shadows: as long as it will take this node once all
  /// are seeded, and some more if they are behind.
  Seconds longest_step(Guess guess = Guess::kLow) const;
  /// Whether the superstep under way will wait for these shadows.
  void set_holds_barrier(bool holds) { holds_barrier_ = holds; }

 private:
  enum class Stage : std::uint8_t { kWanted, kPulling, kSeeded };

  struct Outcome {
    std::uint64_t hash = 0;
    Seconds took = 0;
    Seconds began_at = 0;  ///< Known only of ours.
  };
  struct Hashes {
    std::optional<Outcome> ours;
    std::optional<Outcome> owners;
  };
  struct Shadow {
    NodeId source = 0;
    Stage stage = Stage::kWanted;
    std::uint64_t transfer = 0;
    Step pulled_at = 0;  ///< The seed is of this step or a later one.
    Seconds pulled_since = 0;
    Seconds wire_s = 0;  ///< How long its seed took, once the one before it had come.
    int renewals = 0;
    Seconds owners_cost = 0;
    Seconds cost_here = 0;  ///< Known only if it is being seeded a second time.
    std::vector<Step> supplied_from;
    std::map<Step, Hashes> hashes;
    bool checked = false;
    Step switched_at = kNoStep;
  };

  struct StepTimes {
    Seconds with_shadows = 0;
    Seconds undisturbed = 0;  ///< Before the resize or after it, whichever is longer.
  };

  // shadows.cpp
  void compare(TileId tile, Step step);
  void notice_pause();
  void take_over();
  void tell_owners();

  // seeding.cpp
  std::map<TileId, NodeId> wanted();
  std::map<TileId, NodeId> withdraw_waiting_pulls();
  void add(const std::map<TileId, NodeId>& sources);
  void drop(const std::set<TileId>& tiles);
  void seed_again(const std::map<TileId, NodeId>& sources);
  Seconds seeds_ahead_s() const;
  void pull(TileId tile);
  void unpack(TileId tile, Cargo cargo, std::function<void()> done);
  bool has_pulled_all() const;
  void set_supplied(TileId supplier, Step from);
  void expect_seeds();

  // wishes.cpp
  Seconds longest_last_step() const;
  void forecast_seeds();
  Step step_after(Seconds time, Seconds step_s) const;
  Step last_step_of_drain(double bytes_left, Seconds step_s);
  void wish_for_seeds(const std::set<NodeId>& sources, Step seeds_at);

  // costs.cpp
  Seconds timed_cost(TileId tile, const Shadow& shadow) const;
  double slowdown() const;
  StepTimes step_times(Guess guess = Guess::kLow) const;
  void follow_speed(TileId tile, Seconds took, Seconds owner_took);
  void forget_crawl(NodeId source, double slowdown);

  // debt.cpp
  Seconds backlog() const;
  Seconds feed_lag() const;
  Seconds expected_stall() const;
  Seconds debt_on_the_wire() const;
  Seconds debt() const;
  Seconds impatience() const;
  Seconds instalment() const;
  Seconds wanted_pace(Seconds timed_load, bool is_ready) const;

  // renewal.cpp
  void renew_seeds();
  Seconds time_to_renew(const Shadow& shadow) const;
  std::map<TileId, NodeId> worth_renewing(Seconds step_s, Seconds to_pay) const;

  // readiness.cpp
  Seconds tolerance() const;
  Seconds least_tolerance() const;
  void report();

  Context& context_;
  Replicas& replicas_;
  const Inbox& inbox_;
  Receiver& receiver_;
  Seeded seeded_;
  Tasks tasks_;
  std::map<TileId, Shadow> shadows_;
  std::set<TileId> to_tell_;
  std::vector<TileId> switched_;
  std::vector<TileId> old_tiles_;  ///< Given away, and to come back, but not yet let go.
  std::uint64_t resize_ = 0;
  wire::Purpose purpose_ = wire::GROW;
  double bytes_per_s_ = 0;
  Forecast forecast_;
  Seconds next_forecast_ = kNever;
  wire::Following wish_;  ///< The last that was sent.
  Step drains_last_step_ = kNoStep;
  Step began_in_ = 0;  ///< When seeds were last added.
  wire::Cursor latest_;
  Seconds previous_issued_at_ = 0;
  std::map<NodeId, Seconds> fed_until_;  ///< When the last cursor that each forwarded was issued.
  std::string mismatch_;
  TileId mismatched_tile_ = 0;
  Step last_ready_in_ = kNoStep;
  Seconds last_seed_at_ = -kNever;
  Seconds seeded_since_ = kNever;
  Seconds awake_at_ = kNever;
  Seconds woke_at_ = -kNever;  ///< From the last pause.
  Seconds next_report_ = 0;
  Seconds next_progress_ = 0;
  bool changed_ = false;
  bool has_time_to_spare_ = false;
  bool holds_barrier_ = false;
};

}  // namespace bellows::protocol
