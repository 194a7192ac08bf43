#include "protocol/work/save/saves.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/save/shelving.hpp"

namespace bellows::protocol {
namespace {

using Use = Copies::Use;

/// A snapshot is a cut that is wanted on its owners.
wire::Goal goal_of_snapshot(const wire::Writing& snapshot) {
  wire::Goal goal;
  goal.set_cut(snapshot.cut());
  goal.set_step(snapshot.step());
  goal.set_layout(snapshot.layout());
  goal.set_source_layout(snapshot.layout());
  goal.set_is_open(!snapshot.has_manifest() && snapshot.rewrites() == 0);
  return goal;
}

bool has_checkpoint_without_goal(const wire::Order& order) {
  return order.has_checkpoint() && goal_for(order, cut_of(order.checkpoint())) == nullptr;
}

/// Those that a new era may take up again.
std::set<Cut> lasting_snapshots(const wire::Order& order) {
  std::set<Cut> cuts;
  for (const auto* snapshots : {&order.snapshots(), &order.owed_snapshots()}) {
    for (const auto& snapshot : *snapshots) {
      if (has_second_copies(snapshot)) cuts.insert(cut_of(snapshot));
    }
  }
  return cuts;
}

std::vector<Copies::Listed> cuts_in(const wire::Order& order) {
  std::vector<Copies::Listed> listed;
  for (const auto* goal : goals_of(order)) {
    const Use use = goal == &order.kept()                      ? Use::kKept
                    : goal->layout() > order.cursor().layout() ? Use::kUnchecked
                                                               : Use::kSave;
    if (goal->cut() != 0) listed.push_back({cut_of(*goal), use});
  }
  if (has_checkpoint_without_goal(order))
    listed.push_back({cut_of(order.checkpoint()), Use::kCheckpoint});
  for (const auto& snapshot : order.snapshots()) {
    if (snapshot.cut() != 0) listed.push_back({cut_of(snapshot), Use::kSnapshot});
  }
  for (const auto& owed : order.owed_snapshots()) {
    if (has_second_copies(owed)) listed.push_back({cut_of(owed), Use::kSnapshot});
  }
  return listed;
}

}  // namespace

Saves::Saves(Context& context, Copies& copies, DiskWork::Checkpoint& checkpoint, Replicas& replicas,
             Receiver& receiver, Arrivals arrivals)
    : context_(context),
      copies_(copies),
      shared_{context, copies, replicas, receiver, std::move(arrivals)},
      headroom_(context, copies),
      disk_work_(context, copies, checkpoint) {
  copies_.drop_snapshots_but(lasting_snapshots(context.order()));
  copies_.begin_era();
}

void Saves::order_changed() {
  const auto& order = context_.order();
  const auto& checkpoint = order.checkpoint();
  // Their tiles have come to life from other copies, so a repair must not count these.
  if (!context_.record().restore().write_only()) copies_.drop_unreadable();
  const auto listed = cuts_in(order);
  std::erase_if(copy_tasks_, [&](const auto& entry) {
    const bool is_over = std::ranges::count(listed, entry.first, &Copies::Listed::cut) == 0;
    if (is_over) entry.second->end();
    return is_over;
  });
  copies_.keep_only(listed);

  for (const auto* goal : goals_of(order)) {
    if (goal->cut() == 0) continue;
    if (goal->has_cursor()) copies_.set_cursor(cut_of(*goal), goal->cursor());
    follow(*goal, checkpoint.cut() == goal->cut() ? checkpoint : wire::Writing::default_instance());
  }
  if (has_checkpoint_without_goal(order)) {
    follow({}, checkpoint);
    if (!checkpoint.keepers_stay())
      copies_.keep_only(cut_of(checkpoint), tiles_to_write(context_, checkpoint, context_.self()));
  }
  for (const auto& snapshot : order.snapshots()) {
    if (snapshot.cut() != 0) follow(goal_of_snapshot(snapshot), snapshot);
  }
  disk_work_.order_changed();
}

void Saves::follow(const wire::Goal& goal, const wire::Writing& writing) {
  const Cut cut = goal.cut() != 0 ? cut_of(goal) : cut_of(writing);
  auto& task = copy_tasks_[cut];
  if (!task) task = std::make_shared<CopyTask>(shared_, cut);
  task->follow(goal, writing);
}

CopyTask* Saves::task_for(Cut cut) const {
  const auto found = copy_tasks_.find(cut);
  return found == copy_tasks_.end() ? nullptr : found->second.get();
}

void Saves::pin_if_wanted(const Replica& replica) {
  for (const auto& [cut, task] : copy_tasks_) task->pin_if_wanted(replica);
}

bool Saves::has_tiles_to_pin() const {
  return std::ranges::any_of(copy_tasks_,
                             [](const auto& it) { return it.second->has_tiles_to_pin(); });
}

bool Saves::awaits_copies() const {
  return std::ranges::any_of(copy_tasks_,
                             [](const auto& it) { return it.second->awaits_copies(); });
}

bool Saves::awaits_copies(Cut cut) const {
  const CopyTask* task = task_for(cut);
  return task != nullptr && task->awaits_copies();
}

void Saves::advance(const LinkUse& link) {
  headroom_.advance(awaits_copies());
  disk_work_.advance(link, [this](Cut cut) { return task_for(cut); });
  for (const auto& [cut, task] : copy_tasks_) task->advance();
}

// ---- Serving other nodes.

Supply::Stock Saves::stock(NodeId receiver, const wire::Pull& pull) const {
  const CopyTask* task = task_for(cut_of(pull));
  if (copies_.is_unproven(cut_of(pull), pull.tile())) return Stock::kComing;
  if (copies_.find(cut_of(pull), pull.tile()) != nullptr) return Stock::kHere;
  if (task == nullptr) return Stock::kMissing;
  if (task->is_only_hope(receiver, pull.tile())) return Stock::kHere;
  return task->will_serve(pull.tile()) ? Stock::kComing : Stock::kMissing;
}

void Saves::load(NodeId /*receiver*/, const wire::Pull& pull, Loaded loaded) {
  const Cut cut = cut_of(pull);
  const auto* copy = copies_.find(cut, pull.tile());
  if (copy == nullptr) {
    // The goal fails at once, since leavers are waiting for the next.
    copy_tasks_.at(cut)->give_up(
        fmt::format("it could not hold tile {}, which the new owner asks for", pull.tile()));
    return loaded(std::nullopt);
  }
  const auto work = [pull, copy = *copy] { return fetch(copy, pull); };
  // This may be the only way out for the last copy, on a node that is going because a thread hangs.
  const Pool pool = context_.has_hung(Pool::kCopy) ? Pool::kPin : Pool::kCopy;
  shared_.tasks.run(pool, "fetch", pull.tile(), work,
                    [this, cut, tile = pull.tile(), loaded](Result<Cargo> cargo) {
                      if (!cargo.value) could_not_load(cut, tile, cargo);
                      loaded(std::move(cargo.value));
                    });
}

void Saves::could_not_load(Cut cut, TileId tile, const Result<Cargo>& cargo) {
  if (cargo.is_damage) copies_.remove(cut, tile);
  copies_.distrust(cargo.is_damage ? cargo.error : "");
  if (CopyTask* task = task_for(cut)) task->fail(cargo.error);
  disk_work_.spoil(cut, tile, cargo.error);
}

// ---- Reporting.

void Saves::fill(wire::Tally& tally) const {
  const auto on_this_node = [&](const std::string& what) {
    return fmt::format("node {}: {}", context_.config().info.name(), what);
  };
  tally.set_lacks_room(headroom_.is_lacking());
  for (const auto& [cut, task] : copy_tasks_) {
    auto goal = task->tally();
    if (!goal) continue;
    if (!goal->error().empty()) goal->set_error(on_this_node(goal->error()));
    *tally.add_goals() = std::move(*goal);
  }
  const Cut kept = cut_of(context_.order().kept());
  if (const auto damage = copies_.damage(kept); !damage.empty()) {
    tally.mutable_flaw()->set_cut(kept.id);
    tally.mutable_flaw()->set_node(context_.self());
    tally.mutable_flaw()->set_what(on_this_node(damage));
  }
}

}  // namespace bellows::protocol
