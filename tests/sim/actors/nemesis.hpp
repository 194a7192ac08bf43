#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "sim/actors/phases.hpp"
#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// How often each kind of fault met each phase.
using Coverage = std::array<std::array<std::uint64_t, kPhaseNames.size()>, kFaultNames.size()>;

/// Lies in wait for a phase or a report, and strikes a node with a chosen role in it.
class Nemesis : public Watcher {
 public:
  explicit Nemesis(Cluster& cluster);

  /// The time after which no fault is in effect, once the scenario's busy time is over.
  Seconds quiet_from() const { return quiet_from_; }
  const Coverage& coverage() const { return coverage_; }

  void on_message(const wire::Message& sent) override;
  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_event(const wire::Event& readable) override;
  void on_exit(const Process& process, const protocol::Outcome& outcome) override;

 private:
  enum class Role : std::uint8_t {
    kAnyone,
    kCoordinator,
    kOwner,
    kFutureOwner,
    kKeeper,  ///< Of a leaver's tiles, or the last victim's.
    kLeaver,
    kNewcomer,
  };
  struct Ambush {
    FaultKind kind = FaultKind::kCrash;
    Role role = Role::kAnyone;
    std::optional<Phase> phase;
    std::string event;  ///< To strike the moment that this is reported, in place of a phase.
  };

  void lie_in_wait();
  Ambush draw_ambush();
  void watch_phase();
  void spring(Seconds delay);
  void strike(const Ambush& ambush);
  bool has_role(const Process& process, Role role) const;

  Cluster& cluster_;
  Phases phases_;
  std::vector<FaultKind> kinds_;
  int faults_left_ = 0;
  bool has_sickened_ = false;
  Seconds mean_gap_ = 0;
  std::optional<Ambush> ambush_;
  std::uint64_t ambushes_ = 0;
  NodeId last_victim_ = 0;
  Seconds quiet_from_ = 0;
  Coverage coverage_{};
};

}  // namespace bellows::sim
