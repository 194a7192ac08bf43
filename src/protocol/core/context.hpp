#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>

#include "grid/slip.hpp"
#include "protocol/core/config.hpp"
#include "protocol/core/places.hpp"
#include "protocol/core/post.hpp"
#include "protocol/core/shared_disk.hpp"
#include "protocol/core/streaks.hpp"
#include "protocol/core/tuning.hpp"
#include "protocol/core/view.hpp"
#include "protocol/world.hpp"

namespace bellows::protocol {

/// What every part of a node shares: the world, the clocks, and the latest record and order.
///
/// Parts act on state, not on events: each has an advance() that does whatever is now possible, and
/// that is called again whenever anything may have changed.
class Context {
 public:
  Context(World& world, NodeConfig config);

  World& world() const { return world_; }
  const NodeConfig& config() const { return config_; }
  const wire::Settings& settings() const { return config_.settings; }
  const grid::Engine& engine() const { return *config_.engine; }
  TileId tile_count() const { return engine().tiling().tile_count(); }
  std::uint32_t threads() const { return std::max(1U, config_.info.threads()); }
  NodeId self() const { return config_.info.id(); }

  // ---- Time.

  Seconds now() const { return world_.now(); }
  Seconds failure_timeout() const { return settings().failure_timeout_s(); }
  Seconds heartbeat_interval() const;
  /// After how long an order, tally or report of that size may be sent again unchanged.
  Seconds repeat_interval(std::size_t bytes) const;

  /// The coordinators' clock. It starts as Unix time, and jumps only if a coordinator has heard
  /// none.
  Seconds job_time() const { return now() + job_time_offset_; }
  void hear_job_time(std::uint64_t term, Seconds job_time);
  bool has_heard_job_time() const { return heard_job_time_; }
  /// Orders still come, but ever later: the link to the parent carries less than its heartbeats.
  /// After a silence they are late too, but each is less late than the one before.
  bool do_orders_trickle() const { return now() < orders_trickle_until_; }

  bool has_passed(Seconds at) const { return now() >= at; }
  /// Has advance() called by then. It holds for one turn, so whoever still waits must ask again.
  void wake_at(Seconds at) { alarm_ = std::min(alarm_, at); }
  /// Both, for one that acts: false if it must wait, and it is then woken. Not for a predicate.
  bool due(Seconds at);
  Seconds after(Seconds delay);
  /// For one that repeats something: true once in each interval. `next` is its timer.
  bool every(Seconds interval, Seconds& next);

  /// Something changed that parts which have advanced already should see.
  void again() { alarm_ = -kNever; }
  Seconds take_alarm();

  // ---- The record and the order.

  bool has_view() const { return view_ != nullptr; }
  const View& view() const { return *view_; }
  const std::shared_ptr<const View>& shared_view() const { return view_; }
  const wire::Record& record() const { return view_->record(); }
  const wire::Order& order() const { return order_; }
  const Places& places() const { return places_; }
  void set_view(std::shared_ptr<const View> view);
  void set_order(wire::Order order);
  /// The newest edition that this node has been sent, or has issued.
  const wire::Arrears& arrears() const { return arrears_; }
  void set_arrears(wire::Arrears arrears);
  void clear_arrears() { arrears_.Clear(); }

  /// Whether the order has a cursor for the record's era. The two travel apart.
  bool is_stepping() const;

  /// Null for one that was out of use before this node joined, or was never committed.
  std::shared_ptr<const wire::Layout> layout(std::uint64_t number) const;
  std::shared_ptr<const wire::Layout> layout_in_force() const;
  /// For one that did not come in a record.
  void remember(const wire::Layout& layout);

  // ---- Messages.

  /// To a member; dropped if it is none.
  void send(NodeId to, wire::Lane lane, wire::Message message);
  /// To anyone, but only what goes to a member outlives a broken connection.
  void send(const wire::Peer& to, wire::Lane lane, wire::Message message);
  /// For one that is of use only now, and so is not sent again if its connection breaks.
  void send_once(const wire::Peer& to, const wire::Message& message,
                 wire::Lane lane = wire::Lane::kControl);
  Post& post() { return post_; }

  /// What this node has to tell the coordinator. Editing it sends it.
  const wire::Report& report() const { return report_; }
  wire::Report& edit_report();
  /// This node has failed at a task of that superstep, which a second node should now try.
  void report_fault(const grid::Thrown& error, Step step, std::optional<TileId> tile = {});
  /// This node has computed another result than a tile's owner did.
  void report_difference(const wire::Comparison& difference);
  /// The first step from which this process has owned a tile; kNoStep if it never has.
  Step works_from() const { return works_from_; }
  void note_work(Step from) { works_from_ = std::min(works_from_, from); }
  /// Reports a call of the program's that has crashed, or is taking far longer than a superstep;
  /// and a task of the runtime's own that does not end.
  void watch_calls();
  /// For as long as the result is kept, on any thread: a call is under way that took so long on
  /// another node, whatever the supersteps take now.
  std::shared_ptr<void> expect_call(Seconds took);
  /// One of the runtime's own tasks there has outlasted its limit.
  bool has_hung(Pool pool) const { return hung_pools_.contains(pool); }
  void drop_reported_costs() { report_.clear_costs(); }
  /// How a chore went: `error` is empty if it went well. One that keeps failing is reported.
  void tried_to(Chore chore, const std::string& error, bool is_out_of_room = false);

  SharedDisk& shared_disk() { return shared_disk_; }

  wire::Traffic& sent() { return sent_; }
  std::uint64_t unique_number() { return ++last_number_; }

  void stop(Outcome outcome);
  void stop(Outcome::Kind kind, std::string why, Seconds linger_s = 0) {
    stop({kind, std::move(why), linger_s});
  }
  bool has_stopped() const { return stopped_; }

 private:
  void forget_old_layouts();
  bool has_failed() const;
  void watch_tasks(bool is_in_a_call);
  void report_chores();

  World& world_;
  const NodeConfig config_;
  Post post_{world_, failure_timeout()};
  Seconds job_time_offset_;
  bool heard_job_time_ = false;
  std::uint64_t job_time_term_ = 0;
  Seconds least_lateness_ = kNever;  ///< Of the orders since the last that was on time.
  Seconds orders_trickle_until_ = -kNever;
  Seconds alarm_ = kNever;
  std::shared_ptr<const View> view_;
  wire::Order order_;
  wire::Arrears arrears_;
  Places places_{self()};
  std::map<std::uint64_t, std::shared_ptr<const wire::Layout>> layouts_;
  wire::Report report_;
  Step works_from_ = kNoStep;
  Streaks streaks_;
  std::vector<std::pair<std::weak_ptr<void>, Seconds>> expected_calls_;
  Seconds tasks_watched_at_ = world_.now();
  std::string hung_task_;
  std::set<Pool> hung_pools_;
  wire::Traffic sent_;
  SharedDisk shared_disk_{world_, failure_timeout()};
  std::uint64_t last_number_ = 0;
  bool stopped_ = false;
};

}  // namespace bellows::protocol
