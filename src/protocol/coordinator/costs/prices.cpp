#include "protocol/coordinator/costs/prices.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace bellows::protocol {
namespace {

/// A byte for each tile: within 2%, over a range of 60,000 to one.
constexpr double kLevelsInDoubling = 16;
constexpr double kHighestLevel = 255;

/// Then a costly tile cannot be told from a slow node, and blaming the node would leave it idle.
bool has_few_tiles(const wire::Record& record) {
  return record.layout().owners_size() < 4 * record.members_size();
}

}  // namespace

void note_costs(const grid::Tiling& tiling, const std::vector<double>& work, wire::Layout& layout) {
  std::vector<double> per_cell;
  for (TileId tile = 0; tile < work.size(); ++tile) {
    constexpr double kLeastCost = 1e-15;  // A kernel can be too short to time.
    per_cell.push_back(std::max(kLeastCost, work[tile] / static_cast<double>(tiling.cells(tile))));
  }
  const double range = std::exp2(kHighestLevel / kLevelsInDoubling);
  const double cheapest = std::max(std::ranges::min(per_cell), std::ranges::max(per_cell) / range);
  Bytes levels;
  for (const double cost : per_cell) {
    const double level = kLevelsInDoubling * std::log2(std::max(1.0, cost / cheapest));
    levels.push_back(static_cast<char>(std::lround(level)));
  }
  if (levels.find_first_not_of('\0') == Bytes::npos) return;
  layout.set_costs(std::move(levels));
  layout.set_cheapest_cell_s(static_cast<float>(cheapest));
}

Prices::Prices(Context& context, const wire::Layout& layout)
    : context_(context),
      tasks_(context.world()),
      model_(std::make_shared<plan::CostModel>(context.engine().tiling())),
      learned_{model_->work()} {
  if (layout.costs().size() != learned_.work.size()) return;
  for (TileId tile = 0; tile < learned_.work.size(); ++tile) {
    const double level = static_cast<unsigned char>(layout.costs()[tile]);
    learned_.work[tile] = layout.cheapest_cell_s() * std::exp2(level / kLevelsInDoubling) *
                          static_cast<double>(context.engine().tiling().cells(tile));
  }
}

void Prices::learn(std::function<void()> done) {
  if (observed_.empty()) return done();
  if (learning_) return void(next_ = std::move(done));
  learning_ = true;
  auto task = [model = model_, view = context_.shared_view(), speeds = learned_.speeds,
               work = learned_.work, observed = std::exchange(observed_, {})]() mutable {
    const auto& nodes = view->record().layout().nodes();
    const std::set<NodeId> owners(nodes.begin(), nodes.end());
    std::erase_if(speeds, [&](const auto& entry) {
      // One that has lost its tiles for being slow would otherwise never get another chance.
      if (owners.contains(entry.first)) return false;
      model->forget(entry.first);
      return true;
    });
    for (const auto& [node, costs] : observed) {
      model->observe(node, {costs.tiles().data(), costs.tiles().data() + costs.tiles_size()},
                     {costs.seconds().data(), costs.seconds().data() + costs.seconds_size()});
      speeds.try_emplace(node);
    }
    for (auto& [node, speed] : speeds) speed = model->speed(node);
    if (!has_few_tiles(view->record())) return Learned{model->work(), std::move(speeds)};
    for (const auto& [node, costs] : observed) {
      for (int i = 0; i < costs.tiles_size(); ++i) work[costs.tiles(i)] = costs.seconds(i);
      speeds[node] = 1;
    }
    return Learned{std::move(work), std::move(speeds)};
  };
  tasks_.run(Pool::kPlan, "learn costs", {}, std::move(task), [this, done](auto learned) {
    learning_ = false;
    learned_ = std::move(learned.value.value());
    done();
    if (next_) learn(std::exchange(next_, nullptr));
  });
}

double Prices::speed(NodeId node) const {
  const auto found = learned_.speeds.find(node);
  return found == learned_.speeds.end() ? 1 : found->second;
}

}  // namespace bellows::protocol
