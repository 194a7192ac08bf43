#include "sim/checks/baseline.hpp"

#include <algorithm>

#include "protocol/core/context.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::sim {

void Baseline::on_record(const wire::Record& written) {
  Holdings holdings = holdings_of(written.layout());
  layouts_.insert_or_assign(written.layout().number(), std::move(holdings));
  for (const wire::Resize& resize : written.resizes()) {
    if (resize.wave()) continue;
    layouts_.insert_or_assign(resize.target().number(), holdings_of(resize.target()));
  }
}

void Baseline::forget_layouts_before(std::uint64_t number) {
  layouts_.erase(layouts_.begin(), layouts_.lower_bound(number));
}

Seconds Baseline::nominal() const {
  Seconds slowest = 0;
  for (const auto& [number, holdings] : layouts_) {
    slowest = std::max(slowest, step_time(cluster_, holdings));
  }
  return slowest;
}

}  // namespace bellows::sim
