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

/// Runs `trial` where it leaves no trace, and gives true only if it did.
using Apart = bool (*)(const std::function<bool()>& trial);

/// For all loops of this process. Without it, they make no check that would repeat the body's own
/// prints many times.
void let_loops_try_apart(Apart apart);

/// Has all loops of this process run by `host`, on a thread of its choice. It waits for `code`, and
/// throws what that throws.
using Host = void (*)(const std::function<void()>& code);
void let_loops_run_by(Host host);

/// A program's loop as a pure function, from one decision and a superstep's totals to the next
/// decision. Asked in order, it goes on with the run that it has kept; otherwise it replays. See
/// Engine for the calls. Thread-safe.
///
/// A body that keeps a variable of its own between iterations is right only in a process that makes
/// each decision once. In any other, each iteration is run a second time, and an early one now and
/// then, and always before the job may end. If one comes out otherwise, this throws a slip from
/// then on. They are run between iterations, since the body may use such a variable within one.
class TimeLoop {
 public:
  /// The definition must outlive this.
  explicit TimeLoop(const Definition& definition) : definition_(definition) {}
  ~TimeLoop();

  Decision begin(const Partial& start) const;
  Decision decide(Step step, std::uint32_t phase, std::string_view globals, std::string_view trail,
                  const Partial& total) const;
  Decision take_over(Step step, std::string_view globals, std::string_view trail) const;

  Call call(Step step) const;

 private:
  struct Question;
  struct Precedent;

  std::unique_ptr<LoopRun> replay(const Question& question) const;
  void check_iteration(const Question& question, std::uint64_t course) const;
  void remember(const Question& question, std::uint64_t course) const;
  void check_precedent() const;
  void make_up_for_missed_iterations() const;
  void expect(const Question& question, std::uint64_t course) const;
  [[noreturn]] void give_up() const;
  Decision go_on_inside(Step step, std::string_view globals, wire::Trail trail) const;
  wire::Trail sequel_of(Step step, std::string_view globals, const wire::Trail& last) const;
  Decision keep(std::unique_ptr<LoopRun> run) const;

  const Definition& definition_;
  mutable std::atomic<LoopRun*> kept_ = nullptr;  ///< Owned. A caller takes it out to use it.
  /// Owned, and set once: the first iteration that ended here.
  mutable std::atomic<const Precedent*> precedent_ = nullptr;
  mutable std::atomic<bool> has_begun_ = false;
  mutable std::atomic<bool> is_interrupted_ = definition_.is_in_check_mode;
  mutable std::atomic<std::uint64_t> iterations_checked_ = 0;
  mutable std::atomic<bool> has_contradicted_itself_ = false;
};

}  // namespace bellows::grid
