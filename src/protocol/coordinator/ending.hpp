#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "protocol/coordinator/audit/disputes.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Sees a job that has finished, or is to be suspended, through its last checkpoint.
class Ending {
 public:
  Ending(CoordinatorState& state, Checkpointer& checkpointer, const Saver& saver,
         Disputes& disputes)
      : state_(state), checkpointer_(checkpointer), saver_(saver), disputes_(disputes) {}

  void review();

 private:
  using Place = std::pair<std::uint64_t, Step>;  ///< An era, and the last cursor issued in it.

  Place place() const;
  Step last_saved_step() const;
  bool is_save_written() const;
  bool awaits_files();
  std::optional<wire::Stop> stop_for_files() const;
  void end_if_audited();
  void finished(const std::string& error);
  void try_again(const std::string& error);
  void suspended(const std::string& error);

  CoordinatorState& state_;
  Checkpointer& checkpointer_;
  const Saver& saver_;
  Disputes& disputes_;
  std::optional<std::uint64_t> waiting_in_;  ///< The era in which the checkpoint was asked for.
  std::optional<Place> written_at_;          ///< While only audits or files hold the end.
  int failures_ = 0;                         ///< Of a suspension.
  Seconds failing_since_ = kNever;
  Seconds next_try_ = 0;
};

}  // namespace bellows::protocol
