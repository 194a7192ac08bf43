#include "node/entry.hpp"

#include <utility>

#include "node/solo.hpp"

namespace bellows::node {

int run_program(std::shared_ptr<const grid::Definition> definition) {
  return run_solo(std::move(definition));
}

}  // namespace bellows::node
