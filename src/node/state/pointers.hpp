#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace bellows::node {

/// The addresses of static variables that memory holds, each with the word that holds it.
using Pointers = std::multimap<std::uintptr_t, std::uintptr_t>;

/// Looks in the stack above `frame`, in the heap of small blocks, and in the data of the modules
/// that are loaded at `bases`, for addresses within that data.
Pointers find_pointers(const std::vector<std::uintptr_t>& bases, const void* frame);

}  // namespace bellows::node
