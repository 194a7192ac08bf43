#include "protocol/coordinator/office/chapter_store.hpp"

#include <set>

#include "protocol/copies/goal.hpp"
#include "protocol/core/view.hpp"

namespace bellows::protocol {
namespace {

std::set<std::uint64_t> named_in(const wire::Order& order) {
  std::set named{order.checkpoint().cursor().chapters().last()};
  for_each_cursor(order,
                  [&](const wire::Cursor& cursor) { named.insert(cursor.chapters().last()); });
  for (const auto* goal : goals_of(order)) named.insert(goal->cursor().chapters().last());
  return named;
}

}  // namespace

void ChapterStore::add(const grid::Chapters& chain) {
  if (chain) chains_.try_emplace(chain->id(), chain);
}

void ChapterStore::take_from(wire::Cursor& cursor) {
  if (cursor.chapters().results().empty()) return;
  if (!chains_.contains(cursor.chapters().last())) add(grid::chapters_in(cursor.chapters()));
  cursor.mutable_chapters()->clear_results();
}

grid::Chapters ChapterStore::find(std::uint64_t last) const {
  const auto found = chains_.find(last);
  return found == chains_.end() ? nullptr : found->second;
}

bool ChapterStore::enclose_in(wire::Cursor& cursor) const {
  const grid::Chapters chain = find(cursor.chapters().last());
  if (chain) *cursor.mutable_chapters() = grid::enclose(chain);
  return grid::id_of(chain) == cursor.chapters().last();
}

void ChapterStore::bequeath(wire::Succession& succession) const {
  for (const auto& [last, chain] : chains_) *succession.add_chapters() = grid::enclose(chain);
}

void ChapterStore::forget_all_but(const wire::Order& order) {
  if (chains_.empty()) return;
  const auto named = named_in(order);
  std::erase_if(chains_, [&](const auto& entry) { return !named.contains(entry.first); });
}

}  // namespace bellows::protocol
