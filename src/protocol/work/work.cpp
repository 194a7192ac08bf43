#include "protocol/work/work.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/core/memory.hpp"
#include "protocol/core/tally.hpp"
#include "protocol/work/restore.hpp"

namespace bellows::protocol {
namespace {

/// The order in which tiles compute.
enum class Precedence : std::uint8_t {
  kOwed,  // A shadow that the superstep is waiting for.
  kLong,  // Started late, it would keep one thread busy while the others had nothing to do.
  kFed,   // Its hash and faces are awaited by a shadow.
  kOwned,
  kUnseeded,   // Left until last, so that its seed predates this superstep and is checked in it.
  kUnchecked,  // Shadows follow, first those that the commit is waiting for.
  kChecked,
};

std::int64_t rank(Precedence precedence, std::int64_t within) {
  return (static_cast<std::int64_t>(precedence) << 56) + within;
}

}  // namespace

Work::Work(Context& context, Copies& copies)
    : context_(context),
      copies_(copies),
      era_(context.record().era()),
      inbox_(context.engine()),
      outbox_(context),
      replicas_(context, inbox_, *this),
      receiver_(context),
      feeds_(context, replicas_, inbox_, outbox_),
      shadows_(context, replicas_, inbox_, receiver_,
               [this](const Replica& replica, const std::vector<grid::Face>& faces) {
                 saves_.pin_if_wanted(replica);
                 route(faces, false);
               }),
      arrivals_(context, replicas_, receiver_,
                [this](const Replica& replica) { saves_.pin_if_wanted(replica); }),
      saves_(context, copies, replicas_, receiver_),
      sender_(context, feeds_, saves_),
      share_(context),
      tasks_(context.world()) {}

std::optional<wire::Tally> Work::advance() {
  follow_record_and_order();
  feeds_.advance();
  shadows_.set_holds_barrier(!share_.tally() && context_.view().is_working(context_.self()));
  shadows_.advance();
  arrivals_.advance();
  saves_.advance();
  sender_.advance();
  receiver_.advance();
  replicas_.advance();
  outbox_.flush();
  if (share_.can_close() && !should_wait_for_shadows()) share_.close();
  report_costs();
  report_idleness();
  return tally();
}

// ---- Following the coordinator.

void Work::follow_record_and_order() {
  const auto& order = context_.order();
  const bool new_view = std::exchange(seen_view_, context_.shared_view()) != context_.shared_view();
  const std::pair order_id(order.term(), order.serial());
  const bool new_order = std::exchange(seen_order_, order_id) != order_id;
  if (!new_view && !new_order) return;

  if (new_view) {
    sender_.view_changed();
    receiver_.view_changed();
    outbox_.view_changed();
  }
  if (!context_.record().has_restore()) return take_stock();
  if (context_.report().has_inventory()) {
    context_.edit_report().clear_inventory();
    restore();
  }
  if (!context_.is_stepping()) return;

  const bool new_step = order.cursor().step() != cursor_step_;
  // The save must be known before any tile can pass its step.
  saves_.order_changed();
  if (!new_view && !new_step) return;
  set_layout(context_.layout_in_force());
  if (new_step) start_step();
  feeds_.update_plan();
  if (context_.settings().move_by() != wire::MOVE_BY_HANDOVER) shadows_.update_plan();
  reserve_memory();
  replicas_.reconsider_all();
  if (!new_view) return;
  prepare_connections(context_.record().layout());
  for (const auto& resize : context_.record().resizes()) prepare_connections(resize.target());
}

void Work::take_stock() {
  // The coordinator's share counts in the barrier even if it holds nothing.
  const NodeId self = context_.self();
  const bool counts = context_.view().is_working(self) || context_.record().coordinator() == self;
  if (!counts || context_.report().has_inventory()) return;
  *context_.edit_report().mutable_inventory() = copies_.inventory();
}

void Work::restore() {
  set_layout(context_.layout(context_.record().layout().number()));
  share_.begin(context_.record().restore().cursor().step(), owned_.size());
  reserve_memory();
  restore_tiles(context_, tasks_, copies_, owned_, [this](Restored restored) {
    const auto& replica = replicas_.add(restored.id, std::move(restored.tile));
    share_.add(replica.step, {}, 0);
    route(restored.faces, true);
  });
}

void Work::set_layout(std::shared_ptr<const wire::Layout> layout) {
  if (layout == layout_) return;
  layout_ = std::move(layout);
  owned_.clear();
  if (!layout_ || !takes_part(*layout_, context_.self())) return;
  arrivals_.switched_to(*layout_);
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    if (owner_of(*layout_, tile) == context_.self()) owned_.push_back(tile);
  }
}

