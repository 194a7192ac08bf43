#include "protocol/work/save/restore.hpp"

#include <utility>

#include "base/check.hpp"
#include "protocol/work/save/shelving.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {
namespace {

using Make = std::function<std::unique_ptr<grid::Tile>()>;

Make from_memory(const Context& context, const Copies& copies, TileId tile) {
  const Step step = context.record().restore().cursor().step();
  const auto* held = copies.find(step, tile);
  return [engine = context.config().engine, tile, step, copy = held ? *held : store::Copy{}] {
    if (copy.fields.empty()) throw Damage("the saved copy of tile {} is gone", tile);
    // The tile gets memory of its own, so that the save stays good whatever befalls that.
    std::vector<grid::FieldBuffer> fields;
    for (const auto& [version, blob] : copy.fields) {
      fields.push_back({version, Buffer::copy_of(fetch_checked(tile, *blob).text())});
    }
    return engine->adopt(tile, step, fields, {});
  };
}

template <class T>
void report_failure(Context& context, const Result<T>& result, std::optional<TileId> tile = {}) {
  if (context.report().found_damage()) return;
  context.edit_report().clear_read_hangs();
  tile ? context.edit_report().set_unread_tile(*tile) : context.edit_report().clear_unread_tile();
  context.edit_report().set_cannot_restore(result.error);
  context.edit_report().set_found_damage(result.is_damage);
}

void run(Context& context, Tasks& tasks, Copies& copies, TileId tile, Make make,
         const std::function<void(Restored)>& each) {
  const auto work = [tile, make = std::move(make)] {
    const std::shared_ptr<grid::Tile> made = make();
    return Restored{tile, made, made->faces()};
  };
  const auto done = [&context, &copies, tile, each,
                     restore = context.record().restore()](Result<Restored> result) {
    if (result.value) return each(std::move(*result.value));
    if (restore.source() == wire::Restore::START) {
      return context.report_fault(result.error, 0);
    }
    if (restore.source() == wire::Restore::MEMORY) {
      // A failed allocation, say, is this node's fault and not the copy's.
      if (!result.is_damage) return context.report_fault(result.error, restore.cursor().step());
      copies.remove(restore.cursor().step(), tile);
    }
    report_failure(context, result, tile);
  };
  tasks.run(Pool::kCompute, "restore", tile, work, done);
}

void from_checkpoint(Context& context, Tasks& tasks, Copies& copies,
                     const std::vector<TileId>& tiles, const std::function<void(Restored)>& each) {
  using Reader = std::shared_ptr<store::CheckpointReader>;
  const auto open = [disk = context.config().job_disk,
                     name = context.record().restore().checkpoint()]() -> Reader {
    return store::Checkpoints(disk).open(name);
  };
  const auto opened = [&context, &tasks, &copies, tiles, each](Result<Reader> reader) {
    if (!reader.value) return report_failure(context, reader);
    for (const TileId tile : tiles) {
      const auto make = [engine = context.config().engine, reader = *reader.value, tile] {
        return engine->unpack(tile, reader->manifest().cursor().step(), reader->read(tile), {});
      };
      run(context, tasks, copies, tile, make, each);
    }
  };
  tasks.run(Pool::kCheckpoint, "open checkpoint", {}, open, opened);
}

}  // namespace

void restore_tiles(Context& context, Tasks& tasks, Copies& copies, const std::vector<TileId>& tiles,
                   const std::function<void(Restored)>& each) {
  if (tiles.empty()) return;
  const auto source = context.record().restore().source();
  if (source == wire::Restore::CHECKPOINT) {
    return from_checkpoint(context, tasks, copies, tiles, each);
  }
  for (const TileId tile : tiles) {
    const Make start = [engine = context.config().engine, tile] { return engine->start(tile); };
    run(context, tasks, copies, tile,
        source == wire::Restore::MEMORY ? from_memory(context, copies, tile) : start, each);
  }
}

}  // namespace bellows::protocol
