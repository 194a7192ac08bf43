#include "grid/tile/pins.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace bellows::grid {

std::shared_ptr<const LazyBuffer> Pins::add(std::uint32_t field, const ArrayShape& shape,
                                            Buffer cells) {
  // The margins may go on being written meanwhile. They are not read.
  auto gather = [shape, source = std::move(cells), copies = copies_] {
    Buffer packed = Buffer::in_turn(shape.has_margin() ? shape.bytes(shape.own()) : source.size());
    if (shape.has_margin()) {
      shape.gather(source.data(), shape.own(), packed.chars());
    } else {
      source.text().copy(packed.chars(), packed.size());
    }
    ++*copies;
    return packed;
  };
  auto copy = std::make_shared<const LazyBuffer>(std::move(gather));
  std::erase_if(pins_, [](const Pin& pin) { return pin.copy.expired(); });
  pins_.push_back({field, copy});
  return copy;
}

bool Pins::copy_out(std::span<const std::uint32_t> fields) {
  const auto copied = std::erase_if(pins_, [&](const Pin& pin) {
    if (std::ranges::find(fields, pin.field) == fields.end()) return pin.copy.expired();
    if (const auto copy = pin.copy.lock()) copy->make();
    return true;
  });
  std::ignore = copies_->load();
  return copied > 0;
}

}  // namespace bellows::grid
