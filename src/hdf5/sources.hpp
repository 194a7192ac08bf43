#pragma once

#include <functional>

#include "hdf5/handle.hpp"

namespace bellows::hdf5 {

/// Visits the dataset, or if it is virtual, those that store its cells.
void for_each_store(hid_t dataset, const std::function<void(hid_t)>& visit, int depth = 0);

}  // namespace bellows::hdf5
