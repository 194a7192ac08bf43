#include "protocol/work/tiles/load.hpp"

#include <algorithm>
#include <functional>

#include "base/check.hpp"

namespace bellows::protocol {

Load::Load(std::uint32_t threads) : threads_(threads) {
  BELLOWS_CHECK(threads > 0);
}

Seconds Load::in_order() const {
  return finish(waiting_);
}

Seconds Load::costliest_first() const {
  auto kernels = waiting_;
  std::ranges::sort(kernels, std::greater{});
  return finish(kernels);
}

Seconds Load::seconds() const {
  return threads_ == 1 ? in_order() : std::min(in_order(), costliest_first());
}

Seconds Load::finish(const std::vector<Seconds>& kernels) const {
  std::vector<Seconds> free_at(threads_);
  for (const auto* list : {&running_, &kernels}) {
    for (const Seconds kernel : *list) {
      std::ranges::pop_heap(free_at, std::greater{});
      free_at.back() += kernel;
      std::ranges::push_heap(free_at, std::greater{});
    }
  }
  return std::ranges::max(free_at);
}

}  // namespace bellows::protocol
