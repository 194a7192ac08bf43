#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/core/writings.hpp"

namespace bellows::protocol {

/// Makes a checkpoint of a save whose holders live, but cannot reach each other. They are told what
/// to write by a write request in the job's folder. Once it is published, the job can do without
/// them.
class Rescue {
 public:
  /// What each living node holds, by its name.
  using Stock = std::map<std::string, const wire::Inventory*>;

  explicit Rescue(CoordinatorState& state) : state_(state), clean_ups_(state.context.world()) {}

  /// For each review of a recovery that waits for those holders.
  void review(const Stock& stock);
  /// The job has found another way.
  void call_off();
  /// Gives the step of the checkpoint, once.
  std::optional<Step> take_published() { return std::exchange(published_, std::nullopt); }

 private:
  struct Attempt {
    explicit Attempt(World& world) : tasks(world) {}

    wire::Writing request;
    std::map<PartId, wire::Holding> answers;
    Seconds answered_at = 0;  ///< Job time, of the latest.
    bool is_posted = false;
    Seconds next_try = 0;  ///< Never, while a task runs.
    Tasks tasks;
  };

  void begin(const Stock& stock);
  std::vector<bool> written_tiles() const;
  void add_extras(const Stock& stock);
  void post();
  void collect_answers();
  wire::Manifest manifest() const;
  void publish();
  void try_later(const std::string& error);

  CoordinatorState& state_;
  Tasks clean_ups_;
  std::optional<Attempt> attempt_;
  std::optional<Step> published_;
};

}  // namespace bellows::protocol
