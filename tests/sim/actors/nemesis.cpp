#include "sim/actors/nemesis.hpp"

#include <algorithm>

#include "sim/actors/faults.hpp"

namespace bellows::sim {
namespace {

using enum FaultKind;

/// No events of the history's, but awaited like those.
constexpr const char* kEarlyCut = "an early cut";
constexpr const char* kOpenOrder = "an open order";

/// Each run has only some kinds of fault, so that rare ones meet each other and themselves.
std::vector<FaultKind> draw_kinds(Random& random, Weather weather) {
  if (weather == Weather::kNewcomers) return {kCrash, kPowerCut, kPause, kCrawl};
  std::vector<FaultKind> kinds{random.one_of({kCrash, kCrash, kPowerCut})};
  for (int count = random.between(1, 5); count > 0; --count) {
    kinds.push_back(static_cast<FaultKind>(random.below(kFirstSickness)));
  }
  return kinds;
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster) : cluster_(cluster), phases_(cluster) {
  const Scenario& scenario = cluster.scenario();
  if (scenario.weather == Weather::kCalm) return;
  Random& random = cluster.random();
  kinds_ = draw_kinds(random, scenario.weather);
  if (scenario.harshness.refusals) kinds_.insert(kinds_.end(), 2, kRefusal);
  if (scenario.harshness.stuck_copies) kinds_.insert(kinds_.end(), {kHungTask, kLostChunks});
  if (scenario.harshness.lasting_full_disk && scenario.weather != Weather::kNewcomers)
    kinds_.push_back(kDiskFull);
  faults_left_ = scenario.weather == Weather::kStorm ? random.between(4, 14) : random.between(1, 4);
  mean_gap_ = scenario.busy_s / (2 * faults_left_ + 1);
  cluster.add(*this);
  cluster.timeline().after(random.uniform(0, 2 * mean_gap_), [this] { lie_in_wait(); });
}

void Nemesis::lie_in_wait() {
  if (faults_left_ == 0 || cluster_.now() > cluster_.scenario().busy_s) return;
  ambush_ = draw_ambush();
  cluster_.timeline().after(1 + 2 * mean_gap_, [this, serial = ++ambushes_] {
    if (!ambush_ || serial != ambushes_ || ambush_->event == kEarlyCut) return;
    if (cluster_.random().chance(0.5)) return spring(0);
    ambush_.reset();
    lie_in_wait();
  });
  watch_phase();
}

Nemesis::Ambush Nemesis::draw_ambush() {
  Random& random = cluster_.random();
  Ambush ambush{random.pick(kinds_), static_cast<Role>(random.between(0, 6))};
  const Scenario& scenario = cluster_.scenario();
  const bool may_sicken = has_sickened_ ? scenario.harshness.several_sick : scenario.sick_nodes;
  if (may_sicken && random.chance(has_sickened_ ? 0.4 : 0.6))
    ambush.kind = static_cast<FaultKind>(kFirstSickness + random.below(kSicknesses));
  if (scenario.weather == Weather::kNewcomers) {
    ambush.role = Role::kNewcomer;
    ambush.phase = random.one_of({Phase::kSeeding, Phase::kFollowing});
  } else if (scenario.opens_regardless && random.chance(0.6)) {
    ambush.event = kOpenOrder;
  } else if (scenario.deep_drains && random.chance(0.6)) {
    ambush.event = kEarlyCut;
  } else if (random.chance(0.3)) {
    ambush.event = random.one_of(
        {"saved", "saved", "saved", "released", "released", "checkpoint", "resize_commit"});
  } else if (last_victim_ != 0 && random.chance(0.25)) {
    ambush.phase = Phase::kRecovering;
  } else {
    ambush.phase = static_cast<Phase>(random.between(2, kPhaseNames.size() - 1));
  }
  return ambush;
}

void Nemesis::watch_phase() {
  if (!ambush_ || !ambush_->phase || !phases_.now()[static_cast<int>(*ambush_->phase)]) return;
  spring(cluster_.random().spread(1e-4, 1));
}

void Nemesis::on_message(const wire::Message& sent) {
  if (ambush_ && ambush_->event == kOpenOrder && sent.order().open_until() > 0)
    spring(cluster_.random().spread(1e-4, 0.05));
  const auto& next = sent.order().next();
  if (ambush_ && ambush_->event == kEarlyCut && next.is_early() && next.has_cursor())
    spring(cluster_.random().spread(1e-2, 1) * cluster_.scenario().slowest_step_s);
  watch_phase();
}

void Nemesis::on_record(const wire::Record& /*before*/, const wire::Record& /*written*/) {
  watch_phase();
}

void Nemesis::on_event(const wire::Event& readable) {
  if (ambush_ && ambush_->event == readable.event()) spring(0);
}

void Nemesis::on_exit(const Process& /*process*/, const protocol::Outcome& outcome) {
  if (outcome.kind != protocol::Outcome::Kind::kDone) return;
  if (ambush_ && ambush_->event == "released") spring(0);
}

void Nemesis::spring(Seconds delay) {
  cluster_.timeline().after(delay, [this, ambush = *std::exchange(ambush_, std::nullopt)] {
    if (cluster_.now() > cluster_.scenario().busy_s) return;
    strike(ambush);
    Random& random = cluster_.random();
    cluster_.timeline().after(random.chance(0.3) ? 0 : random.uniform(0, 2 * mean_gap_),
                              [this] { lie_in_wait(); });
  });
}

void Nemesis::strike(const Ambush& ambush) {
  auto targets = cluster_.alive();
  const auto miscast = [&](const Process* process) { return !has_role(*process, ambush.role); };
  const bool only_role = cluster_.scenario().weather == Weather::kNewcomers;
  if (only_role || !std::ranges::all_of(targets, miscast)) std::erase_if(targets, miscast);
  if (targets.empty()) return;
  Process& victim = *cluster_.random().pick(targets);
  const PhaseSet phases = phases_.now();
  const auto fault = inflict(cluster_, ambush.kind, victim);
  if (!fault) return;
  --faults_left_;
  has_sickened_ = has_sickened_ || is_sickness(ambush.kind);
  last_victim_ = victim.id();
  quiet_from_ = std::max(quiet_from_, cluster_.now() + fault->lasts);
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    coverage_[static_cast<int>(ambush.kind)][phase] += phases[phase] ? 1 : 0;
  }
}

bool Nemesis::has_role(const Process& process, Role role) const {
  const wire::Record& record = cluster_.record();
  const wire::Layout& layout = record.layout();
  const wire::Member* member = cluster_.member(process.id());
  const auto receives = [&](const wire::Resize& resize) {
    return std::ranges::count(resize.nodes(), process.id()) > 0;
  };
  switch (role) {
    case Role::kAnyone:
      return true;
    case Role::kCoordinator:
      return process.id() == record.coordinator();
    case Role::kOwner:
      return process.gauges().tiles > 0;
    case Role::kFutureOwner:
      return std::ranges::any_of(record.resizes(), receives);
    case Role::kLeaver:
      return member != nullptr && member->has_deadline();
    case Role::kNewcomer:
      return record.state() == wire::RUNNING && (member == nullptr || !member->working());
    case Role::kKeeper:
      for (int tile = 0; tile < layout.owners_size(); ++tile) {
        if (layout.nodes(layout.keepers(tile)) != process.id()) continue;
        const NodeId owner = layout.nodes(layout.owners(tile));
        const wire::Member* owning = cluster_.member(owner);
        if (owner == last_victim_ || (owning != nullptr && owning->has_deadline())) return true;
      }
  }
  return false;
}

}  // namespace bellows::sim
