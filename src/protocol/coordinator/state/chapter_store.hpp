#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <unordered_set>

#include "grid/chapters.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// The chapters of the cursors that a coordinator deals in: see grid/chapters.hpp. In orders and in
/// the record, a cursor only names its chain.
class ChapterStore {
 public:
  void add(const grid::Chapters& chain);
  /// Takes those that are enclosed in a cursor out of it.
  void take_from(wire::Cursor& cursor);

  /// Null unless one of its chains is that one, or begins with it.
  grid::Chapters find(std::uint64_t last) const;
  /// False if it lacks the cursor's.
  [[nodiscard]] bool enclose_in(wire::Cursor& cursor) const;

  using Enclosed = google::protobuf::RepeatedPtrField<wire::Chapters>;
  /// All its chains, for a node that has `known`. No chapter is in it twice, nor any of those.
  Enclosed enclose_for(const ChapterStore& known) const;
  std::uint64_t bytes_beyond(const ChapterStore& known) const;
  /// The reverse, at that node. Nothing if they build on a chapter that is not here.
  std::optional<ChapterStore> followed_by(const Enclosed& enclosed) const;

  void forget_all_but(const wire::Order& order);

 private:
  std::unordered_set<std::uint64_t> ids() const;

  std::map<std::uint64_t, grid::Chapters> chains_;
};

}  // namespace bellows::protocol
