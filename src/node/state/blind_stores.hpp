#pragma once

#include <functional>
#include <vector>

#include "node/state/byte_trace.hpp"

namespace bellows::node {

/// Of the bytes that `call` has set, gives some that it stores again when it is made again, with no
/// look at them before or after. Such a store can only be meant for another call. A table is not
/// stored again, its flag is looked at first, and scratch is read back.
///
/// It follows `call` several times over with those bytes' pages protected. So it is only for a copy
/// of the process, which ends if the call crashes.
std::vector<SetByte> find_blind_stores(const std::vector<SetByte>& bytes,
                                       const std::function<void()>& call);

}  // namespace bellows::node
