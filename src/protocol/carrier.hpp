#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "base/types.hpp"
#include "wire/message.pb.h"
#include "wire/peer.hpp"

namespace bellows::protocol {

/// Carries the bytes of tiles from one node's memory into another's, so that the protocol decides
/// what goes and when, and never touches a byte. This is all that a fabric with remote memory
/// access would have to provide. Called on the protocol's thread, and never blocks.
class Carrier {
 public:
  virtual ~Carrier() = default;

  /// Opens these buffers, taken as lying end to end, to the chunks of a transfer from that node.
  virtual void expect(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) = 0;
  /// Later chunks of the transfer are thrown away. One that is arriving may still be written.
  virtual void forget(std::uint64_t transfer) = 0;
  /// The same, for one whose chunks have all come. Gives hash_bytes() of any of its buffers that
  /// the carrier hashed as they were written, which then need not be read again.
  virtual std::vector<std::optional<std::uint64_t>> finish(std::uint64_t transfer) {
    forget(transfer);
    return {};
  }

  /// `header` holds a Chunk. Once `bytes` are in their place, the receiver's Node is given the
  /// header as any other message, with `began_at` set. Chunks may overtake each other. If some
  /// may have been lost, this node is told by Node::chunks_lost().
  virtual void send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) = 0;

  /// How many transfers it can take in side by side, if each takes a processor's time.
  virtual std::size_t lanes() const { return 1; }

  /// Those whose bytes are coming in, for a chunk that is not whole yet. A carrier whose chunks
  /// take no more than moments need not say.
  virtual std::vector<NodeId> senders_in_mid_chunk() const { return {}; }
};

}  // namespace bellows::protocol