void Work::start_step() {
  const auto& cursor = context_.order().cursor();
  cursor_step_ = cursor.step();
  if (context_.config().info.threads() > 1 && share_.cost() > 0) {
    const bool are_few = owned_.size() < 4 * context_.config().info.threads();
    long_cost_ = are_few ? 0 : 1.3 * share_.mean_cost();
  }
  if (!cursor.finished()) share_.begin(cursor_step_ + 1, owned_.size());
  shadow_deadline_.reset();
  replayed_.clear();
  learn(cursor);
  feeds_.forward(cursor);
  cursors_.erase(cursors_.begin(),
                 cursors_.lower_bound(std::min(cursor_step_, shadows_.oldest_step())));
  inbox_.prune([&](TileId tile) {
    return shadows_.contains(tile) ? std::min(cursor_step_, shadows_.oldest_step(tile))
                                   : cursor_step_;
  });
}

/// Handshakes are made while the old layout runs, not in the first superstep of the new one.
void Work::prepare_connections(const wire::Layout& layout) {
  if (layout.number() <= prepared_for_ || !takes_part(layout, context_.self())) return;
  prepared_for_ = layout.number();
  std::set<NodeId> neighbours;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    if (owner_of(layout, tile) != context_.self()) continue;
    for (grid::Side side = 0; side < context_.engine().side_count(); ++side) {
      if (const auto other = context_.engine().neighbour(tile, side)) {
        neighbours.insert(owner_of(layout, *other));
      }
    }
  }
  for (const NodeId node : neighbours) context_.connect(node, wire::Lane::kHalo);
}

void Work::reserve_memory() {
  std::uint64_t live = shadows_.live_bytes();
  for (const TileId tile : owned_) {
    if (!shadows_.contains(tile)) live += context_.engine().live_bytes(tile);
  }
  if (live == std::exchange(reserved_bytes_, live)) return;
  tasks_.run(
      Pool::kCopy, "reserve", {},
      [shelf = context_.config().shelf, live] { shelf->reserve(memory_for(live)); },
      [this](auto result) {
        if (!result.value) context_.world().log("cannot spill saved copies: " + result.error);
      });
}

// ---- Computing.

