#pragma once

#include <cstdint>
#include <functional>

#include "protocol/core/context.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// Gets from the coordinator the chapters that this node's copies lack. It asks for one chain at a
/// time, and only for what has been added since the last.
class ChapterFetcher {
 public:
  /// Gives null unless this node has that chain.
  using Find = std::function<grid::Chapters(std::uint64_t last)>;

  ChapterFetcher(Context& context, Copies& copies, Find find)
      : context_(context), copies_(copies), find_(std::move(find)) {}

  void advance();
  void receive(NodeId from, const wire::Chapters& answer);
  /// On the lane that the question came by: a recovery asks on the control lane.
  void answer(NodeId from, wire::Lane lane, const wire::Chapters& wanted);

 private:
  Context& context_;
  Copies& copies_;
  Find find_;
  grid::Chapters latest_;
  NodeId asked_ = 0;
  Seconds ask_again_at_ = 0;  ///< Unless there is a new coordinator by then.
};

}  // namespace bellows::protocol
