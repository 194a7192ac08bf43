#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {

/// Lengthens short supersteps when a resize would otherwise miss its deadline, or never end.
///
/// Seeds give way to faces. A job that steps as fast as its links allow leaves them nothing, and
/// following adds more faces with every seed. Only fewer supersteps a second make room.
class Brake {
 public:
  explicit Brake(Office& office) : office_(office) {}

  void step_ended(const wire::StepTally& tally);

  /// The least that a superstep should take for now; usually zero.
  Seconds pace() { return std::max({pace_for_deadline(), follow_pace_, relief_pace_}); }

 private:
  void relieve_links(Seconds busiest_s);
  Seconds pace_for_deadline();
  std::optional<Seconds> deadline(const wire::Resize& resize);
  void look_at(const wire::Resize& resize, std::uint64_t bytes_done, Seconds deadline);

  Office& office_;
  std::uint64_t resize_ = 0;
  std::uint64_t bytes_done_ = 0;
  double face_bytes_ = 0;  ///< Since the last look.
  Seconds looked_at_ = 0;
  Seconds pace_ = 0;
  Seconds follow_pace_ = 0;
  Seconds relief_pace_ = 0;
  std::optional<Seconds> alone_since_;
};

}  // namespace bellows::protocol
