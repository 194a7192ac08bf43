#pragma once

#include <cstdint>

#include "base/types.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

/// How much of a checkpoint may be on its way to a file server. One piece is written at a time, and
/// its delay beyond the least ever seen is the queue that a halo would meet on the same path.
class PieceSize {
 public:
  /// A busy file server looks like a queue, and saves may never pause. The part must still be done
  /// `within` this time.
  PieceSize(std::uint64_t part_bytes, Seconds within);

  /// `link_bytes_per_s` is zero if it is not known.
  std::uint64_t next(double link_bytes_per_s) const;
  void arrived(std::uint64_t bytes, Seconds took, bool is_resizing);
  /// The last piece had to wait so long for its turn, behind snapshots say. The next makes up for
  /// it.
  void waited(Seconds wait, Seconds took);

  /// However much else there is to send, the next piece follows one of this size within this time.
  Seconds longest_gap(std::uint64_t bytes) const {
    return static_cast<double>(bytes) / least_rate_;
  }

 private:
  double least_rate_;
  double bytes_ = tuning::kLeastPieceBytes;
  double owed_bytes_ = 0;
  Seconds base_ = kNever;
  Seconds least_of_round_ = kNever;
  int pieces_ = 0;
};

}  // namespace bellows::protocol
