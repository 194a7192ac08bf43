#pragma once

#include <cstdint>
#include <vector>

#include "node/state/memory_watch.hpp"

namespace bellows::node {

/// An instruction that names a static variable.
struct Mention {
  std::uintptr_t instruction = 0;
  Piece reach;  ///< The whole variable, if it takes the address.
};

/// Gives instructions of which a call must run one before it can read `variable`, which is one of
/// `all`. Gives none if there may be another way: see Variable::is_pointed_at.
std::vector<Mention> find_mentions(const Variable& variable, const std::vector<Variable>& all);

}  // namespace bellows::node
