#pragma once

#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/work/tiles/dataflow.hpp"
#include "protocol/work/tiles/doorstep.hpp"

namespace bellows::protocol {

/// The protocol's end of a Dataflow. It gathers what the threads are to be told, so that the lock
/// is taken once for each turn of the protocol, and not for each face.
class Loan {
 public:
  using Index = Dataflow::Index;

  /// With no members, it counts as recalled, and serves only for assignments. `collect` is as for
  /// World::serve().
  Loan(Context& context, Doorstep& doorstep, std::vector<Dataflow::Member> members,
       std::function<void()> collect);
  ~Loan();
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;

  Step horizon() const { return horizon_; }
  bool is_recalled() const { return is_recalled_; }

  void allow(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
             SkewTuner::Choice skew, std::shared_ptr<const Routes> routes);
  /// After allow(), with its first cursor alone.
  void open(OpenStretch::Terms terms);
  /// As Dataflow's, and at once.
  void end_soon();
  Step brake();
  void go_on_to(Step horizon);
  void add(Index index, grid::Face face) { faces_.emplace_back(index, std::move(face)); }
  void set_held(Index index, bool is_held) { holds_.emplace_back(index, is_held); }

  /// Passes on all that has been said, and gives what the threads have done.
  Dataflow::News exchange_news(bool watches_arrivals);

  /// Stops the dataflow, and gives the tiles' states. They come back one by one, in the news.
  std::vector<Replica> recall();

  /// As Dataflow's, and at once.
  void assign(Assignment assignment);
  std::vector<Assignment> take_ended();

 private:
  void tell();

  World& world_;
  Doorstep& doorstep_;
  bool is_recalled_;
  Step horizon_;
  std::shared_ptr<Dataflow> dataflow_;
  std::vector<SharedCursor> cursors_;
  std::vector<Probe> probes_;
  SkewTuner::Choice skew_;
  std::shared_ptr<const Routes> routes_;
  std::unique_ptr<OpenStretch> stretch_;
  std::vector<std::pair<Index, grid::Face>> faces_;
  std::vector<std::pair<Index, bool>> holds_;
};

}  // namespace bellows::protocol
