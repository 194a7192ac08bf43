#include "protocol/work/tiles/rounds.hpp"

#include <bit>
#include <cstring>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {
namespace {

/// Of an encoded vote, and followed by its partial. All nodes run one binary.
struct Head {
  Step from = 0;
  std::uint64_t course = 0;
  float busy_s = 0;
  std::uint8_t stops = 0;
  std::uint8_t is_withheld = 0;
  std::uint16_t has_diverged = 0;
};

Head head_of(std::string_view bytes) {
  Head head;
  std::memcpy(&head, bytes.data(), sizeof head);
  return head;
}

}  // namespace

void Vote::merge(const Vote& other) {
  has_diverged = has_diverged || other.has_diverged || course != other.course;
  stops = stops || other.stops;
  is_withheld = is_withheld || other.is_withheld;
  busy_s += other.busy_s;
  if (is_withheld || has_diverged) {
    partial = {};
  } else {
    partial.merge(other.partial);
  }
}

Bytes Vote::encode(Step from) const {
  const Head head{from, course, busy_s, stops, is_withheld, has_diverged};
  Bytes bytes(reinterpret_cast<const char*>(&head), sizeof head);
  if (!partial.is_identity()) bytes += partial.encode();
  return bytes;
}

std::optional<Vote> Vote::decode(std::string_view bytes) {
  if (bytes.size() < sizeof(Head)) return std::nullopt;
  const Head head = head_of(bytes);
  bytes.remove_prefix(sizeof head);
  auto partial = bytes.empty() ? grid::Partial() : grid::Partial::decode(bytes);
  if (!partial) return std::nullopt;
  return Vote{.course = head.course,
              .busy_s = head.busy_s,
              .stops = head.stops != 0,
              .is_withheld = head.is_withheld != 0,
              .has_diverged = head.has_diverged != 0,
              .partial = std::move(*partial)};
}

void BallotBox::add(const grid::Face& face) {
  auto vote = Vote::decode(*face.cells);
  // It ends the stretch in a rollback, where to drop it would leave all waiting.
  if (!vote) vote = Vote{.has_diverged = true};
  if (face.cells->size() < sizeof(Head)) return;
  votes_.try_emplace({head_of(*face.cells).from, face.step, face.side - kSideOfFirstRound},
                     std::move(*vote));
}

Vote BallotBox::take(Step from, Step step, std::uint32_t round) {
  const auto found = votes_.find({from, step, round});
  BELLOWS_CHECK(found != votes_.end());
  Vote vote = std::move(found->second);
  votes_.erase(votes_.begin(), std::next(found));
  return vote;
}

Rounds::Rounds(std::span<const TileId> owners, std::size_t rank, Step from) : from_(from) {
  using enum Move::Kind;
  BELLOWS_CHECK(rank < owners.size());
  // Each of the first pairs acts as one, so that proxies are neighbours.
  const std::size_t voters = std::bit_floor(owners.size());
  const std::size_t pairs = owners.size() - voters;
  const auto last_round = static_cast<std::uint32_t>(std::bit_width(voters));
  const bool is_paired = rank < 2 * pairs;
  if (is_paired && rank % 2 == 1) {
    moves_ = {{kSend, 0, owners[rank - 1]}, {kAdopt, last_round}};
    return;
  }
  if (is_paired) moves_.push_back({kMerge, 0});
  const std::size_t voter = is_paired ? rank / 2 : rank - pairs;
  for (std::uint32_t round = 1; round < last_round; ++round) {
    // Its mirror image in a block, so that the ends of two blocks meet.
    const std::size_t other = voter ^ ((std::size_t{1} << round) - 1);
    moves_.push_back({kSend, round, owners[other < pairs ? 2 * other : other + pairs]});
    moves_.push_back({kMerge, round});
  }
  if (is_paired) moves_.push_back({kSend, last_round, owners[rank + 1]});
}

void Rounds::begin(Step step, Vote own) {
  BELLOWS_CHECK(!so_far_ && step > step_);
  step_ = step;
  next_ = 0;
  so_far_ = std::move(own);
}

bool Rounds::can_count(const BallotBox& box) const {
  return so_far_ && (next_ == moves_.size() || moves_[next_].kind == Move::Kind::kSend ||
                     box.has(from_, step_, moves_[next_].round));
}

std::optional<Vote> Rounds::count(BallotBox& box, std::vector<grid::Face>& to_send) {
  while (can_count(box)) {
    if (next_ == moves_.size()) return std::exchange(so_far_, std::nullopt);
    const Move& move = moves_[next_++];
    if (move.kind == Move::Kind::kSend) {
      to_send.push_back(face_for(move, step_, *so_far_));
    } else if (move.kind == Move::Kind::kMerge) {
      so_far_->merge(box.take(from_, step_, move.round));
    } else {
      so_far_ = box.take(from_, step_, move.round);
    }
  }
  return std::nullopt;
}

std::vector<grid::Face> Rounds::abstain(Step step, std::uint64_t course) const {
  std::vector<grid::Face> faces;
  for (const Move& move : moves_) {
    if (move.kind == Move::Kind::kSend)
      faces.push_back(face_for(move, step, {.course = course, .is_withheld = true}));
  }
  return faces;
}

grid::Face Rounds::face_for(const Move& move, Step step, const Vote& vote) const {
  return {move.to, kSideOfFirstRound + move.round, step, share(vote.encode(from_))};
}

}  // namespace bellows::protocol
