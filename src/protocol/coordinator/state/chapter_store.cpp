#include "protocol/coordinator/state/chapter_store.hpp"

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

/// Adds a chain's chapters to `ids`, and returns the last that was there already.
grid::Chapters note(const grid::Chapters& chain, std::unordered_set<std::uint64_t>& ids) {
  const grid::Chapters* chapter = &chain;
  while (*chapter && ids.insert((*chapter)->id()).second) chapter = &(*chapter)->previous();
  return *chapter;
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
  if (last == 0) return nullptr;
  if (const auto found = chains_.find(last); found != chains_.end()) return found->second;
  for (const auto& [id, chain] : chains_) {
    for (const auto* chapter = &chain; *chapter; chapter = &(*chapter)->previous()) {
      if ((*chapter)->id() == last) return *chapter;
    }
  }
  return nullptr;
}

bool ChapterStore::enclose_in(wire::Cursor& cursor) const {
  const grid::Chapters chain = find(cursor.chapters().last());
  if (chain) *cursor.mutable_chapters() = grid::enclose(chain);
  return grid::id_of(chain) == cursor.chapters().last();
}

std::unordered_set<std::uint64_t> ChapterStore::ids() const {
  std::unordered_set<std::uint64_t> ids;
  for (const auto& [last, chain] : chains_) note(chain, ids);
  return ids;
}

ChapterStore::Enclosed ChapterStore::enclose_for(const ChapterStore& known) const {
  auto ids = known.ids();
  Enclosed enclosed;
  for (const auto& [last, chain] : chains_)
    *enclosed.Add() = grid::enclose(chain, grid::id_of(note(chain, ids)));
  return enclosed;
}

std::uint64_t ChapterStore::bytes_beyond(const ChapterStore& known) const {
  auto ids = known.ids();
  std::uint64_t bytes = 0;
  for (const auto& [last, chain] : chains_) {
    const grid::Chapters shared = note(chain, ids);
    bytes += chain->chain_bytes() - (shared ? shared->chain_bytes() : 0);
  }
  return bytes;
}

std::optional<ChapterStore> ChapterStore::followed_by(const Enclosed& enclosed) const {
  ChapterStore next;
  for (const auto& one : enclosed) {
    const grid::Chapters known = next.find(one.after());
    const grid::Chapters chain = grid::chapters_in(one, known ? known : find(one.after()));
    if (!chain) return std::nullopt;
    next.add(chain);
  }
  return next;
}

void ChapterStore::forget_all_but(const wire::Order& order) {
  if (chains_.empty()) return;
  const auto named = named_in(order);
  for (const std::uint64_t last : named) add(find(last));
  std::erase_if(chains_, [&](const auto& entry) { return !named.contains(entry.first); });
}

}  // namespace bellows::protocol
