#include "protocol/work/save/requested_writer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/write_request.hpp"

namespace bellows::protocol {

void RequestedWriter::advance(bool may_be_asked_to_write) {
  // A part that is under way goes on until its write request has gone.
  next_look_ = may_be_asked_to_write || part_
                   ? std::min(next_look_, context_.now() + tuning::kBeaconInterval)
                   : kNever;
  if (is_busy_) return;
  if (context_.due(next_look_)) {
    look();
  } else if (part_) {
    write_piece();
  }
}

void RequestedWriter::look() {
  is_busy_ = true;
  const auto read = [disk = context_.config().job_disk] { return read_write_request(*disk); };
  tasks_.run(Pool::kCheckpoint, "look up", {}, read, [this](const auto& request) {
    is_busy_ = false;
    next_look_ = kNever;
    context_.again();
    if (request.value) obey(*request.value);
  });
}

void RequestedWriter::obey(const wire::Writing& request) {
  if (part_ && part_->checkpoint == request.name()) return;
  if (const auto stale = std::exchange(part_, nullptr)) {
    tasks_.run(
        Pool::kCheckpoint, "discard part", {}, [stale] { stale->writer.discard(); }, [](auto) {});
  }
  part_ = part_in(request);
}

std::shared_ptr<RequestedWriter::Part> RequestedWriter::part_in(
    const wire::Writing& request) const {
  const auto is_next = [&, self = requested_writer(context_.config().info.name())](const auto& it) {
    return it.node() == self && (answered_.first != request.name() || it.part() > answered_.second);
  };
  const auto extra = std::ranges::find_if(request.extras(), is_next);
  if (extra == request.extras().end()) return nullptr;
  const PartId id = extra->part();
  const Cut cut = cut_of(request);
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
      Part{request.name(), id,
           parts_of(context_, request).part_writer(id, context_.self(), std::move(copies)),
           std::move(answer)});
}

void RequestedWriter::write_piece() {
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
