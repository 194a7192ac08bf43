#include "protocol/coordinator/state/briefing.hpp"

#include <utility>

namespace bellows::protocol {

bool Briefing::prepare(NodeId successor) {
  Pupil& pupil = pupils_[successor];
  if (pupil.is_sent) return context_.due(give_up_at_);
  const std::uint64_t bytes = chapters_.bytes_beyond(pupil.has);
  // The job goes on making them, so there comes a round that gains little.
  if (bytes <= tuning::kFragmentWindowBytes || (pupil.last_bytes && 2 * bytes > *pupil.last_bytes))
    return true;
  wire::Message message;
  message.mutable_briefing()->set_term(term_);
  *message.mutable_briefing()->mutable_chapters() = chapters_.enclose_for(pupil.has);
  context_.send(successor, wire::Lane::kBulk, std::move(message));
  pupil.is_sent = chapters_;
  pupil.last_bytes = bytes;
  give_up_at_ = context_.after(tuning::kTimeInHand * release_within(context_.settings()));
  return false;
}

void Briefing::hear_answer(NodeId from) {
  const auto found = pupils_.find(from);
  if (found == pupils_.end()) return;
  if (auto sent = std::exchange(found->second.is_sent, std::nullopt))
    found->second.has = std::move(*sent);
}

ChapterStore::Enclosed Briefing::rest_for(NodeId successor) const {
  const auto found = pupils_.find(successor);
  return chapters_.enclose_for(found == pupils_.end() ? ChapterStore() : found->second.has);
}

void Briefed::receive(const wire::Peer& from, const wire::Briefing& briefing) {
  if (briefing.term() < term_) return;
  auto chapters = chapters_.followed_by(briefing.chapters());
  if (!chapters) return;
  chapters_ = std::move(*chapters);
  term_ = briefing.term();
  wire::Message message;
  message.mutable_briefing()->set_term(term_);
  message.mutable_briefing()->set_is_answer(true);
  context_.send(from, wire::Lane::kControl, std::move(message));
}

void Briefed::view_changed() {
  if (context_.record().term() > term_) chapters_ = {};
}

}  // namespace bellows::protocol
