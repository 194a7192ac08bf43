#include "protocol/work/save/part_writing.hpp"

#include <utility>

#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

PartWriting::Part::Part(World& world, store::PartWriter begun)
    : tasks(world),
      writer(std::make_shared<store::PartWriter>(std::move(begun))),
      piece_size(writer->size()) {}

void PartWriting::begin(const std::string& name, Step step, const std::vector<TileId>& tiles) {
  name_ = name;
  std::vector<store::Copy> copies;
  for (const TileId tile : tiles) copies.push_back(*copies_.find(step, tile));
  const store::Checkpoints checkpoints(context_.config().job_disk);
  part_.emplace(context_.world(), checkpoints.part_writer(name, context_.self(), copies));
  if (tiles.empty()) part_->error = "";
}

void PartWriting::order_changed() {
  if (context_.order().checkpoint() != name_) part_.reset();
}

void PartWriting::advance(const LinkUse& link) {
  if (!part_ || part_->is_busy) return;
  if (!part_->error) return write_piece(*part_, link);
  if (!part_->error->empty()) copies_.distrust();
  outcome_.set_name(name_);
  outcome_.set_error(*part_->error);
  part_.reset();
}

void PartWriting::write_piece(Part& part, const LinkUse& link) {
  // A job that has stopped for this has no halos to protect.
  const bool is_paced = !context_.order().cursor().finished() && !context_.record().suspending();
  if (is_paced && link.is_sending_tiles && !context_.due(part.yields_until)) return;
  const double hint = context_.config().info.link_bytes_per_s();
  const auto bytes = part.piece_size.next(link.bytes_per_s > 0 ? link.bytes_per_s : hint);
  const auto work = [writer = part.writer, most = is_paced ? std::optional(bytes) : std::nullopt] {
    writer->write(most);
  };
  part.is_busy = true;
  part.tasks.run(Pool::kCheckpoint, "checkpoint", {}, work, [this, &part, bytes](auto written) {
    part.is_busy = false;
    if (!written.value || part.writer->is_done()) return void(part.error = written.error);
    if (!part.writer->is_remote()) return;
    part.piece_size.arrived(bytes, written.took, !context_.record().resizes().empty());
    part.yields_until = context_.now() - written.took + part.piece_size.longest_gap(bytes);
  });
}

}  // namespace bellows::protocol
