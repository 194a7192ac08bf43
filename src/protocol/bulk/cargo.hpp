#pragma once

#include <cstdint>
#include <vector>

#include "base/types.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// One tile on its way over the bulk lane.
struct Cargo {
  struct Piece {
    Step version = 0;
    std::uint64_t hash = 0;
    SharedBytes bytes;  ///< Null if the receiver has this version already.
  };
  Step step = 0;
  std::vector<Piece> pieces;
};

/// Tells a receiver what is to come.
wire::Offer offer_of(std::uint64_t transfer, const Cargo& cargo);

/// The chunks must add up to what was offered. Throws Error if they do not match its checksums. Not
/// for the protocol's thread, as the memory may have to be faulted in.
Cargo assemble(const wire::Offer& offer, const std::vector<Bytes>& chunks, store::Shelf& shelf);

}  // namespace bellows::protocol
