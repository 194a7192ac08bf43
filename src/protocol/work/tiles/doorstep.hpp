#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/work/tiles/dataflow.hpp"

namespace bellows::protocol {

/// Where the channels leave one era's faces. Those for lent tiles go straight into the dataflow,
/// votes into their box, and the rest wait for the protocol. Each call needs the source's lock.
class Doorstep {
 public:
  struct Left {
    std::vector<grid::Face> faces;
    std::uint64_t bytes = 0;  ///< Of all that have come, wherever they went.
  };

  /// May be null.
  void lead_to(Dataflow* dataflow) { dataflow_ = dataflow; }
  const std::shared_ptr<BallotBox>& ballot_box() const { return ballot_box_; }

  /// Says whether the protocol has to be woken.
  bool take(std::vector<grid::Face> faces) {
    const bool was_empty = left_.faces.empty();
    left_.bytes += bytes_in(faces);
    for (grid::Face& face : faces) {
      if (is_vote(face)) {
        ballot_box_->add(face);
      } else if (dataflow_ == nullptr || !dataflow_->take_in(face)) {
        left_.faces.push_back(std::move(face));
      }
    }
    return was_empty && !left_.faces.empty();
  }

  Left take_left() { return std::exchange(left_, {}); }

 private:
  Dataflow* dataflow_ = nullptr;
  const std::shared_ptr<BallotBox> ballot_box_ = std::make_shared<BallotBox>();
  Left left_;
};

}  // namespace bellows::protocol
