#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/writings.hpp"
#include "protocol/work/save/copies.hpp"
#include "store/checkpoint/part.hpp"

namespace bellows::protocol {

/// A part of a checkpoint that no order follows. Its writer leaves an answer in the job's folder.
struct LoosePart {
  /// Null if this node lacks one of the tiles, or the cursor that goes with the first.
  static std::shared_ptr<LoosePart> of(const Context& context, const Copies& copies,
                                       const wire::Writing& request, PartId id,
                                       const std::vector<TileId>& tiles);

  /// Writes some more, and with the last piece the answer. Returns whether it is done. Blocks.
  bool write(store::Disk& job);

  std::string checkpoint;
  PartId id;
  store::PartWriter writer;
  wire::Holding answer;
};

}  // namespace bellows::protocol
