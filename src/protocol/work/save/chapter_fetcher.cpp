#include "protocol/work/save/chapter_fetcher.hpp"

#include <utility>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

void ChapterFetcher::advance() {
  const std::uint64_t last = copies_.lacking_chapters();
  if (last == 0) return;
  if (const grid::Chapters own = last == grid::id_of(latest_) ? latest_ : find_(last)) {
    copies_.add_chapters(latest_ = own);
    return context_.again();
  }
  const NodeId coordinator = context_.record().coordinator();
  if (coordinator == context_.self() || context_.view().member(coordinator) == nullptr) return;
  if (std::exchange(asked_, coordinator) == coordinator && !context_.due(ask_again_at_)) return;
  ask_again_at_ = context_.after(context_.failure_timeout());
  wire::Message message;
  message.mutable_chapters_wanted()->set_last(last);
  message.mutable_chapters_wanted()->set_after(grid::id_of(latest_));
  context_.send(coordinator, wire::Lane::kBulk, std::move(message));
}

void ChapterFetcher::receive(NodeId from, const wire::Chapters& answer) {
  const grid::Chapters chain = grid::chapters_in(answer, latest_);
  if (chain) copies_.add_chapters(latest_ = chain);
  if (from == asked_) ask_again_at_ = chain ? 0 : context_.after(tuning::kRetry);
}

void ChapterFetcher::answer(NodeId from, wire::Lane lane, const wire::Chapters& wanted) {
  if (!context_.has_view() || context_.view().member(from) == nullptr) return;
  // On a thin link, the question is repeated before the last answer has crossed.
  if (context_.post().is_sending(from, lane, wire::Message::kChapters)) return;
  wire::Message message;
  *message.mutable_chapters() = grid::enclose(find_(wanted.last()), wanted.after());
  context_.send(from, lane, std::move(message));
}

}  // namespace bellows::protocol
