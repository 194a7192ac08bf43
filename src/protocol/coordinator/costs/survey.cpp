#include "protocol/coordinator/costs/survey.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "grid/skew/skewing.hpp"
#include "plan/planner.hpp"
#include "protocol/coordinator/costs/tuning.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::protocol {
namespace {

std::uint32_t number_of(std::map<std::string, std::uint32_t>& numbers, const std::string& name) {
  return numbers.try_emplace(name, static_cast<std::uint32_t>(numbers.size())).first->second;
}

void note_apartness(const plan::Problem& problem, const plan::Assignment& owners,
                    const plan::Assignment& keepers, wire::Layout& layout) {
  auto least = plan::Apartness::kRacksApart;
  for (std::size_t tile = 0; tile < owners.size(); ++tile) {
    const auto apartness = problem.apartness_of(owners[tile], keepers[tile]);
    least = std::min(least, apartness.level);
    if (!apartness.outlives_preemption) layout.set_is_preemptible(true);
  }
  layout.set_separation(static_cast<wire::Separation>(least));
}

}  // namespace

plan::NodeIndex Situation::index_of(NodeId node) const {
  const auto found = indices.find(node);
  return found == indices.end() ? plan::kNobody : found->second;
}

wire::Layout make_layout(const Situation& situation, const plan::Assignment& owners) {
  const auto keepers = plan::choose_keepers(situation.problem, owners);
  std::vector<bool> has_part(situation.ids.size());
  for (const auto owner : owners) has_part[owner] = true;
  for (const auto keeper : keepers) has_part[keeper] = true;
  wire::Layout layout;
  std::vector<std::uint32_t> places(situation.ids.size(), plan::kNobody);
  for (std::size_t node = 0; node < places.size(); ++node) {
    if (!has_part[node]) continue;
    places[node] = static_cast<std::uint32_t>(layout.nodes_size());
    layout.add_nodes(situation.ids[node]);
  }
  for (std::size_t tile = 0; tile < owners.size(); ++tile) {
    layout.add_owners(places[owners[tile]]);
    layout.add_keepers(places[keepers[tile]]);
  }
  note_apartness(situation.problem, owners, keepers, layout);
  layout.set_idle_keepers(layout.nodes_size() - std::set(owners.begin(), owners.end()).size());
  note_costs(situation.problem.tiling, situation.problem.work, layout);
  const auto& lists = situation.list_units;
  if (std::ranges::any_of(lists, std::identity()))
    layout.mutable_list_units()->Assign(lists.begin(), lists.end());
  return layout;
}

bool may_keep_copies(const wire::Record& record, const wire::Member& member) {
  return !member.has_deadline() && retirement_of(record, member.info().id()) == nullptr &&
         !is_distrusted(record, member);
}

Survey::Survey(CoordinatorState& state)
    : state_(state),
      prices_(state.context, state.draft().layout()),
      bytes_(state.context.tile_count()),
      live_bytes_(bytes_.size()),
      list_units_(bytes_.size()) {
  const auto& lists = state.draft().layout().list_units();
  const bool has_lists = std::ssize(bytes_) == lists.size();
  for (TileId tile = 0; tile < bytes_.size(); ++tile) set_size(tile, has_lists ? lists[tile] : 0);
}

void Survey::assume_lists(const std::vector<std::uint32_t>& units) {
  if (has_measured_) return;
  for (TileId tile = 0; tile < bytes_.size(); ++tile)
    set_size(tile, units.size() == bytes_.size() ? units[tile] : 0);
  state_.measured_lists = list_units_;
}

void Survey::set_size(TileId tile, std::uint32_t list_units) {
  const std::uint64_t list_bytes = list_units * tuning::kListUnitBytes;
  bytes_[tile] = state_.context.engine().whole_bytes(tile) + list_bytes;
  live_bytes_[tile] = state_.context.engine().live_bytes(tile) + list_bytes;
  list_units_[tile] = list_units;
}

std::uint64_t Survey::list_bytes() const {
  return std::reduce(list_units_.begin(), list_units_.end(), std::uint64_t{0}) *
         tuning::kListUnitBytes;
}

Situation Survey::situation() const {
  return situation([](const wire::Member&) { return true; });
}

