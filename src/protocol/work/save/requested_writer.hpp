#pragma once

#include <memory>
#include <string>
#include <utility>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/loose_part.hpp"

namespace bellows::protocol {

/// Looks for a write request in the job's folder, and writes this node's part of it. See Rescue.
class RequestedWriter {
 public:
  RequestedWriter(Context& context, const Copies& copies)
      : context_(context), copies_(copies), tasks_(context.world()) {}

  void advance(bool may_be_asked_to_write);

 private:
  void look();
  void obey(const wire::Writing& request);
  /// The next that the write request asks of this node. Null if there is none, or it lacks a tile.
  std::shared_ptr<LoosePart> part_in(const wire::Writing& request) const;
  void write_piece();

  Context& context_;
  const Copies& copies_;
  Tasks tasks_;
  bool is_busy_ = false;
  Seconds next_look_ = kNever;
  std::shared_ptr<LoosePart> part_;
  std::pair<std::string, std::uint64_t> answered_;  ///< The last checkpoint and part.
  std::string failure_;
};

}  // namespace bellows::protocol
