#include "protocol/work/save/copy_errand.hpp"

#include <utility>

#include "protocol/work/save/shelving.hpp"

namespace bellows::protocol {

Errand errand_for_copy(const Context& context, Tasks& tasks, Cut cut, TileId tile,
                       const store::Copy& earlier, std::function<void(Result<store::Copy>)> hold) {
  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_step(cut.step);
  errand.pull.set_cut(cut.id);
  for (const auto& field : earlier.fields) errand.pull.add_have(field.version + 1);
  errand.prepare = [](wire::Pull& /*pull*/) {};
  errand.deliver = [&tasks, shelf = context.config().shelf, tile, earlier, hold = std::move(hold)](
                       Cargo cargo, auto done) {
    auto work = [tile, earlier, cargo = std::move(cargo), shelf] {
      return shelve(tile, cargo, earlier, *shelf);
    };
    tasks.run(Pool::kCopy, "shelve", tile, std::move(work), [done, hold](auto copy) {
      done();
      hold(std::move(copy));
    });
  };
  return errand;
}

std::map<TileId, std::vector<NodeId>> holders_in(const wire::Restore& restore) {
  std::map<TileId, std::vector<NodeId>> holders;
  for (const auto& holder : restore.holders()) {
    for (const TileId tile : holder.tiles()) holders[tile].push_back(holder.node());
  }
  for (auto& [tile, nodes] : holders)
    std::ranges::rotate(nodes, nodes.begin() + tile % std::ssize(nodes));
  return holders;
}

}  // namespace bellows::protocol
