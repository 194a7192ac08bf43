#include "protocol/coordinator/sickness/disk_trial.hpp"

#include <fmt/core.h>

#include <utility>

namespace bellows::protocol {

void DiskTrial::open(wire::DiskTrial task, NodeId accused, std::string complaint) {
  BELLOWS_CHECK(!office_.order().has_trial());
  *office_.edit_order().mutable_trial() = std::move(task);
  accused_ = accused;
  complaint_ = std::move(complaint);
  times_alone_ = 0;
  begin_round();
}

void DiskTrial::begin_round() {
  id_ = office_.next_id();
  office_.edit_order().mutable_trial()->set_id(id_);
  // A node whose disk hangs says so in good time. One that says nothing is the detector's business.
  round_ends_ = office_.context.after(1.5 * office_.context.shared_disk().hang_time());
}

DiskTrial::Round DiskTrial::count() const {
  Round round;
  for (const auto& member : office_.draft().members()) {
    const auto& answer = office_.report_of(member.info().id()).trial();
    if (answer.id() != id_) {
      round.is_whole = false;
      continue;
    }
    if (answer.found_damage()) ++round.found_damage;
    if (member.info().id() == accused_) {
      round.accused = &answer;
    } else if (answer.error().empty() && answer.took_s() < round.took) {
      round.succeeded = &member;
      round.took = answer.took_s();
    }
  }
  return round;
}

std::optional<DiskTrial::Verdict> DiskTrial::review() {
  if (!is_open()) return std::nullopt;
  const Round round = count();
  const bool has_failed = round.accused != nullptr && !round.accused->error().empty();
  const bool is_clear = round.accused != nullptr && (!has_failed || round.succeeded != nullptr);
  if (!is_clear && !round.is_whole && !office_.context.due(round_ends_)) return std::nullopt;

  Verdict verdict{.accused = accused_, .found_damage = round.found_damage};
  // On a disk that is slow for all, some are just in time and some just too late.
  const bool is_alone =
      has_failed && round.succeeded != nullptr &&
      (!round.accused->hangs() || round.took < office_.context.shared_disk().hang_time() / 4);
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
  office_.edit_order().clear_trial();
  return verdict;
}

}  // namespace bellows::protocol
