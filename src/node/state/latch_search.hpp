#pragma once

#include <vector>

#include "node/state/reference.hpp"

namespace bellows::node {

/// A flag that a decision sets, and then all else that it sets only because the flag was not set.
using Latch = std::vector<WordChange>;

/// Gives those of the decision on `input` that are whole: a process that is given one beforehand
/// ends up just as one that is not. So any process may be given it. That does not hold for the flag
/// of a table on the heap, or of an open file. `earlier` is what decisions before it have changed.
///
/// See journal/values-set-once.md.
std::vector<Latch> find_latches(const Reference& reference, const std::vector<WordChange>& earlier,
                                const Bytes& input);

/// Whether a kernel's call sets `flag`, and leaves just the same if it is given that beforehand.
bool is_bare_flag(const Reference& reference, const Reference::Question& question,
                  const Bytes& input, const WordChange& flag);

}  // namespace bellows::node
