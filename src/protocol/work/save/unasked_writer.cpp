#include "protocol/work/save/unasked_writer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/core/write_request.hpp"
#include "protocol/work/save/tuning.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::protocol {

void UnaskedWriter::advance(bool is_left_to_end_alone) {
  if (is_busy_) return;
  if (!is_left_to_end_alone) return give_up();
  next_try_ = std::min(next_try_, context_.now() + tuning::kWaitToBeAsked);
  if (part_) return write_piece();
  if (!context_.due(next_try_)) return;
  look_up_last_save();
}

/// The coordinator may have reported a save, and died before it could tell the nodes to keep it.
void UnaskedWriter::look_up_last_save() {
  is_busy_ = true;
  const auto read = [disk = context_.config().job_disk] {
    return store::summarise(*disk).saved.value_or(0);
  };
  tasks_.run(Pool::kCheckpoint, "look up", {}, read, [this](const Result<Step>& reported) {
    is_busy_ = false;
    try_later("");
    begin(reported.value.value_or(0));
    if (is_written_ && !is_published_) collect_answers();
  });
}

/// A job that resumes from it prints no line again up to its step, and settles no dispute before.
bool UnaskedWriter::may_write(const wire::Holding& save) const {
  const auto& record = context_.record();
  return save.has_cursor() && save.step() > context_.order().checkpoint_step() &&
         context_.arrears().events().empty() && record.disputes().empty() &&
         record.halt().cause() != wire::IN_DOUBT;
}

void UnaskedWriter::begin(Step reported) {
  const wire::Inventory inventory = copies_.inventory();
  const bool holds_it = std::ranges::count(inventory.saves(), reported, &wire::Holding::step) > 0;
  const Step step = std::max<Step>(inventory.kept_step(), holds_it ? reported : 0);
  for (const auto& save : inventory.saves()) {
    if (save.step() != step || !may_write(save)) continue;
    if (is_written_ && cut_of(save) == cut_of(request_)) return;
    auto tiles = tiles_of(save, context_.tile_count());
    for (const TileId tile : save.unreadable()) std::erase(tiles, tile);
    if (tiles.empty()) continue;
    const auto [term, serial] = term_and_serial(save.cut());
    request_.set_name(store::checkpoint_name(save.step(), term, serial));
    request_.set_cut(save.cut());
    request_.set_step(save.step());
    is_written_ = is_published_ = false;
    part_ = LoosePart::of(context_, copies_, request_, context_.self(), tiles);
    return context_.again();
  }
}

void UnaskedWriter::write_piece() {
  is_busy_ = true;
  const auto write = [part = part_, disk = context_.config().job_disk] {
    return part->write(*disk);
  };
  tasks_.run(Pool::kCheckpoint, "checkpoint", {}, write, [this](const auto& is_done) {
    is_busy_ = false;
    context_.again();
    if (is_done.value == false) return;
    part_ = nullptr;
    is_written_ = is_done.value.has_value();
    is_written_ ? collect_answers() : try_later(is_done.error);
  });
}

/// A coordinator sees to the save again. Its next checkpoint deletes the parts that were finished.
void UnaskedWriter::give_up() {
  next_try_ = kNever;
  if (const auto part = std::exchange(part_, nullptr)) {
    tasks_.run(
        Pool::kCheckpoint, "discard part", {}, [part] { part->writer.discard(); }, [](auto) {});
  }
}

void UnaskedWriter::collect_answers() {
  is_busy_ = true;
  const auto read = [disk = context_.config().job_disk, name = request_.name()] {
    return read_answers(*disk, name);
  };
  tasks_.run(Pool::kCheckpoint, "look up", {}, read, [this](const Result<Answers>& answers) {
    is_busy_ = false;
    try_later(answers.error);
    if (answers.value) publish(*answers.value);
  });
}

void UnaskedWriter::publish(const Answers& answers) {
  wire::Writing written = request_;
  std::vector<bool> is_written(context_.tile_count());
  for (const auto& [part, answer] : answers) {
    auto& extra = *written.add_extras();
    extra.set_part(part);
    for (const TileId tile : tiles_of(answer, context_.tile_count())) {
      extra.add_tiles(tile);
      is_written[tile] = true;
    }
  }
  if (std::ranges::count(is_written, false) > 0) return;
  is_busy_ = true;
  const auto work = [disk = context_.config().job_disk, settings = context_.settings(),
                     manifest = manifest_of_answers(context_, written, answers),
                     self = context_.self()] {
    store::Checkpoints(disk, settings).publish(manifest, self);
    remove_answers(*disk, manifest.name());
  };
  tasks_.run(Pool::kCheckpoint, "publish checkpoint", {}, work, [this](const auto& done) {
    is_busy_ = false;
    try_later(done.error);
    is_published_ = done.value.has_value();
    if (is_published_) {
      context_.world().log(fmt::format(
          "with no coordinator, the nodes have written the save of step {} as a checkpoint",
          request_.step()));
    }
  });
}

void UnaskedWriter::try_later(const std::string& error) {
  next_try_ = context_.after(tuning::kWaitToBeAsked);
  if (!error.empty() && std::exchange(failure_, error) != error)
    context_.world().log("cannot write its saved tiles before it ends: " + error);
}

}  // namespace bellows::protocol
