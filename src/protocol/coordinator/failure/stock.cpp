#include "protocol/coordinator/failure/stock.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <tuple>

#include "protocol/coordinator/failure/chapter_search.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

/// Those of which these nodes have every tile, the cursor and its chapters.
std::map<Cut, Save> whole_saves(const CoordinatorState& state, const Situation& situation) {
  std::map<Cut, Save> saves;
  std::set<Cut> has_cursor;
  std::set<Cut> with_chapters;
  std::vector<std::tuple<Cut, TileId, plan::NodeIndex>> unreadable;
  std::vector<const wire::Inventory*> stock;
  for (plan::NodeIndex node = 0; node < situation.ids.size(); ++node) {
    const auto& inventory = state.report_of(situation.ids[node]).inventory();
    stock.push_back(&inventory);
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
  std::erase_if(saves, [&](const auto& entry) {
    const auto& [cut, save] = entry;
    const std::uint64_t last_chapter = save.cursor.chapters().last();
    const bool has_chapters = with_chapters.contains(cut) ||
                              grid::id_of(state.chapters.find(last_chapter)) == last_chapter;
    return !has_cursor.contains(cut) || !has_chapters || !whole.contains(cut);
  });
  return saves;
}

/// A host, a rack or all preemptible nodes may be going one by one, and that is one fault. Nodes
/// drop the save once the job goes on from the cut, so the cut must outlast whatever the save
/// would.
bool outlasts_the_fault_as_well(const Save& cut, const Save& save, const wire::Record& record,
                                const Situation& situation,
                                const std::vector<wire::NodeInfo>& lost) {
  using Doomed = std::function<bool(const wire::NodeInfo&)>;
  const View view(record);
  const auto outlasts = [&](const Save& of, const Doomed& is_doomed) {
    std::vector<bool> is_left;
    for (const NodeId node : situation.ids)
      is_left.push_back(!is_doomed(view.member(node)->info()));
    return std::ranges::all_of(of.holders, [&](const auto& holders) {
      return std::ranges::any_of(holders, [&](plan::NodeIndex node) { return is_left[node]; });
    });
  };
  for (const wire::NodeInfo& gone : lost) {
    const std::array<Doomed, 3> faults{
        [&](const wire::NodeInfo& node) { return node.host() == gone.host(); },
        [&](const wire::NodeInfo& node) { return node.rack() == gone.rack(); },
        [&](const wire::NodeInfo& node) { return node.preemptible() && gone.preemptible(); }};
    for (const Doomed& fault : faults) {
      if (outlasts(save, fault) && !outlasts(cut, fault)) return false;
    }
  }
  return true;
}

}  // namespace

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
  Step last = state.saved_step;
  std::set<Step, std::greater<>> candidates;
  for (const NodeId node : situation.ids) {
    const Step kept = state.report_of(node).inventory().kept_step();
    last = std::max(last, kept);
    if (!state.is_on_disk(kept)) candidates.insert(kept);
  }
  if (!state.is_save_on_disk()) candidates.insert(state.saved_step);
  candidates.insert({std::max(last, Step{state.draft().freed_by_save()}), last});
  auto saves = whole_saves(state, situation);
  for (const Step step : candidates) {
    for (auto& [cut, save] : saves) {
      if (cut.step == step) return std::move(save);
    }
  }
  return std::nullopt;
}

Save early_cut_or(Save save, const CoordinatorState& state, const Situation& situation,
                  const std::vector<wire::NodeInfo>& lost) {
  const auto& record = state.draft();
  // A dispute may need the earlier one to be settled.
  if (record.early_cut() == 0 || lost.empty() || record.has_halt() || has_open_dispute(record))
    return save;
  const auto sole_copies = [](const Save& of) {
    return std::ranges::count(of.holders, 1U, &plan::Holders::value_type::size);
  };
  for (auto& [cut, early] : whole_saves(state, situation)) {
    if (cut.id == record.early_cut() && cut.step > save.cut.step &&
        sole_copies(early) <= 2 * sole_copies(save) &&
        outlasts_the_fault_as_well(early, save, record, situation, lost))
      return std::move(early);
  }
  return save;
}

}  // namespace bellows::protocol
