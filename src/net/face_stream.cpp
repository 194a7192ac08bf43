#include "net/face_stream.hpp"

#include <algorithm>
#include <type_traits>
#include <utility>

#include "base/check.hpp"
#include "base/spare_bytes.hpp"

namespace bellows::net {

static_assert(std::has_unique_object_representations_v<FaceHead>);

FaceWriter::Item FaceWriter::item_for(const CarriedFace& carried, std::uint32_t received) {
  const grid::Face& face = carried.face;
  BELLOWS_CHECK(face.cells->size() <= FaceHead::kLargestFace);
  const auto size = static_cast<std::uint32_t>(face.cells->size());
  return {{carried.era, face.step, face.tile, face.side, size, received}, face.cells};
}

void FaceWriter::peek(std::size_t most, std::vector<std::string_view>& parts) const {
  constexpr std::size_t kMostParts = 512;  // Fewer than one call of sendmsg() takes.
  parts.clear();
  std::size_t to_skip = consumed_;
  const auto add = [&](std::string_view part) {
    const std::size_t skipped = std::min(to_skip, part.size());
    to_skip -= skipped;
    part = part.substr(skipped, most);
    most -= part.size();
    if (!part.empty()) parts.push_back(part);
  };
  for (auto item = items_.begin(); item != items_.end() && most > 0 && parts.size() < kMostParts;
       ++item) {
    add({reinterpret_cast<const char*>(&item->head), sizeof(FaceHead)});
    if (item->cells) add(*item->cells);
  }
}

void FaceWriter::consume(std::size_t bytes) {
  for (consumed_ += bytes; !items_.empty(); items_.pop_front()) {
    const SharedBytes& cells = items_.front().cells;
    const std::size_t size = sizeof(FaceHead) + (cells ? cells->size() : 0);
    if (consumed_ < size) return;
    consumed_ -= size;
  }
  BELLOWS_CHECK(consumed_ == 0);
}

bool FaceReader::feed(std::string_view bytes, std::vector<CarriedFace>& faces) {
  // A head alone is given no more room than this.
  constexpr std::size_t kMostAheadBytes = 32 << 20;
  while (!bytes.empty()) {
    if (head_bytes_ < sizeof head_) {
      const std::size_t copied =
          bytes.copy(reinterpret_cast<char*>(&head_) + head_bytes_, sizeof head_ - head_bytes_);
      bytes.remove_prefix(copied);
      if ((head_bytes_ += copied) < sizeof head_) break;
      has_heard_ = true;
      acknowledged_ = head_.received;
      if (head_.size == FaceHead::kRings) word_of_rings_ = head_;
      if (head_.size >= FaceHead::kRings) {
        head_bytes_ = 0;
        continue;
      }
      if (head_.size > FaceHead::kLargestFace) return false;
      cells_ = take_spare_bytes(std::min<std::size_t>(head_.size, kMostAheadBytes));
    }
    const std::string_view part = bytes.substr(0, head_.size - filled_);
    if (part.size() > room().size())
      cells_.resize(std::min<std::size_t>(head_.size, 2 * (filled_ + part.size())));
    if (part.data() != room().data()) part.copy(room().data(), part.size());
    bytes.remove_prefix(part.size());
    if ((filled_ += part.size()) < head_.size) break;
    faces.push_back(
        {head_.era,
         {head_.tile, head_.side, head_.step, share_and_reuse(std::exchange(cells_, {}))}});
    head_bytes_ = filled_ = 0;
  }
  return true;
}

}  // namespace bellows::net
