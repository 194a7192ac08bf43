#include "protocol/coordinator/failure/chapter_search.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace bellows::protocol {

/// They are kept with the first tile: see Copies.
bool comes_with_chapters(const wire::Holding& listed) {
  return listed.has_cursor() && listed.runs_size() > 1 && listed.runs(0) == 0 && listed.runs(1) > 0;
}

bool ChapterSearch::fetch(std::uint64_t last) {
  auto& context = state_.context;
  state_.chapters.add(state_.own_chapters(last));
  if (const auto chain = state_.chapters.find(last); grid::id_of(chain) == last) {
    state_.chapters.add(chain);
    wanted_ = 0;
    return true;
  }
  const auto has_them = [&](const wire::Holding& listed) {
    return comes_with_chapters(listed) && listed.cursor().chapters().last() == last;
  };
  std::vector<NodeId> holders;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    if (node != context.self() &&
        std::ranges::any_of(state_.report_of(node).inventory().saves(), has_them))
      holders.push_back(node);
  }
  if (std::exchange(wanted_, last) != last) asked_.clear();
  const auto is_asked = [&](NodeId node) { return asked_.contains(node); };
  if (holders.empty() || (std::ranges::any_of(holders, is_asked) && !context.due(next_question_)))
    return false;
  if (std::ranges::all_of(holders, is_asked)) asked_.clear();
  const NodeId holder = *std::ranges::find_if_not(holders, is_asked);
  asked_.insert(holder);
  next_question_ = context.after(context.failure_timeout());
  wire::Message message;
  message.mutable_chapters_wanted()->set_last(last);
  // A node whose bulk lane has failed may have the last copy.
  context.send(holder, wire::Lane::kControl, std::move(message));
  return false;
}

}  // namespace bellows::protocol
