#include "net/landings.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/stream_copy.hpp"

namespace bellows::net {

Landing::Landing(std::vector<Buffer> places) : places_(places.size()) {
  for (std::size_t nth = 0; nth < places.size(); ++nth) {
    places_[nth].end = size_ += places[nth].size();
    places_[nth].buffer = std::move(places[nth]);
  }
}

void Landing::put(std::uint64_t offset, std::string_view bytes) {
  BELLOWS_CHECK(offset <= size_ && bytes.size() <= size_ - offset);
  while (!bytes.empty()) {
    Place& place = *std::ranges::upper_bound(places_, offset, {}, &Place::end);
    const std::string_view part = bytes.substr(0, place.end - offset);
    const std::size_t within = offset - (place.end - place.buffer.size());
    place.note(within, part);
    stream_copy(part, place.buffer.chars() + within);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void Landing::Place::note(std::size_t offset, std::string_view bytes) {
  const std::lock_guard lock(mutex);
  if (offset != hashed) {
    hashed = kOutOfOrder;
    return;
  }
  if (!running) running = std::make_unique<RunningHash>();
  running->add(bytes);
  hashed += bytes.size();
  if (hashed == buffer.size()) hash = std::exchange(running, nullptr)->value();
}

std::vector<std::optional<std::uint64_t>> Landing::hashes() const {
  std::vector<std::optional<std::uint64_t>> hashes(places_.size());
  for (std::size_t nth = 0; nth < places_.size(); ++nth) {
    const Place& place = places_[nth];
    const std::lock_guard lock(place.mutex);
    if (place.hashed > 0 && place.hashed == place.buffer.size()) hashes[nth] = place.hash;
  }
  return hashes;
}

void Landings::open(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) {
  auto landing = std::make_shared<Landing>(std::move(places));
  const std::lock_guard lock(mutex_);
  landings_[transfer] = {from, std::move(landing)};
}

std::shared_ptr<Landing> Landings::close(std::uint64_t transfer) {
  const std::lock_guard lock(mutex_);
  const auto closed = landings_.extract(transfer);
  return closed ? closed.mapped().second : nullptr;
}

std::shared_ptr<Landing> Landings::find(NodeId from, const wire::Chunk& chunk) const {
  const std::lock_guard lock(mutex_);
  const auto found = landings_.find(chunk.transfer());
  if (found == landings_.end()) return nullptr;
  const auto& [asked, landing] = found->second;
  const bool fits =
      chunk.offset() <= landing->size() && chunk.size() <= landing->size() - chunk.offset();
  return asked == from && fits ? landing : nullptr;
}

}  // namespace bellows::net
