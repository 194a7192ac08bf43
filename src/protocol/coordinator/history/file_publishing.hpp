#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "store/publish/publisher.hpp"

namespace bellows::protocol {

/// Has JOB/files follow the history, on a thread of its own, so that only the job's end waits for
/// it. It does nothing for a program that writes no files.
class FilePublishing {
 public:
  using Round = store::Publisher::Round;
  using Warn = std::function<void(std::string why)>;

  FilePublishing(Context& context, std::uint64_t term, Warn warn)
      : context_(context), term_(term), warn_(std::move(warn)), tasks_(context.world()) {}

  /// The history has records that may not be published. This term must have its segment.
  void wake();
  /// Asks for such a round, unless one has been made since the last wake().
  void insist_on(Round round);
  void advance();

  bool has_begun() const { return publisher_ != nullptr; }
  bool is_idle() const { return !wanted_ && !is_busy_; }
  /// The round under way has taken very long, as on a disk that hangs.
  bool is_slow() const { return is_slow_; }
  /// Why the job must not go on until it is amended, if it must not.
  const std::string& refusal() const { return refusal_; }
  /// Of the last round, if that failed, and since when all have.
  const std::string& error() const { return error_; }
  Seconds failing_since() const { return failing_since_; }

 private:
  void end_round(Round round, Result<store::Publisher::Report> result);

  Context& context_;
  const std::uint64_t term_;
  const Warn warn_;
  Tasks tasks_;
  std::shared_ptr<store::Publisher> publisher_;
  std::optional<Round> wanted_;
  Round asked_ = Round::kRoutine;  ///< The most that has been, since the last wake().
  bool is_busy_ = false;
  bool is_slow_ = false;
  Seconds began_at_ = 0;
  std::string refusal_;
  std::string error_;
  Seconds failing_since_ = kNever;
  Seconds next_round_ = 0;
};

}  // namespace bellows::protocol
