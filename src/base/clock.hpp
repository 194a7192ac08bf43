#pragma once

#include "base/types.hpp"

// The real clocks. The protocol asks its World instead.

namespace bellows {

Seconds steady_seconds();
Seconds unix_seconds();
Seconds processor_time_of_this_thread();
Seconds processor_time_of_this_process();

void sleep_for(Seconds duration);

}  // namespace bellows
