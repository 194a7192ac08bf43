#pragma once

#include <array>

namespace bellows::node {

/// Libraries read these as they are loaded. Set to 1, they keep every sum to one thread, so that it
/// does not depend on a node's cores.
inline constexpr std::array kTeamSizeVariables{"OMP_THREAD_LIMIT", "OMP_NUM_THREADS",
                                               "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS",
                                               "BLIS_NUM_THREADS"};

}  // namespace bellows::node
