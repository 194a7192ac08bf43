#include "protocol/coordinator/sickness/disk_trial.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace bellows::protocol {

void DiskTrial::open(wire::DiskTrial task, NodeId accused, std::string complaint) {
  BELLOWS_CHECK(!state_.order().has_trial());
  *state_.edit_order().mutable_trial() = std::move(task);
  accused_ = accused;
  complaint_ = std::move(complaint);
  times_alone_ = 0;
  begin_round();
}

void DiskTrial::begin_round() {
  id_ = state_.next_id();
  state_.edit_order().mutable_trial()->set_id(id_);
  // A node whose disk hangs says so in good time. One that says nothing is the detector's business.
  round_ends_ = state_.context.after(1.5 * state_.context.shared_disk().hang_time());
}

DiskTrial::Round DiskTrial::count() const {
  Round round;
  for (const auto& member : state_.draft().members()) {
    const auto& answer = state_.report_of(member.info().id()).trial();
    if (answer.id() != id_) {
      round.is_whole = false;
      continue;
    }
    if (answer.found_damage()) ++round.found_damage;
    if (member.info().id() == accused_) {
      round.accused = &answer;
      continue;
    }
    round.slowest_call = std::max(round.slowest_call, answer.slowest_call_s());
    if (answer.has_since_part_s())
      round.since_part = std::min(round.since_part, answer.since_part_s());
    if (answer.error().empty() && answer.took_s() < round.took) {
      round.succeeded = &member;
      round.took = answer.took_s();
    }
  }
  return round;
}

bool DiskTrial::has_failed_alone(const Round& round) const {
  // On a disk that is all but full, one file fits and the others do not.
  if (round.succeeded == nullptr || round.accused->is_out_of_room()) return false;
  if (!round.accused->hangs()) return true;
  const Seconds hang_time = state_.context.shared_disk().hang_time();
  const Seconds silent = round.accused->took_s();
  // On a disk that is slow for all, some are just in time and some just too late.
  if (round.took >= hang_time / 4 || silent <= 2 * round.slowest_call) return false;
  if (silent > tuning::kLongestWriting) return true;
  // And one that has no part to write finds it quick. That is no evidence against several who have.
  const auto hangs_too = [&](const wire::Member& member) {
    return member.info().id() != accused_ &&
           !state_.report_of(member.info().id()).disk_trouble().empty();
  };
  return state_.order().trial().task() != wire::DiskTrial::WRITE || round.since_part < silent ||
         std::ranges::none_of(state_.draft().members(), hangs_too);
}

std::optional<DiskTrial::Verdict> DiskTrial::review() {
  if (!is_open()) return std::nullopt;
  const Round round = count();
  const bool has_failed = round.accused != nullptr && !round.accused->error().empty();
  const bool is_clear = round.accused != nullptr && (!has_failed || round.succeeded != nullptr);
  if (!is_clear && !round.is_whole && !state_.context.due(round_ends_)) return std::nullopt;

  Verdict verdict{.accused = accused_, .found_damage = round.found_damage};
  if (round.succeeded != nullptr) verdict.witness = round.succeeded->info().id();
  const bool is_alone = has_failed && has_failed_alone(round);
  // A disk that fills, or gets room, in the middle of a round can make anyone seem alone.
  if (is_alone && ++times_alone_ < (round.accused->hangs() ? 2 : 5)) {
    begin_round();
    return std::nullopt;
  }
  if (is_alone) {
    verdict.finding = Finding::kNodeIsSick;
    verdict.evidence = fmt::format("{}; the shared disk works from node {}", complaint_,
                                   round.succeeded->info().name());
  } else if (has_failed) {
    verdict.finding = Finding::kFailsEverywhere;
  }
  state_.edit_order().clear_trial();
  return verdict;
}

}  // namespace bellows::protocol
