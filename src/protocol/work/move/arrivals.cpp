#include "protocol/work/move/arrivals.hpp"

#include <utility>

#include "protocol/work/move/seed.hpp"

namespace bellows::protocol {

void Arrivals::switched_to(const wire::Layout& layout) {
  for (const auto& handed : layout.handed_over()) {
    if (owner_of(layout, handed.tile()) == context_.self()) to_pull_[handed.tile()] = handed.from();
  }
}

void Arrivals::advance() {
  std::erase_if(to_pull_, [&](const auto& entry) {
    // A tile that is still here from an earlier layout has to be let go first.
    if (replicas_.find(entry.first) != nullptr) return false;
    pull(entry.first, entry.second);
    return true;
  });
}

void Arrivals::pull(TileId tile, NodeId source) {
  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_purpose(wire::REPAIR);  // The whole job is waiting, so nothing is more urgent.
  errand.sources = {source};
  errand.prepare = [](wire::Pull&) {};
  errand.deliver = [this, tile](Cargo cargo, auto done) {
    auto work = [engine = context_.config().engine, tile, cargo = std::move(cargo)] {
      return unpack_seed(*engine, tile, cargo);
    };
    tasks_.run(Pool::kCopy, "unpack", tile, std::move(work), [this, tile, done](auto unpacked) {
      done();
      if (!unpacked.value) return context_.edit_report().set_failure(unpacked.error);
      arrived_(replicas_.add(tile, std::move(*unpacked.value)));
    });
  };
  receiver_.add(std::move(errand));
}

}  // namespace bellows::protocol
