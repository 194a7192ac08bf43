#include "node/state/loop_witness.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "node/state/vouching.hpp"
#include "wire/trail.pb.h"

namespace bellows::node {
namespace {

constexpr Seconds kLeastLimit = 0.5;
/// A copy first touches every page that it needs.
constexpr double kSlowness = 8;
constexpr std::uint64_t kMostDoublings = 10;
/// After so many, the loop is taken for one that no copy can run, as when it starts threads.
constexpr int kHopeless = 16;
constexpr double kShareForHopeless = 0.02;
constexpr Seconds kDear = 0.1;
constexpr int kDearAnswersToWarn = 20;

std::uint64_t iteration_of(std::string_view trail) {
  wire::Trail parsed;
  parsed.ParseFromArray(trail.data(), static_cast<int>(trail.size()));
  return parsed.iteration();
}

/// The record of an iteration grows with it, and a copy that follows has its own.
grid::LoopInput news_in(const grid::LoopInput& input) {
  return {input.step, input.phase, input.globals, {}, input.total};
}

}  // namespace

void LoopWitness::begin_decision(Seconds took_s) {
  began_ = steady_seconds() - took_s;
}

// An iteration's first statements run in the decision that ends the one before.
void LoopWitness::end_decision(const grid::LoopInput& input, const grid::Decision& decision) {
  const std::uint64_t iteration = iteration_of(input.trail);
  const Seconds took = steady_seconds() - began_;
  const Seconds start = unix_seconds() - took;
  const bool is_next = input.step == last_step_ + 1 && input.trail == last_trail_;
  is_iterations_first_ = std::exchange(iteration_, iteration) != iteration || !is_next;
  if (is_iterations_first_) {
    if (!std::exchange(is_out_, steady_seconds() < rests_until_)) unanswered_ = 0;
    iterations_start_ = is_next ? last_start_ : start;
    spent_in_iteration_ = is_next ? last_took_ : 0;
  }
  spent_in_iteration_ += took;
  longest_iteration_ = std::max(longest_iteration_, spent_in_iteration_);
  last_start_ = start;
  last_took_ = took;
  last_step_ = input.step;
  last_trail_ = decision.trail;
}

// An earlier iteration may have had a library set up what this one needs.
Seconds LoopWitness::limit() const {
  return kLeastLimit + kSlowness * longest_iteration_;
}

std::optional<Results> LoopWitness::ask(const grid::LoopInput& input) {
  if (is_out_) return std::nullopt;
  const Seconds began = steady_seconds();
  auto followed = ask_a_copy(input);
  note_cost(steady_seconds() - began, followed.has_value());
  is_out_ = !followed || *followed == Results{};
  return followed;
}

std::size_t LoopWitness::confirm(std::span<const grid::Foreseen> decisions) {
  std::size_t confirmed = 0;
  while (confirmed < decisions.size() && can_rewind_ && !is_out_) {
    const auto batch = decisions.subspan(
        confirmed, std::min(decisions.size() - confirmed, ForkServer::Copy::kMostOpenQuestions));
    for (const grid::Foreseen& one : batch) {
      const grid::LoopInput input = grid::input_of(one);
      begin_decision(0);
      end_decision(input, one.decision);
      if (is_iterations_first_) copy_->rewind();
      Reference::pose(copy_, {limit()}, is_iterations_first_ ? input : news_in(input));
    }
    bool are_alike = true;
    for (const grid::Foreseen& one : batch) {
      are_alike &= Reference::hear(copy_) == Reference::results_of(one.decision);
      if (are_alike) ++confirmed;
    }
    if (are_alike) continue;
    last_trail_.clear();  // So the copy begins afresh with the next.
    break;
  }
  return confirmed;
}

std::optional<Results> LoopWitness::ask_a_copy(const grid::LoopInput& input) {
  if (is_iterations_first_) {
    if (can_rewind_) {
      failed_rewinds_ = 0;
    } else {
      if (iterations_without_rewinding_ > 0) --iterations_without_rewinding_;
      can_rewind_ = iterations_without_rewinding_ == 0;
      copy_ = reference_.make_copy();
    }
    if (can_rewind_) copy_->rewind();
  }
  const Reference::Question question{limit()};
  auto followed = Reference::follow(copy_, question, is_iterations_first_ ? input : news_in(input));
  if (!can_rewind_ || (followed && *followed != Results{})) return followed;
  can_rewind_ = false;
  iterations_without_rewinding_ = std::uint64_t{1} << std::min(failed_rewinds_++, kMostDoublings);
  copy_ = reference_.make_copy();
  return Reference::follow(copy_, question, input);
}

void LoopWitness::note_cost(Seconds took, bool has_answered) {
  if (!has_answered) {
    if (++unanswered_ >= kHopeless || took > limit())
      rests_until_ = steady_seconds() + took / kShareForHopeless;
    return;
  }
  if (took < kDear + 2 * spent_in_iteration_ || ++dear_answers_ != kDearAnswersToWarn) return;
  fmt::print(
      stderr,
      "bellows: warning: to check an iteration of the loop takes {:.1f} s, since what a "
      "library sets up at first use is set up anew each time: do that in main(), or if the loop "
      "keeps nothing else, give `--unchecked {}`\n",
      took, kUncheckedLoop);
}

}  // namespace bellows::node
