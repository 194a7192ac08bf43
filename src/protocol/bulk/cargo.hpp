#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// One tile on its way over the bulk lane.
struct Cargo {
  struct Piece {
    Step version = 0;
    std::uint64_t hash = 0;
    Buffer bytes;  ///< Null if the receiver has this version already, or it is blank.
    std::uint64_t blank_bytes = 0;  ///< So many zeros, which are not sent.
    /// Of its bytes as they came. If that is right, they are not read again.
    std::optional<std::uint64_t> landed_hash{};
  };
  Step step = 0;
  std::vector<Piece> pieces;
  Bytes audit_sample;  ///< For an audit: a wire::AuditSample, which says what the pieces are.

  std::vector<Buffer> buffers() const;
  std::uint64_t size() const;
};

inline bool is_for_seed(const wire::Pull& pull) {
  return !pull.has_step() && pull.audit() == 0 && !pull.is_sample();
}

/// Tells a receiver what is to come.
wire::Offer offer_of(std::uint64_t transfer, const Cargo& cargo);

/// Memory for what is to come, as yet untouched. Throws std::bad_alloc.
Cargo room_for(const wire::Offer& offer);

/// Throws Damage unless each piece has its checksum. Not for the protocol's thread.
void check(const Cargo& cargo);

}  // namespace bellows::protocol
