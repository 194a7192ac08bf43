#pragma once

#include <cstdint>
#include <map>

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

  /// Null if it has no such chain.
  grid::Chapters find(std::uint64_t last) const;
  /// False if it lacks the cursor's.
  [[nodiscard]] bool enclose_in(wire::Cursor& cursor) const;
  void bequeath(wire::Succession& succession) const;

  void forget_all_but(const wire::Order& order);

 private:
  std::map<std::uint64_t, grid::Chapters> chains_;
};

}  // namespace bellows::protocol
