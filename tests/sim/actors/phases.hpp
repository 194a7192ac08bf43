#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <tuple>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// Several can hold at once. Steady means that no other does.
enum class Phase : std::uint8_t {
  kSteady,
  kStarting,
  kSeeding,
  kFollowing,
  kCommitted,  ///< And not yet switched.
  kReleasing,
  kSaving,
  kCheckpointing,
  kRecovering,
};
inline constexpr std::array kPhaseNames{"steady",    "starting",      "seeding",
                                        "following", "committed",     "releasing",
                                        "saving",    "checkpointing", "recovering"};
using PhaseSet = std::bitset<kPhaseNames.size()>;

/// Works out from the ledger and the wire what the job is in the middle of.
class Phases : public Watcher {
 public:
  explicit Phases(Cluster& cluster) : cluster_(cluster) { cluster.add(*this); }

  PhaseSet now() const;

  void on_message(const wire::Message& sent) override;
  void on_record(const wire::Record& before, const wire::Record& written) override;

 private:
  Cluster& cluster_;
  wire::Order order_;     ///< The newest.
  bool hashing_ = false;  ///< A shadow has been checked since the last seed was offered.
  bool leavers_ = false;
};

}  // namespace bellows::sim
