#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "grid/engine.hpp"

namespace bellows::net {

// What a channel carries, each way: heads, each followed by the cells of one face or by nothing.
// Nothing here does I/O.

/// As it lies in memory, since only the nodes of one job have channels, and all run one binary.
struct FaceHead {
  static constexpr std::uint32_t kNoFace = ~std::uint32_t{0};
  /// No face either: the sender offers Rings, or has joined those that it was offered.
  static constexpr std::uint32_t kRings = kNoFace - 1;
  static constexpr std::uint32_t kLargestFace = 1 << 30;

  std::uint64_t era = 0;
  Step step = 0;
  TileId tile = 0;
  grid::Side side = 0;
  std::uint32_t size = kNoFace;
  std::uint32_t received = 0;  ///< How many faces have come the other way. It wraps.
};

struct CarriedFace {
  std::uint64_t era = 0;
  grid::Face face;
};

/// Turns faces into a stream, without copying their cells.
class FaceWriter {
 public:
  struct Item {
    FaceHead head;
    SharedBytes cells;  ///< Null if there is no face.
  };
  static Item item_for(const CarriedFace& carried, std::uint32_t received);

  void push(Item item) { items_.push_back(std::move(item)); }
  bool empty() const { return items_.empty(); }

  /// The next bytes, at most so many. They are valid until consume().
  void peek(std::size_t most, std::vector<std::string_view>& parts) const;
  void consume(std::size_t bytes);

 private:
  std::deque<Item> items_;
  std::size_t consumed_ = 0;  ///< Of the first.
};

class FaceReader {
 public:
  /// Takes the next bytes, however they are cut, and appends the faces that they complete. False if
  /// they make no sense, and the stream is then of no more use.
  [[nodiscard]] bool feed(std::string_view bytes, std::vector<CarriedFace>& faces);

  /// Where the rest of the face under way goes, or some of it. Bytes that are put at its start, and
  /// fed from there, are not copied.
  std::span<char> room() { return std::span(cells_).subspan(filled_); }

  /// A head of kRings, once.
  std::optional<FaceHead> take_word_of_rings() { return std::exchange(word_of_rings_, {}); }
  bool has_heard() const { return has_heard_; }
  /// As in the last head.
  std::uint32_t acknowledged() const { return acknowledged_; }

 private:
  FaceHead head_;
  std::size_t head_bytes_ = 0;
  Bytes cells_;
  std::size_t filled_ = 0;
  std::optional<FaceHead> word_of_rings_;
  std::uint32_t acknowledged_ = 0;
  bool has_heard_ = false;
};

}  // namespace bellows::net
