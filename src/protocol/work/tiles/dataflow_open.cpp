// The part of Dataflow that deals with other nodes while the protocol's thread sleeps: it sends the
// faces, and under an open order it votes, decides and moves its own horizon.

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tiles/dataflow.hpp"

namespace bellows::protocol {

bool Dataflow::take_in(grid::Face& face) {
  const auto found = std::ranges::lower_bound(ids_, face.tile);
  if (is_stopped_ || found == ids_.end() || *found != face.tile || face.side >= side_count_)
    return false;
  add(static_cast<Index>(found - ids_.begin()), std::move(face));
  return true;
}

void Dataflow::open(std::unique_ptr<OpenStretch> stretch) {
  BELLOWS_CHECK(!open_ && !sweep_ && horizon_ == stages_begin_ + 1 && at_horizon_ == 0);
  open_ = std::move(stretch);
}

void Dataflow::end_soon() {
  if (open_) open_->end_soon();
}

/// Has that thread send the faces that have gathered, in its exchange().
void Dataflow::hand_faces_to(Turn& turn) {
  if (news_.faces.empty()) return;
  if (!routes_) {
    alarm_ = true;
    return;
  }
  BELLOWS_CHECK(!turn.routes);
  turn.routes = routes_;
  turn.outgoing.swap(news_.faces);
  ++sending_;
  unreported_s_ = 0;
  unreported_bytes_ = 0;
}

bool Dataflow::take_errand(std::uint32_t thread) {
  if (!open_ || !open_->can_count()) return false;
  confer(turns_.at(thread));
  return true;
}

/// To send costs far more than a small face does, so one waits for any vote that will go its way.
void Dataflow::confer(Turn& turn) {
  if (open_->is_computing()) {
    BELLOWS_CHECK(at_horizon_ == tiles_.size() && running_ == 0);
    collect_sums();
    open_->computed(std::move(news_.sums.extract(horizon_).mapped()));
  }
  turn.question = open_->count(news_.faces, clock_());
  std::vector<grid::Face> later;
  open_->rounds().for_each_later_partner([&](TileId partner) {
    const auto waiting = std::ranges::partition(news_.faces, [&](const grid::Face& face) {
      return is_vote(face) || !routes_->have_one_owner(face.tile, partner);
    });
    std::ranges::move(waiting, std::back_inserter(later));
    news_.faces.erase(waiting.begin(), waiting.end());
  });
  hand_faces_to(turn);
  std::ranges::move(later, std::back_inserter(news_.faces));
  end_stretch_if_over();
}

void Dataflow::end_stretch_if_over() {
  if (!open_->has_ended()) return;
  news_.outcome = std::exchange(open_, nullptr)->take_outcome();
  for (Index index = 0; index < tiles_.size(); ++index)
    news_.arrived.emplace_back(index, tiles_[index].replica);
  ring_if_done();
}

void Dataflow::run_errands(Turn& turn) const {
  if (turn.routes) turn.sent_bytes = turn.routes->send(turn.outgoing);
  if (!turn.question) return;
  const Seconds began_at = clock_();
  turn.question->answer();
  turn.question->took = clock_() - began_at;
}

void Dataflow::end_errands(Turn& turn) {
  if (std::exchange(turn.routes, nullptr)) {
    --sending_;
    news_.sent_bytes += turn.sent_bytes;
    alarm_ |= !turn.outgoing.empty();
    std::ranges::move(turn.outgoing, std::back_inserter(news_.faces));
    turn.outgoing.clear();
    ring_if_done();
  }
  if (!turn.question) return;
  const SharedCursor next = open_->decided(*std::exchange(turn.question, std::nullopt));
  next ? allow({&next, 1}, {}, {}, clock_()) : end_stretch_if_over();
}

}  // namespace bellows::protocol
