#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "node/state/breakpoints.hpp"
#include "node/state/marks.hpp"
#include "node/state/setters.hpp"

namespace bellows::node {

/// The words in which this process differs from a plain loop at a call's superstep: it lacks what
/// another has set, or has that too soon. Every kernel call that may read one must be compared.
/// Breakpoints on the instructions that name the word show which calls cannot have. If one trips in
/// a call that was not compared, the job must go back. See journal/values-set-once.md. Thread-safe.
class Disparities {
 public:
  struct Doubts {
    bool lacks_of_loop = false;
    bool lacks_of_kernels = false;
    bool has_too_soon = false;
  };

  /// For one call.
  struct Ticket {
    FunctionId kernel = 0;
    Step step = 0;
    std::uint64_t events = 0;
    bool must_compare = false;
  };

  Disparities(const Reference& reference, Changes& changes, const Setters& setters, Marks& marks)
      : reference_(reference), changes_(changes), setters_(setters), marks_(marks) {}

  Ticket before_call(FunctionId kernel, const grid::KernelContext& real) {
    const Ticket ticket{kernel, real.step, events()};
    const bool is_calm = kernels_[kernel].calm_at == ticket.events && real.step >= calm_from_;
    return is_calm ? ticket : examine(ticket, real.is_specimen);
  }
  /// Gives what it is to be compared for. What the call has set by itself is in no doubt.
  Doubts after_call(const Ticket& ticket) {
    return ticket.must_compare || ticket.events != events() ? review(ticket) : Doubts();
  }
  /// On the thread of the loop, whose reads are checked in other ways.
  void after_decision();

  /// True once, after a call that was not compared may have read such a word.
  bool take_unchecked_read() { return has_unchecked_read_.exchange(false); }

 private:
  struct Watch {
    std::vector<const Breakpoints::Point*> points;  ///< None if reads cannot be seen.
    std::uint64_t set_at = ~std::uint64_t{0};
    bool is_read = false;       ///< By a kernel that did not then set it.
    bool is_passed_by = false;  ///< A call that was not compared has run while it was tripped.
  };

  struct Kernel {
    std::atomic<std::uint64_t> calm_at = 0;  ///< While there are no more events.
    int compared = 0;                        ///< Since the last new setting.
  };

  std::uint64_t events() const { return setters_.count() + marks_.count() + breakpoints_.events(); }
  Ticket examine(Ticket ticket, bool is_specimen);
  Doubts review(const Ticket& ticket);
  void learn(Step step);
  bool may_be_read_unseen(const Piece& piece);
  void warn(const std::vector<const Variable*>& variables);

  const Reference& reference_;
  Changes& changes_;
  const Setters& setters_;
  Marks& marks_;
  Breakpoints& breakpoints_ = Breakpoints::of_process();
  std::vector<Kernel> kernels_{reference_.loop()};
  std::atomic<Step> calm_from_ = 0;  ///< All later supersteps are alike.
  std::atomic<bool> has_unchecked_read_ = false;
  std::atomic<std::uint64_t> trips_at_decision_ = 0;

  std::mutex mutex_;
  std::size_t known_setters_ = 0;
  std::size_t known_marks_ = 0;
  std::vector<Setting> settings_;
  std::map<const Variable*, std::vector<Mention>> mentions_;
  std::map<Piece, Watch> watches_;
  std::uint64_t lasting_comparisons_ = 0;
};

}  // namespace bellows::node
