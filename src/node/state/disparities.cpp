#include "node/state/disparities.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "node/state/verdicts.hpp"

namespace bellows::node {
namespace {

/// A kernel that reads the word in every call trips in one of these, and so costs no going back.
constexpr int kFirstCalls = 4;
constexpr std::uint64_t kComparisonsToWarn = 200;

bool is_lacked(const Setting& setting, Step step) {
  return setting.first <= step && step < setting.end && setting.word.is_lacked();
}

bool is_too_soon(const Setting& setting, Step step) {
  return setting.begin <= step && step < setting.sure && !setting.word.can_be_made();
}

}  // namespace

// To study the loop's setters costs as much as its tables do. A process that has made them all by
// itself needs that only for an earlier superstep.
void Disparities::learn(Step step) {
  const auto replace = [&](bool of_loop, const std::vector<Setting>& settings) {
    std::erase_if(settings_, [&](const Setting& one) { return one.is_of_loop == of_loop; });
    settings_.insert(settings_.end(), settings.begin(), settings.end());
    for (const Setting& one : settings) calm_from_ = std::max(calm_from_.load(), one.sure);
    for (Kernel& kernel : kernels_) kernel.compared = 0;
  };
  const std::size_t setters = setters_.count();
  if (setters != known_setters_) {
    calm_from_ = std::max(calm_from_.load(), setters_.last_step() + 1);
    if (setters_.may_kernels_lack() || step <= setters_.last_step()) {
      known_setters_ = setters;
      replace(true, setters_.settings());
    }
  }
  if (const std::size_t marks = marks_.count(); std::exchange(known_marks_, marks) != marks)
    replace(false, marks_.settings());
}

bool Disparities::may_be_read_unseen(const Piece& piece) {
  Watch& watch = watches_[piece];
  if (const auto events = breakpoints_.events(); std::exchange(watch.set_at, events) != events) {
    const auto [known, is_new] = mentions_.try_emplace(piece.variable);
    if (is_new) known->second = Reference::mentions(reference_.make_copy(), *piece.variable);
    watch.points.clear();
    for (const auto& [instruction, reach] : known->second) {
      if (reach.holds(piece) || piece.holds(reach))
        watch.points.push_back(breakpoints_.set(instruction));
    }
    if (std::ranges::count(watch.points, nullptr) > 0) watch.points.clear();
  }
  const auto is_tripped = [](const auto* point) { return point->tripped_by != 0; };
  if (watch.points.empty() || std::ranges::any_of(watch.points, is_tripped)) return true;
  watch.is_passed_by = false;
  return false;
}

Disparities::Ticket Disparities::examine(Ticket ticket, bool is_specimen) {
  const std::lock_guard lock(mutex_);
  const Step step = ticket.step;
  Kernel& kernel = kernels_[ticket.kernel];
  if (!are_statics_unchecked()) learn(step);
  for (const Setting& setting : settings_) {
    if (setting.is_bare_flag && step >= setting.sure && is_lacked(setting, step))
      changes_.make({setting.word});
    const bool has_it_too_soon = is_too_soon(setting, step);
    if (!has_it_too_soon && !is_lacked(setting, step)) continue;
    const bool may_be_its_setter = has_it_too_soon && step >= setting.first;
    ticket.must_compare |= may_be_its_setter || is_specimen || may_be_read_unseen(setting.extent) ||
                           kernel.compared < kFirstCalls;
  }
  if (!ticket.must_compare && step >= calm_from_) kernel.calm_at = ticket.events;
  return ticket;
}

// Only the thread that has tripped a point knows when its call is over. Until then it may be
// building a table.
Disparities::Doubts Disparities::review(const Ticket& ticket) {
  const std::lock_guard lock(mutex_);
  const pid_t self = gettid();
  Doubts doubts;
  std::vector<const Variable*> variables;
  for (const Setting& setting : settings_) {
    const bool lacks = is_lacked(setting, ticket.step);
    if (!lacks && !is_too_soon(setting, ticket.step)) continue;
    doubts.has_too_soon |= !lacks;
    (setting.is_of_loop ? doubts.lacks_of_loop : doubts.lacks_of_kernels) |= lacks;
    variables.push_back(setting.extent.variable);
    Watch& watch = watches_[setting.extent];
    if (watch.is_read && watch.is_passed_by) continue;
    for (const Breakpoints::Point* const point : watch.points) {
      watch.is_read |= point->tripped_by == self;
      watch.is_passed_by |= point->tripped_by != 0 && !ticket.must_compare;
    }
    if (watch.is_read && watch.is_passed_by) has_unchecked_read_ = true;
  }
  if (!ticket.must_compare) return {};
  int& compared = kernels_[ticket.kernel].compared;
  compared = std::min(compared + 1, kFirstCalls);
  if (ticket.step >= calm_from_ && !variables.empty()) warn(variables);
  return doubts;
}

void Disparities::warn(const std::vector<const Variable*>& variables) {
  if (++lasting_comparisons_ != kComparisonsToWarn + kFirstCalls * kernels_.size()) return;
  fmt::print(stderr,
             "bellows: warning: another process has set {}, which kernels here may read, so every "
             "kernel call is checked, at many times its cost: {}, or if no result "
             "depends on it, give `--unchecked {}`\n",
             list_of(variables),
             variables[0]->is_stripped ? "do not strip the program" : "set it in main()",
             kUncheckedStatics);
}

void Disparities::after_decision() {
  if (const auto trips = breakpoints_.events(); trips_at_decision_.exchange(trips) == trips) return;
  const std::lock_guard lock(mutex_);
  breakpoints_.forget_own_trips();
}

}  // namespace bellows::node
