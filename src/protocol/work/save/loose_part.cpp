#include "protocol/work/save/loose_part.hpp"

#include <utility>

#include "protocol/core/write_request.hpp"

namespace bellows::protocol {

std::shared_ptr<LoosePart> LoosePart::of(const Context& context, const Copies& copies,
                                         const wire::Writing& request, PartId id,
                                         const std::vector<TileId>& tiles) {
  const Cut cut = cut_of(request);
  std::vector<store::Copy> held;
  for (const TileId tile : tiles) {
    const auto* copy = copies.find(cut, tile);
    if (copy == nullptr) return nullptr;
    held.push_back(*copy);
  }
  wire::Holding answer = make_holding(cut, tiles);
  const auto units = list_units_of(context.engine(), held);
  answer.mutable_list_units()->Assign(units.begin(), units.end());
  // The cursor's chapters are kept with the first tile.
  if (tiles.at(0) == 0) {
    const wire::Inventory inventory = copies.inventory();
    for (const auto& save : inventory.saves()) {
      if (cut_of(save) == cut && save.has_cursor()) *answer.mutable_cursor() = save.cursor();
    }
    const std::uint64_t last = answer.cursor().chapters().last();
    const grid::Chapters chain = copies.chapters(last);
    if (!answer.has_cursor() || grid::id_of(chain) != last) return nullptr;
    if (chain) *answer.mutable_cursor()->mutable_chapters() = grid::enclose(chain);
  }
  return std::make_shared<LoosePart>(
      LoosePart{request.name(), id,
                parts_of(context, request).part_writer(id, context.self(), std::move(held)),
                std::move(answer)});
}

bool LoosePart::write(store::Disk& job) {
  writer.write();
  if (writer.is_done()) write_answer(job, checkpoint, id, answer);
  return writer.is_done();
}

}  // namespace bellows::protocol
