#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/program.hpp"
#include "wire/record.pb.h"

namespace bellows::node {

class StateGuard;

/// The first slip that a check has proved in this process. What a kernel throws is dropped with its
/// task, if a resize is aborted or the job rolls back meanwhile, and this is not. Thread-safe.
class ProvedSlip {
 public:
  /// Called from within the kernel's call, with what it threw.
  void note(const std::exception& error);
  std::optional<wire::Fault> fault() const;

 private:
  mutable std::mutex mutex_;
  std::optional<wire::Fault> fault_;
};

/// The same program, with the same results, but now and then a kernel is first rehearsed on copies,
/// with poison where it must not look. It throws a slip if it reads beyond its declared halo,
/// writes what it only reads, breaks the promise of `overwrites`, or is impure. Unlike check mode,
/// this is cheap enough for every run.
std::shared_ptr<const grid::Definition> with_spot_checks(
    std::shared_ptr<const grid::Definition> definition, const std::function<Seconds()>& clock,
    std::shared_ptr<ProvedSlip> proved = std::make_shared<ProvedSlip>());

/// How long this thread has spent in spot checks. That is no part of what a tile costs.
Seconds own_time_in_checks();

/// For the engine of such a program.
grid::LoopCheck loop_check_by(std::shared_ptr<StateGuard> guard,
                              std::shared_ptr<ProvedSlip> proved = std::make_shared<ProvedSlip>());

}  // namespace bellows::node
