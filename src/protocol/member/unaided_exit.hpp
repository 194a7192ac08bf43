#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Whether a leaver that nobody can release may go by itself. By its last order, every save that it
/// holds must be on disk or on two other nodes. Failing that, the history must show that the job
/// has gone on without it.
class UnaidedExit {
 public:
  explicit UnaidedExit(Context& context) : context_(context), tasks_(context.world()) {}

  /// It reads the history meanwhile, so it is to be called again and again. It needs a view.
  std::optional<std::string> reason_to_stay(const wire::Inventory& held);

 private:
  class Story;

  void read_history();
  void forget_earlier_eras();

  Context& context_;
  std::shared_ptr<Story> story_;  ///< Read by one task at a time.
  std::uint64_t era_ = 0;         ///< In which the story began.
  Seconds next_read_ = 0;
  bool has_job_let_go_ = false;
  Tasks tasks_;
};

}  // namespace bellows::protocol
