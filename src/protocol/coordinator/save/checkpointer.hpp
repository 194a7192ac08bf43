#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees one checkpoint at a time from its order to its manifest. A checkpoint rides on a save,
/// whose owners write what they have pinned.
class Checkpointer {
 public:
  using Done = std::function<void(Step step, const std::string& error)>;

  explicit Checkpointer(Office& office) : office_(office), tasks_(office.context.world()) {}

  /// `done` hears of a checkpoint that begins after this call.
  void request(Done done);
  bool is_wanted() const;

  void ride_on(wire::SaveOrder& save);
  void save_pinned(const wire::SaveOrder& save);
  void save_dropped(const wire::SaveOrder& save);

  /// Gives up the one under way. Whoever waits for it waits for the next.
  void abandon();
  void fail(const std::string& error);
  bool is_written_by(NodeId node) const;

  void advance();

 private:
  struct Attempt {
    wire::Manifest manifest;
    std::vector<Done> waiting;
    bool publishing = false;
  };

  void name_damage();
  void publish();
  void report(Step step);
  void finish(const Result<std::vector<Step>>& others_kept);
  void schedule_next();

  Office& office_;
  Tasks tasks_;
  std::vector<Done> waiting_;
  std::optional<Attempt> attempt_;
  std::optional<Step> reported_;  ///< The last, in this term.
};

}  // namespace bellows::protocol
