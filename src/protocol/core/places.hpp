#pragma once

#include <cstdint>
#include <vector>

#include "protocol/core/view.hpp"

namespace bellows::protocol {

/// Where a node stands in one shape of the tree.
struct Place {
  struct Child {
    NodeId id = 0;
    bool is_working = false;
    bool has_working_children = false;
  };
  std::uint64_t shape = 0;
  bool is_working = false;
  NodeId parent = 0;  ///< Zero for the root.
  std::vector<Child> children;
};

/// A node's places in the shapes that are in use, oldest first. The last is the record's.
///
/// A new shape carries nothing until its news has gone down and its connections are open. So orders
/// and tallies also keep to the old one, until the coordinator has had a whole tally from the new.
class Places {
 public:
  explicit Places(NodeId self) : self_(self) {}

  void view_changed(const View& view);
  /// Drops those that are older than `shape`, but never the record's.
  void retire_before(std::uint64_t shape);

  const std::vector<Place>& all() const { return places_; }
  const Place& newest() const { return places_.back(); }
  /// In any of them.
  std::vector<NodeId> children() const;

 private:
  const NodeId self_;
  std::vector<Place> places_;
};

}  // namespace bellows::protocol
