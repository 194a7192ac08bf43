#include "protocol/work/move/admission.hpp"

#include <algorithm>
#include <cmath>

#include "base/check.hpp"

namespace bellows::protocol {

void Admission::review(Seconds now, Seconds most_age_s, double seeds_per_s) {
  BELLOWS_CHECK(most_age_s >= 0 && seeds_per_s >= 0);
  while (!arrivals_.empty() && arrivals_.front() < now - most_age_s) arrivals_.pop_front();
  const auto by_the_link = static_cast<std::size_t>(std::ceil(most_age_s * seeds_per_s));
  window_ = std::max({std::size_t{1}, by_the_link, arrivals_.size()});
}

void Admission::arrived(Seconds now) {
  BELLOWS_CHECK(arrivals_.empty() || arrivals_.back() <= now);
  arrivals_.push_back(now);
}

}  // namespace bellows::protocol
