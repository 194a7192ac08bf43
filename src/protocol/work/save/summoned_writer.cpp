#include "protocol/work/save/summoned_writer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/summons.hpp"

namespace bellows::protocol {

void SummonedWriter::advance(bool may_be_summoned) {
  // A part that is under way goes on until its summons has gone.
  next_look_ = may_be_summoned || part_
                   ? std::min(next_look_, context_.now() + tuning::kBeaconInterval)
                   : kNever;
  if (is_busy_) return;
  if (context_.due(next_look_)) {
    look();
  } else if (part_) {
    write_piece();
  }
}

void SummonedWriter::look() {
  is_busy_ = true;
  const auto read = [disk = context_.config().job_disk] { return read_summons(*disk); };
  tasks_.run(Pool::kCheckpoint, "look up", {}, read, [this](const auto& summons) {
    is_busy_ = false;
    next_look_ = kNever;
    context_.again();
    if (summons.value) obey(*summons.value);
  });
}

void SummonedWriter::obey(const wire::Writing& summons) {
  if (part_ && part_->checkpoint == summons.name()) return;
  if (const auto stale = std::exchange(part_, nullptr)) {
    tasks_.run(
        Pool::kCheckpoint, "discard part", {}, [stale] { stale->writer.discard(); }, [](auto) {});
  }
  part_ = part_in(summons);
}

std::shared_ptr<SummonedWriter::Part> SummonedWriter::part_in(const wire::Writing& summons) const {
  const auto is_next = [&, self = summoned_writer(context_.config().info.name())](const auto& it) {
    return it.node() == self && (answered_.first != summons.name() || it.part() > answered_.second);
  };
  const auto extra = std::ranges::find_if(summons.extras(), is_next);
  if (extra == summons.extras().end()) return nullptr;
  const PartId id = extra->part();
  const Cut cut = cut_of(summons);
  std::vector<store::Copy> copies;
  for (const TileId tile : extra->tiles()) {
    const auto* copy = copies_.find(cut, tile);
    if (copy == nullptr) return nullptr;
    copies.push_back(*copy);
  }
  wire::Holding answer;
  const auto units = list_units_of(context_.engine(), copies);
  answer.mutable_list_units()->Assign(units.begin(), units.end());
  // The cursor's chapters are kept with the first tile.
  if (extra->tiles(0) == 0) {
    const wire::Inventory inventory = copies_.inventory();
    for (const auto& save : inventory.saves()) {
      if (cut_of(save) == cut && save.has_cursor()) *answer.mutable_cursor() = save.cursor();
    }
    const std::uint64_t last = answer.cursor().chapters().last();
    const grid::Chapters chain = copies_.chapters(last);
    if (!answer.has_cursor() || grid::id_of(chain) != last) return nullptr;
    if (chain) *answer.mutable_cursor()->mutable_chapters() = grid::enclose(chain);
  }
  return std::make_shared<Part>(
      Part{summons.name(), id,
           parts_of(context_, summons).part_writer(id, context_.self(), std::move(copies)),
           std::move(answer)});
}

void SummonedWriter::write_piece() {
  is_busy_ = true;
  const auto write = [part = part_, disk = context_.config().job_disk] {
    try {
      part->writer.write();
    } catch (const store::NoRoom&) {
      write_answer(*disk, part->checkpoint, kNoRoom, {});
      throw;
    }
    if (part->writer.is_done()) write_answer(*disk, part->checkpoint, part->id, part->answer);
    return part->writer.is_done();
  };
  tasks_.run(Pool::kCheckpoint, "checkpoint", {}, write, [this](const auto& is_done) {
    is_busy_ = false;
    context_.again();
    if (is_done.value == false) return;
    if (is_done.value) {
      answered_ = {part_->checkpoint, part_->id};
    } else if (std::exchange(failure_, is_done.error) != is_done.error) {
      context_.world().log("cannot write the saved tiles that the job waits for: " + failure_);
    }
    part_ = nullptr;
  });
}

}  // namespace bellows::protocol
