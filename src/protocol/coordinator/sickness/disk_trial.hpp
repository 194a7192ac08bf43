#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Finds out whose fault it is that a node could not read or write the shared disk, by having every
/// member try the same thing. A fault of the site may come and go, and meet only some. So a node is
/// blamed only if it fails in five rounds, or hangs in two, in all of which another succeeds.
class DiskTrial {
 public:
  enum class Finding : std::uint8_t {
    kNodeIsSick,
    kWorksNow,  ///< The accused has succeeded too.
    kFailsEverywhere,
  };
  struct Verdict {
    Finding finding = Finding::kWorksNow;
    NodeId accused = 0;
    NodeId witness = 0;    ///< One that succeeded, if any did.
    std::string evidence;  ///< For a `sick` event.
    int found_damage = 0;  ///< By so many nodes.
  };

  explicit DiskTrial(CoordinatorState& state) : state_(state) {}

  void open(wire::DiskTrial task, NodeId accused, std::string complaint);
  /// A new era closes it.
  bool is_open() const { return id_ != 0 && state_.order().trial().id() == id_; }
  /// Gives the verdict once, and that closes the trial.
  std::optional<Verdict> review();

 private:
  struct Round {
    const wire::TrialReport* accused = nullptr;
    const wire::Member* succeeded = nullptr;  ///< The fastest of the others that did.
    Seconds took = kNever;                    ///< For that one.
    Seconds slowest_call = 0;                 ///< That any of the others has seen return of late.
    Seconds since_part = kNever;              ///< Since any of them wrote the end of a part.
    int found_damage = 0;
    bool is_whole = true;
  };

  void begin_round();
  Round count() const;
  bool has_failed_alone(const Round& round) const;

  CoordinatorState& state_;
  std::uint64_t id_ = 0;
  NodeId accused_ = 0;
  std::string complaint_;
  int times_alone_ = 0;
  Seconds round_ends_ = 0;
};

}  // namespace bellows::protocol
