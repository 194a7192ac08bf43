#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/piece_size.hpp"
#include "store/checkpoint/part.hpp"

namespace bellows::protocol {

/// What else this node's link has to do.
struct LinkUse {
  bool is_sending_tiles = false;
  double bytes_per_s = 0;  ///< Zero if it has not been measured.
};

/// This node's part of the latest checkpoint, on its way to the shared disk. If that is across the
/// network it goes in small pieces, after all else that the node has to send.
class PartWriting {
 public:
  PartWriting(Context& context, Copies& copies) : context_(context), copies_(copies) {}

  /// The tiles must be held as of that step.
  void begin(const std::string& name, Step step, const std::vector<TileId>& tiles);
  bool has_begun(const std::string& name) const { return name == name_; }

  /// Stops if the checkpoint is no longer wanted, and leaves the rest to whoever abandons it.
  void order_changed();
  void advance(const LinkUse& link);

  /// Of the last part that was written, or that failed.
  const wire::CheckpointTally& outcome() const { return outcome_; }

 private:
  struct Part {
    Part(World& world, store::PartWriter begun);

    Tasks tasks;
    std::shared_ptr<store::PartWriter> writer;
    PieceSize piece_size;
    bool is_busy = false;
    Seconds yields_until = 0;
    std::optional<std::string> error;  ///< Once it is over. Empty if all went well.
  };

  void write_piece(Part& part, const LinkUse& link);

  Context& context_;
  Copies& copies_;
  std::string name_;
  std::optional<Part> part_;
  wire::CheckpointTally outcome_;
};

}  // namespace bellows::protocol