std::optional<Turn> Work::turn(const Replica& replica) const {
  const auto found = cursors_.find(replica.step);
  if (found == cursors_.end() || found->second->finished()) return std::nullopt;
  const auto& cursor = found->second;
  const TileId tile = replica.id;
  const auto layout = context_.layout(cursor->layout());
  const bool is_long = replica.cost > long_cost_ && replica.step == cursor_step_;
  const auto long_rank = rank(Precedence::kLong, -static_cast<std::int64_t>(replica.cost * 1e6));

  if (layout && owner_of(*layout, tile) == context_.self()) {
    // A forwarded cursor can overtake the order, which may ask for a save of this step.
    if (replica.step != cursor_step_) return std::nullopt;
    if (is_long) return Turn{cursor, long_rank, true, feeds_.is_fed(tile)};
    if (feeds_.is_fed(tile)) return Turn{cursor, rank(Precedence::kFed, tile), true, true};
    // Seeds are pulled in rising order, so these are computed from the other end.
    if (feeds_.is_to_move(tile)) {
      return Turn{cursor, rank(Precedence::kUnseeded, context_.tile_count() - tile), true};
    }
    return Turn{cursor, rank(Precedence::kOwned, tile), true};
  }
  if (!shadows_.contains(tile)) return std::nullopt;
  const bool may_go_first = shadows_.is_checked(tile) && !replayed_.contains(tile);
  if (is_long && may_go_first) return Turn{cursor, long_rank, false, true};
  // One that the current superstep is waiting for comes before all else.
  const bool is_owed = layout_ && owner_of(*layout_, tile) == context_.self();
  // So does the rest of the last superstep, or threads would run dry while its faces are awaited.
  const bool is_left_over =
      may_go_first && replica.step + 1 == cursor_step_ && context_.config().info.threads() > 1;
  const auto precedence = is_owed || is_left_over     ? Precedence::kOwed
                          : shadows_.is_checked(tile) ? Precedence::kChecked
                                                      : Precedence::kUnchecked;
  return Turn{cursor, rank(precedence, static_cast<std::int64_t>(replica.step)), false, true};
}

void Work::computed(const Replica& replica, Computed computed) {
  if (computed.turn.as_owner) {
    share_.add(replica.step, computed.partial, computed.took);
    if (computed.turn.hashed) feeds_.forward_hash(replica.id, replica.step, computed.hash);
  } else {
    shadows_.replayed(replica, computed.hash);
    if (replica.samples == 1) shadow_deadline_.reset();  // It rested on a guess at this one's cost.
    // The end of a kernel that began in the last superstep need not count, if it is short.
    constexpr Seconds kShort = 1.5;
    if (context_.now() - share_.began_at() > std::min(0.9 * computed.took, kShort)) {
      replayed_.insert(replica.id);
    }
  }
  saves_.pin_if_wanted(replica);
  route(computed.faces, computed.turn.as_owner);
}

void Work::threw(TileId tile, const Turn& turn, const std::string& error) {
  if (turn.as_owner) {
    context_.edit_report().set_failure(error);
  } else {
    shadows_.diverged(tile, fmt::format("a shadow failed ({})", error));
  }
}

/// Only owners' faces reach owners, so nothing that is unchecked can touch the answer.
void Work::route(const std::vector<grid::Face>& faces, bool as_owner) {
  for (const auto& face : faces) {
    const NodeId owner = as_owner ? owner_of(*layout_, face.tile) : 0;
    if (owner != 0 && owner != context_.self()) outbox_.send_halo(owner, face);
    if (owner == context_.self() || shadows_.contains(face.tile)) deliver(face);
  }
}

void Work::deliver(const grid::Face& face) {
  feeds_.forward(face);
  if (inbox_.add(face)) replicas_.reconsider(face.tile);
}

void Work::learn(const wire::Cursor& cursor) {
  if (cursors_.contains(cursor.step())) return;
  cursors_[cursor.step()] = std::make_shared<const wire::Cursor>(cursor);
  shadows_.new_cursor(cursor);
  replicas_.reconsider_all();
}

void Work::receive(const wire::Peer& from, wire::Message message) {
  using Kind = wire::Message;
  switch (message.kind_case()) {
    case Kind::kInputs:
      return receive(from.id, *message.mutable_inputs());
    case Kind::kFollowing:
      return feeds_.receive(from.id, message.following());
    case Kind::kPull:
      return sender_.receive(from, message.pull());
    case Kind::kGrant:
      return sender_.receive(from.id, message.grant());
    case Kind::kOffer:
      return receiver_.receive(from.id, message.offer());
    case Kind::kChunk:
      return receiver_.receive(from.id, message.chunk());
    case Kind::kKept:
      return saves_.receive(message.kept());
    default:
      return;
  }
}