Situation Survey::situation(const std::function<bool(const wire::Member&)>& counts) const {
  Situation situation{{state_.context.engine().tiling(), prices_.work(), bytes_, live_bytes_}};
  situation.list_units = list_units_;
  auto& problem = situation.problem;
  problem.keep_across_racks = !state_.context.settings().saves_within_rack();
  const grid::Skewing* skewing = state_.context.engine().skewing();
  if (skewing != nullptr && grid::is_worth_skewing(*skewing->blueprint->definition))
    problem.cost_of_cutting_rows = tuning::kCostOfCuttingRows;
  std::map<std::string, std::uint32_t> hosts;
  std::map<std::string, std::uint32_t> racks;
  for (const auto& member : state_.draft().members()) {
    if (!counts(member)) continue;
    const auto& info = member.info();
    plan::Node node;
    node.threads = std::max(1U, info.threads());
    const auto handicap = handicaps_.find(info.id());
    node.speed =
        node.threads * (handicap != handicaps_.end() ? handicap->second : prices_.speed(info.id()));
    node.is_timed = handicap != handicaps_.end();
    node.capacity_bytes = std::min(capacity_of(info.memory_bytes()),
                                   capacity_beside_frames(info, state_.context.engine()));
    node.host = number_of(hosts, info.host());
    node.rack = number_of(racks, info.rack());
    node.leaving = member.has_deadline();
    node.preemptible = info.preemptible();
    // A restore's layout is committed at once. A resize's may wait, and meanwhile the job would
    // not miss a node that is outside its layout.
    node.may_only_keep = !state_.draft().has_restore() && may_keep_copies(state_.draft(), member);
    situation.indices[info.id()] = static_cast<plan::NodeIndex>(situation.ids.size());
    situation.ids.push_back(info.id());
    problem.nodes.push_back(node);
  }
  const auto& layout = state_.draft().layout();
  std::vector<plan::NodeIndex> indices;
  for (const NodeId node : layout.nodes()) indices.push_back(situation.index_of(node));
  for (const auto index : indices) {
    if (index != plan::kNobody)
      problem.nodes[index].may_only_keep =
          !problem.nodes[index].leaving &&
          retirement_of(state_.draft(), situation.ids[index]) == nullptr;
  }
  for (const auto owner : layout.owners()) problem.owners.push_back(indices[owner]);
  for (const auto keeper : layout.keepers()) problem.keepers.push_back(indices[keeper]);
  return situation;
}

void Survey::step_ended(const wire::StepTally& tally) {
  const auto layout = state_.context.layout(state_.order().cursor().layout());
  const Seconds mean = tally.busy_sum_s() / owner_count(*layout);
  const bool looks_uneven = tally.busy_max_s() > 1.06 * mean + 0.01;
  const Seconds age = state_.context.now() - census_at_;
  const double spacing = std::max(1.0, layout->nodes_size() / tuning::kLargeJob);
  const auto steps = static_cast<double>(tally.step()) - static_cast<double>(census_step_);
  const bool is_stale = age > 60 * spacing || (looks_uneven && age > 2 && steps >= 4 * spacing);
  const bool lists_have_changed = state_.total != nullptr && state_.total->lists_have_changed();
  if (layout->number() != census_layout_ || is_stale || (lists_have_changed && age > spacing))
    take_census();
}

void Survey::take_census() {
  prices_.learn([] {});  // From the last one, if it was never complete.
  const auto& cursor = state_.order().cursor();
  census_layout_ = cursor.layout();
  census_step_ = cursor.step();
  bottleneck_.census_begun();
  census_at_ = state_.context.now();
  awaited_ = owner_count(*state_.context.layout(census_layout_));
  state_.edit_order().set_census(state_.next_id());
  std::erase_if(answered_, [&](const auto& entry) {
    if (state_.context.view().member(entry.first) != nullptr) return false;

    busy_.erase(entry.first);
    return true;
  });
  // A working node is timed afresh, or else has no tiles and would never be rid of its handicap.
  std::erase_if(handicaps_, [&](const auto& entry) {
    const auto& view = state_.context.view();
    return view.member(entry.first) == nullptr || view.is_working(entry.first);
  });
}

void Survey::observe(NodeId node, const wire::Costs& costs) {
  const bool is_sound =
      costs.tiles_size() == costs.seconds_size() &&
      std::ranges::all_of(costs.tiles(), [&](TileId tile) { return tile < bytes_.size(); });
  if (!is_sound || awaited_ == 0 || costs.census() != state_.order().census()) return;
  if (std::exchange(answered_[node], costs.census()) == costs.census()) return;
  prices_.observe(node, costs);
  for (int i = 0; i < costs.tiles_size(); ++i) {
    const std::uint32_t units = i < costs.list_units_size() ? costs.list_units(i) : 0;
    if (units != list_units_[costs.tiles(i)]) set_size(costs.tiles(i), units);
  }
  busy_[node] = std::accumulate(costs.seconds().begin(), costs.seconds().end(), 0.0);
  handicaps_.erase(node);
  bottleneck_.observe(node, costs);
  if (--awaited_ > 0) return;
  has_measured_ = true;
  state_.measured_lists = list_units_;
  bottleneck_.census_ended();
  prices_.learn([this] {
    ++censuses_;
    state_.needs_review = true;
  });
}

