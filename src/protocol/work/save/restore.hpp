#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/core/context.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// Brings this node's tiles to life at the start of an era, from where the record says. What goes
/// wrong goes into the node's report.
class Restore {
 public:
  struct Restored {
    TileId id = 0;
    std::shared_ptr<grid::Tile> tile;
    std::vector<grid::Face> faces;
  };

  Restore(Context& context, Copies& copies, Receiver& receiver)
      : context_(context), copies_(copies), receiver_(receiver) {}

  void begin(const std::vector<TileId>& tiles, std::function<void(Restored)> each);
  /// Tries again what is worth it, and says so if no tile has come from a checkpoint for long.
  void advance();
  /// The job runs, so the repair fetches what is left of the second copies.
  void end();

 private:
  using Make = std::function<std::unique_ptr<grid::Tile>()>;

  Make from_memory(TileId tile) const;
  void from_holders(TileId tile, std::vector<NodeId> holders);
  void fetch_second_copies();
  void from_checkpoint();
  void run(TileId tile, Make make);
  void not_made(TileId tile, const Result<Restored>& result);
  void fail(const std::string& error, bool is_damage, std::optional<TileId> tile);

  Context& context_;
  Copies& copies_;
  Receiver& receiver_;
  Tasks tasks_{context_.world()};
  std::function<void(Restored)> each_;
  std::set<TileId> awaited_;
  std::set<TileId> to_retry_;
  std::set<TileId> second_copies_;  ///< Those that are being fetched.
  Seconds retry_at_ = 0;
  Seconds gives_up_at_ = kNever;
  Seconds hangs_at_ = kNever;
  bool has_found_damage_ = false;
};

}  // namespace bellows::protocol
