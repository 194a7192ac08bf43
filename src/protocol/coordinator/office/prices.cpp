#include "protocol/coordinator/office/prices.hpp"

#include <set>
#include <utility>

namespace bellows::protocol {
namespace {

/// Then a costly tile cannot be told from a slow node, and blaming the node would leave it idle.
bool has_few_tiles(const wire::Record& record) {
  return record.layout().owners_size() < 4 * record.members_size();
}

}  // namespace

Prices::Prices(Context& context)
    : context_(context),
      tasks_(context.world()),
      model_(std::make_shared<plan::CostModel>(context.engine().tiling())),
      learned_{model_->work()} {}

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
