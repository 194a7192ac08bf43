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

std::shared_ptr<LoosePart> RequestedWriter::part_in(const wire::Writing& request) const {
  const auto is_next = [&, self = requested_writer(context_.config().info.name())](const auto& it) {
    return it.node() == self && (answered_.first != request.name() || it.part() > answered_.second);
  };
  const auto extra = std::ranges::find_if(request.extras(), is_next);
  if (extra == request.extras().end()) return nullptr;
  return LoosePart::of(context_, copies_, request, extra->part(),
                       {extra->tiles().begin(), extra->tiles().end()});
}

void RequestedWriter::write_piece() {
  is_busy_ = true;
  const auto write = [part = part_, disk = context_.config().job_disk] {
    try {
      return part->write(*disk);
    } catch (const store::NoRoom&) {
      write_answer(*disk, part->checkpoint, kNoRoom, {});
      throw;
    }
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
