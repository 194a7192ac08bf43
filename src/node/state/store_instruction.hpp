#pragma once

#include <ucontext.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "node/state/heap.hpp"

namespace bellows::node {

/// What an instruction that writes to memory would leave.
struct Store {
  Address place = 0;
  std::size_t bytes = 0;
  std::array<std::uint64_t, 2> value{};
  std::array<greg_t, NGREG> registers{};  ///< With the flags, and the next instruction's address.
};

/// Works out the instruction at which a thread has stopped, as it would write to `place`. It knows
/// those of x86-64 that locks and counters use, and gives nothing for any other. It changes
/// nothing, and a signal handler may call it.
std::optional<Store> work_out_store(const mcontext_t& thread, Address place);

}  // namespace bellows::node