void Survey::advance() {
  const auto* total = state_.total;
  if (total != nullptr && total->bulk_samples() > 0) {
    link_bytes_per_s_ = total->bulk_bytes_per_s() / total->bulk_samples();
    const auto& best = total->best_bulk_bytes_per_s();
    const int unusual = static_cast<int>(tuning::kUnusualLinks * total->bulk_samples());
    if (!best.empty()) best_link_bytes_per_s_ = best[std::min(unusual, best.size() - 1)];
  }
  time_saves();
  const bool has_inherited_job = census_layout_ == 0 && state_.order().step_s() > 0;
  if (has_inherited_job) take_census();
}

void Survey::time_saves() {
  const auto& order = state_.order();
  const auto& record = state_.context.record();
  const Seconds now = state_.context.now();
  if (save_began_at_) {
    const Seconds took = now - *save_began_at_;
    // Tiles are pinned all through a superstep. That gives a save a slow start, and one that is
    // hardly longer says nothing of links.
    const Seconds crossing = took > 1.25 * order.step_s() ? took - order.step_s() / 4 : 0;
    const Seconds node_s = crossing * record.layout().nodes_size();
    const bool is_done = order.kept().cut() == timed_save_;
    save_node_s_ = is_done ? node_s : std::max(save_node_s_, node_s);
    if (is_done) save_began_at_.reset();
  }
  if (std::exchange(timed_save_, order.next().cut()) != order.next().cut()) save_began_at_ = now;
  const bool is_usual =
      order.has_next() && order.next().source_layout() == record.layout().number();
  if (!is_usual || !record.resizes().empty()) save_began_at_.reset();
}

plan::Pulse Survey::pulse() const {
  const auto& order = state_.order();
  // The last superstep may have waited for the shadows of an earlier drain.
  const Seconds step_s = state_.tempo.usual_s() > 0 ? state_.tempo.usual_s() : order.step_s();
  const Seconds into_step = state_.context.job_time() - order.cursor().issued_at();
  const auto kept = state_.context.layout(order.kept().layout());
  const auto leaves = [&](NodeId node) {
    const auto* member = state_.member(node);
    // One whose tiles have gone, and whose copies are moving, will soon be out of the way.
    return member != nullptr && member->has_deadline() &&
           (!order.kept().is_moving() || takes_part(state_.draft().layout(), node));
  };
  return {.link_bytes_per_s = rate_of_a_survivor(),
          .step_s = step_s,
          .step_left_s = std::clamp(step_s - into_step, 0.0, step_s),
          .saves = state_.are_saves_on(),
          .save_s = save_node_s_ / std::max(1, state_.draft().layout().nodes_size()),
          .is_saving = order.has_next() || order.kept().is_open(),
          .goes_on_saving = order.has_next() && state_.requests.are_a_stream(),
          .can_repair = kept && (order.kept().is_met() || order.kept().is_moving()) &&
                        !state_.has_flawed_save() && !is_deep_drain(*kept, leaves)};
}

SaveRoom Survey::save_room() const {
  const auto sum = [](const auto& bytes) { return std::reduce(bytes.begin(), bytes.end()); };
  SaveRoom room{.live_bytes = sum(live_bytes_),
                .save_bytes = state_.are_saves_on() ? sum(bytes_) : 0};
  for (const auto& member : state_.draft().members()) {
    const auto& info = member.info();
    room.nodes.push_back(
        {info.memory_bytes(),
         info.has_scratch_bytes() ? std::optional(info.scratch_bytes()) : std::nullopt,
         member.has_deadline()});
  }
  return room;
}

bool Survey::is_informed() const {
  if (censuses_ > 0) return true;
  return !prices_.is_learning() &&
         (awaited_ == 0 || state_.context.has_passed(census_at_ + tuning::kCensusPatience));
}

bool Survey::is_current() const {
  return awaited_ == 0 && !prices_.is_learning() &&
         census_layout_ == state_.draft().layout().number();
}

Seconds Survey::busy_s(NodeId node) const {
  return busy_.contains(node) ? busy_.at(node) : 0;
}

double Survey::handicap(NodeId node, double factor) {
  return handicaps_.try_emplace(node, 1.0).first->second /= factor;
}

/// In a save, nodes share uplinks, hosts and processors. Most have never had their link to
/// themselves, as a few survivors will.
double Survey::rate_of_a_survivor() const {
  return std::max(link_bytes_per_s(), tuning::kSustained * best_link_bytes_per_s_);
}

double Survey::link_bytes_per_s() const {
  if (link_bytes_per_s_ > 0) return tuning::kSustained * link_bytes_per_s_;
  if (state_.order().link_bytes_per_s() > 0) return state_.order().link_bytes_per_s();
  const double hint = state_.context.config().info.link_bytes_per_s();
  return tuning::kSustained * (hint > 0 ? hint : tuning::kAssumedLinkBytesPerS);
}

}  // namespace bellows::protocol
