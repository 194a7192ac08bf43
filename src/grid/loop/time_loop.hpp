#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "grid/call.hpp"
#include "grid/engine.hpp"
#include "wire/trail.pb.h"

namespace bellows::grid {

class LoopRun;

/// Whatever they emitted.
bool is_same_course(const Decision& one, const Decision& other);

/// Whether the loop can read anything of that phase's total.
bool gives_results(const Definition& definition, std::uint32_t phase);

/// A program's loop as a pure function, from one decision and a superstep's totals to the next
/// decision. Asked in order, it goes on with the run that it has kept; otherwise it replays. See
/// Engine for the calls. Thread-safe.
class TimeLoop {
 public:
  /// The definition must outlive this.
  explicit TimeLoop(const Definition& definition) : definition_(definition) {}
  ~TimeLoop();

  Decision begin(const Partial& start) const;
  Decision decide(Step step, std::uint32_t phase, std::string_view globals, std::string_view trail,
                  const Partial& total, const Chapters& chapters) const;
  void follow(Step step, const Partial& total) const;
  Decision take_over(Step step, std::string_view globals, std::string_view trail,
                     const Chapters& chapters) const;

  Call call(Step step) const;

 private:
  [[noreturn]] void give_up() const;
  Decision keep(std::unique_ptr<LoopRun> run) const;

  const Definition& definition_;
  mutable std::atomic<LoopRun*> kept_ = nullptr;  ///< Owned. A caller takes it out to use it.
  mutable std::atomic<bool> has_contradicted_itself_ = false;
};

}  // namespace bellows::grid
