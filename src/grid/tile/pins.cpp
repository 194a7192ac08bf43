#include "grid/tile/pins.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/lazy_blob.hpp"

namespace bellows::grid {

SharedBlob Pins::add(std::uint32_t field, const ArrayShape& shape, Buffer cells) {
  // The margins may go on being written meanwhile. They are not read.
  auto read = [shape, cells = std::move(cells), news = news_](const TakePart& take) {
    shape.read_packed(cells.data(), shape.own(), take);
    ++news->readings;
  };
  auto has_changed = [field, news = news_] { news->overwritten = field; };
  auto blob = std::make_shared<const LazyBlob>(
      shape.bytes(shape.own()), LazyBlob::Lender{std::move(read), std::move(has_changed)});
  std::erase_if(pins_, [](const Pin& pin) { return pin.blob.expired(); });
  pins_.push_back({field, blob});
  return blob;
}

bool Pins::hold_any(std::span<const std::uint32_t> fields) {
  if (pins_.empty()) return false;
  bool is_held = false;
  std::erase_if(pins_, [&](const Pin& pin) {
    if (std::ranges::find(fields, pin.field) == fields.end()) return false;
    const SharedBlob blob = pin.blob.lock();
    const bool borrows = blob && blob->is_borrowed();
    is_held |= borrows;
    return !borrows;
  });
  std::ignore = news_->readings.load();
  return is_held;
}

void Pins::copy_out(std::span<const std::uint32_t> fields) {
  for (const Pin& pin : pins_) {
    if (std::ranges::find(fields, pin.field) == fields.end()) continue;
    if (const SharedBlob blob = pin.blob.lock()) blob->detach();
  }
}

std::optional<std::uint32_t> Pins::overwritten() const {
  const std::int64_t field = news_->overwritten;
  return field < 0 ? std::nullopt : std::optional<std::uint32_t>(field);
}

}  // namespace bellows::grid
