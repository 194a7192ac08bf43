#include "protocol/work/allowance.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/tuning.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {
namespace {

std::uint64_t bytes_in(const wire::Traffic& sent) {
  return sent.halo_bytes() + sent.follow_bytes() + sent.seed_bytes() + sent.save_bytes();
}

}  // namespace

/// Seeds share the link with faces, so they can delay those by no more than those take themselves.
bool is_link_spent(const LinkTimes& link, Seconds busy_s, Seconds stall_budget_s) {
  const Seconds faces_s = link.halos_s + link.forwarded_s;
  const Seconds stall_s =
      faces_s + std::min(link.seeds_s, faces_s) - std::max(link.halos_s, busy_s);
  return stall_s > tuning::kFromHalos * stall_budget_s &&
         link.seeds_s > tuning::kLeastForSeeds * stall_budget_s;
}

void Allowance::start_step(Seconds busy_s) {
  const auto& sent = context_.sent();
  sent_in_last_.set_halo_bytes(sent.halo_bytes() - sent_before_.halo_bytes());
  sent_in_last_.set_follow_bytes(sent.follow_bytes() - sent_before_.follow_bytes());
  if (const Seconds took = context_.now() - std::exchange(began_at_, context_.now()); took > 0) {
    const auto bytes = static_cast<double>(bytes_in(sent) - bytes_in(sent_before_));
    best_step_bytes_per_s_ =
        std::max(tuning::kPeakForgetting * best_step_bytes_per_s_, bytes / took);
  }
  sent_before_ = sent;
  busy_s_ = busy_s;
  mark_.reset();
  are_kernels_short_ = false;
}

void Allowance::advance(const Doing& doing) {
  held_back_.reset();
  chunks_.note(context_.sent().seed_bytes() + context_.sent().save_bytes(), context_.now());
  if (!is_moving()) {
    mark_.reset();
    return report("");
  }
  if (!mark_) mark_ = {context_.now(), taken_s(), doing.spilling_s};
  if (context_.now() >= next_review_) {
    next_review_ = context_.now() + tuning::kAllowanceReview;
    are_kernels_short_ = are_kernels_short(doing.pins);
  }
  const bool holds_up_kernels = doing.computes && are_kernels_short_;
  const auto& order = context_.order();
  if (order.release_by() == 0) {
    report("");
    if (holds_up_kernels || are_halos_short()) held_back_ = wire::GROW;
    return;
  }
  const Seconds allowed_s = tuning::kFromKernels * stall_budget(context_.settings());
  if (doing.spilling_s - mark_->spilling_s > allowed_s)
    report("has no memory for a save, and waits for its scratch disk");
  if (!holds_up_kernels) return;
  if (!context_.due(context_.now() + order.gentle_until() - context_.job_time())) {
    held_back_ = wire::RECLAIM;
  } else if (are_kernels_short(false)) {
    report("moves tiles with time that its kernels need");
  }
}

/// A drain lasts until its leavers have gone, since its save is part of it.
bool Allowance::is_moving() const {
  return context_.is_stepping() &&
         (context_.order().release_by() > 0 || !context_.record().resizes().empty());
}

Seconds Allowance::taken_s() const {
  return context_.world().time_taken_from_kernels() + replicas_.overhead_s();
}

/// A node whose tiles take less than a superstep will after a drain can lose the difference.
Seconds Allowance::slack_s() const {
  if (!has_target(context_.record())) return 0;
  Load load(context_.threads());
  replicas_.for_each([&](const Replica& replica) { load.add(replica.cost); });
  const Seconds planned_s = (1 - 2 * tuning::kNoise) * context_.record().resizes(0).step_s();
  return std::max(0.0, planned_s - load.seconds());
}

bool Allowance::are_kernels_short(bool pins) const {
  const double share = pins ? tuning::kFromKernelsWhilePinning : tuning::kFromKernels;
  const Seconds beyond_s =
      taken_s() - mark_.value().taken_s - share * stall_budget(context_.settings());
  return beyond_s > 0 && beyond_s > slack_s();
}

/// The most that the link is known to have carried. Faces are handed to it in bursts, so they tell
/// that only over a whole superstep, whereas chunks go no faster than they are granted.
double Allowance::link_bytes_per_s() const {
  const auto seeds = static_cast<double>(context_.sent().seed_bytes() - sent_before_.seed_bytes());
  const Seconds so_far = std::max(tuning::kMoment, context_.now() - mark_.value().at);
  return std::max({best_step_bytes_per_s_, chunks_.capacity_bytes_per_s(), seeds / so_far});
}

/// Faces that are still to be sent are taken to be as many as in the last superstep.
bool Allowance::are_halos_short() const {
  const double rate = link_bytes_per_s();
  if (rate == 0) return false;
  const auto time_for = [&](std::uint64_t bytes, std::uint64_t at_least = 0) {
    return static_cast<double>(std::max(bytes, at_least)) / rate;
  };
  const auto& sent = context_.sent();
  const LinkTimes link{
      time_for(sent.halo_bytes() - sent_before_.halo_bytes(), sent_in_last_.halo_bytes()),
      time_for(sent.follow_bytes() - sent_before_.follow_bytes(), sent_in_last_.follow_bytes()),
      time_for(sent.seed_bytes() - sent_before_.seed_bytes())};
  return is_link_spent(link, busy_s_, stall_budget(context_.settings()));
}

/// The first reason stands until the drain is over.
void Allowance::report(const std::string& stall) {
  if (stall.empty() != context_.report().stall().empty()) context_.edit_report().set_stall(stall);
}

}  // namespace bellows::protocol