void Work::receive(NodeId from, wire::Inputs& inputs) {
  for (const auto& cursor : inputs.cursors()) learn(cursor);
  for (auto& face : *inputs.mutable_faces()) {
    if (face.tile() >= context_.tile_count() || face.side() >= context_.engine().side_count())
      continue;
    deliver({face.tile(), face.side(), face.step(), share(std::move(*face.mutable_cells()))});
  }
  shadows_.receive(from, inputs);
  outbox_.receive(from, inputs);
}

/// A working node has no idle time in which its shadows could keep up, so it holds the barrier for
/// them: for as long as a superstep will take it after the resize, and a little more to catch up.
bool Work::should_wait_for_shadows() {
  if (shadows_.size() == 0 || !context_.view().is_working(context_.self())) return false;
  if (!replicas_.has_work() && !shadows_.any_short_of(share_.step())) return false;
  // By the time that it comes, more may have been measured.
  if (!shadow_deadline_ || context_.due(*shadow_deadline_)) {
    shadow_deadline_ = share_.began_at() + shadows_.longest_step();
  }
  return !context_.due(*shadow_deadline_);
}

// ---- Telling the coordinator.

void Work::report_costs() {
  // They have arrived by now, and would otherwise ride on every later report.
  constexpr Seconds kDelivery = 2;
  if (context_.report().has_costs() && context_.now() > costs_reported_at_ + kDelivery)
    context_.drop_reported_costs();
  if (context_.order().census() == census_ || owned_.empty() || !context_.is_stepping()) return;
  const auto is_measured = [&](TileId tile) {
    const auto* replica = replicas_.find(tile);
    return replica != nullptr && replica->samples > 0;
  };
  if (!share_.tally() && !std::ranges::all_of(owned_, is_measured)) return;
  census_ = context_.order().census();
  costs_reported_at_ = context_.now();
  wire::Costs costs;
  costs.set_census(census_);
  costs.set_layout(layout_->number());
  for (const TileId tile : owned_) {
    if (!is_measured(tile)) continue;
    costs.add_tiles(tile);
    costs.add_seconds(static_cast<float>(replicas_.find(tile)->cost));
  }
  *context_.edit_report().mutable_costs() = std::move(costs);
}

void Work::report_idleness() {
  const bool is_idle = context_.view().member(context_.self())->has_deadline() &&
                       context_.is_stepping() && owned_.empty() && replicas_.size() == 0 &&
                       shadows_.size() == 0 && !saves_.is_writing_checkpoint() &&
                       outbox_.confirm_halos();
  const auto drained_of = is_idle ? saves_.drained_of().value_or(0) : 0;
  const auto& report = context_.report();
  if (report.idle() == is_idle && report.drained_of() == drained_of) return;
  context_.edit_report().set_idle(is_idle);
  context_.edit_report().set_drained_of(drained_of);
}

std::optional<wire::Tally> Work::tally() {
  wire::Tally tally;
  saves_.fill(tally);
  if (share_.tally()) tally.mutable_step()->set_step(share_.step());
  if (told_ && !differs(tally, *told_)) return std::nullopt;
  told_ = tally;
  if (share_.tally()) *tally.mutable_step() = *share_.tally();
  if (const double rate = receiver_.bytes_per_s(); rate > 0) {
    tally.set_bulk_bytes_per_s(rate);
    tally.set_bulk_samples(1);
  }
  return tally;
}

void Work::fill(NodeGauges& gauges) const {
  gauges.step = cursor_step_ == kNoStep ? 0 : cursor_step_;
  gauges.layout = layout_ ? layout_->number() : 0;
  gauges.tiles = static_cast<std::uint32_t>(owned_.size());
  gauges.shadows = static_cast<std::uint32_t>(shadows_.size());
  gauges.transfers = static_cast<std::uint32_t>(sender_.transfers() + receiver_.transfers());
  gauges.window_bytes = receiver_.window_bytes();
}

}  // namespace bellows::protocol
