#include "protocol/coordinator/failure/stock.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "protocol/coordinator/failure/chapter_search.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {

bool may_enlist(const wire::Record& record, const wire::Member& member) {
  return !member.working() && retirement_of(record, member.info().id()) == nullptr &&
         !is_distrusted(record, member);
}

bool has_stock(const CoordinatorState& state) {
  return std::ranges::all_of(state.draft().members(), [&](const wire::Member& member) {
    return !member.working() || state.report_of(member.info().id()).has_inventory();
  });
}

bool is_save_listed_by(const CoordinatorState& state, const Survey& survey,
                       const std::function<bool(NodeId)>& counts) {
  const auto is_counted = [&](const wire::Member& member) {
    return member.working() && counts(member.info().id());
  };
  const auto save = find_save(state, survey.situation(is_counted));
  if (!save || save->cursor.step() >= state.saved_step) return save.has_value();
  // An older one counts only once it is known that there is no better.
  return has_stock(state) &&
         find_save(state, survey.situation(&wire::Member::working)).value_or(*save).cursor.step() ==
             save->cursor.step();
}

std::optional<Save> find_save(const CoordinatorState& state, const Situation& situation) {
  std::map<Cut, Save> saves;
  std::set<Cut> has_cursor;
  std::set<Cut> with_chapters;
  std::vector<std::tuple<Cut, TileId, plan::NodeIndex>> unreadable;
  std::vector<const wire::Inventory*> stock;
  Step last = state.saved_step;
  std::set<Step, std::greater<>> candidates;
  for (plan::NodeIndex node = 0; node < situation.ids.size(); ++node) {
    const auto& inventory = state.report_of(situation.ids[node]).inventory();
    stock.push_back(&inventory);
    last = std::max(last, inventory.kept_step());
    if (!state.is_on_disk(inventory.kept_step())) candidates.insert(inventory.kept_step());
    for (const auto& listed : inventory.saves()) {
      const Cut cut = cut_of(listed);
      auto& save = saves[cut];
      save.cut = cut;
      save.holders.resize(state.context.tile_count());
      if (listed.has_cursor() && has_cursor.insert(cut).second) save.cursor = listed.cursor();
      if (comes_with_chapters(listed)) with_chapters.insert(cut);
      const auto tiles = tiles_of(listed, state.context.tile_count());
      for (const TileId tile : tiles) save.holders[tile].push_back(node);
      save.list_units.resize(save.holders.size());
      for (int nth = 0; nth < listed.list_units_size(); ++nth)
        save.list_units[tiles.at(nth)] = listed.list_units(nth);
      for (const TileId tile : listed.unreadable()) unreadable.emplace_back(cut, tile, node);
    }
  }
  for (const auto& [cut, tile, node] : unreadable) {
    if (auto& holders = saves[cut].holders.at(tile); holders.size() > 1) std::erase(holders, node);
  }
  const auto whole = whole_cuts(stock, state.context.tile_count());
  if (!state.is_save_on_disk()) candidates.insert(state.saved_step);
  candidates.insert({std::max(last, Step{state.draft().freed_by_save()}), last});
  for (const Step step : candidates) {
    for (const Cut cut : has_cursor) {
      const std::uint64_t last_chapter = saves[cut].cursor.chapters().last();
      const bool has_chapters = with_chapters.contains(cut) ||
                                grid::id_of(state.chapters.find(last_chapter)) == last_chapter;
      if (cut.step == step && has_chapters && whole.contains(cut)) return saves[cut];
    }
  }
  return std::nullopt;
}

}  // namespace bellows::protocol
