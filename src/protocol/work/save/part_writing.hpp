#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/bulk/piece_size.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "store/part.hpp"

namespace bellows::protocol {

/// What else this node's link has to do.
struct LinkUse {
  bool is_sending_tiles = false;
  double bytes_per_s = 0;  ///< Zero if it has not been measured.
};

/// This node's part of one checkpoint, on its way to the shared disk. If that is across the network
/// it goes in small pieces, after all else that the node has to send. Dropping this stops it, and
/// leaves the rest to whoever abandons the checkpoint.
class PartWriting {
 public:
  PartWriting(Context& context, const std::string& name, const std::vector<store::Copy>& tiles);

  void advance(const LinkUse& link);

  /// Once it is over: why it failed, or an empty string.
  const std::optional<std::string>& outcome() const { return outcome_; }

 private:
  Context& context_;
  Tasks tasks_;
  std::shared_ptr<store::PartWriter> writer_;
  PieceSize piece_size_;
  bool busy_ = false;
  Seconds yields_until_ = 0;
  std::optional<std::string> outcome_;
};

}  // namespace bellows::protocol
