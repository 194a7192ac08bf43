#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "plan/cost_model.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Writes what each tile costs into a layout, where it outlives the coordinator that measured it.
void note_costs(const grid::Tiling& tiling, const std::vector<double>& work, wire::Layout& layout);

/// What tiles cost and how fast nodes are. The cost model goes over every tile several times, so
/// it runs off the protocol's thread, and questions are answered from its last result.
class Prices {
 public:
  /// Until the first census it goes by what `layout` was planned with.
  Prices(Context& context, const wire::Layout& layout);

  void observe(NodeId node, const wire::Costs& costs) { observed_[node] = costs; }
  /// Takes in what has been observed, and then calls `done`.
  void learn(std::function<void()> done);
  bool is_learning() const { return learning_; }

  const std::vector<double>& work() const { return learned_.work; }
  double speed(NodeId node) const;

 private:
  struct Learned {
    std::vector<double> work;
    std::map<NodeId, double> speeds;
  };

  Context& context_;
  Tasks tasks_;
  std::shared_ptr<plan::CostModel> model_;  ///< The task's alone while `learning_`.
  std::map<NodeId, wire::Costs> observed_;
  Learned learned_;
  bool learning_ = false;
  std::function<void()> next_;  ///< Of a call that came meanwhile.
};

}  // namespace bellows::protocol
