#include "protocol/work/save/part_writing.hpp"

#include "store/checkpoints.hpp"

namespace bellows::protocol {

PartWriting::PartWriting(Context& context, const std::string& name,
                         const std::vector<store::Copy>& tiles)
    : context_(context),
      tasks_(context.world()),
      writer_(std::make_shared<store::PartWriter>(
          store::Checkpoints(context.config().job_disk).part_writer(name, context.self(), tiles))),
      piece_size_(writer_->size()) {
  if (tiles.empty()) outcome_ = "";
}

void PartWriting::advance(const LinkUse& link) {
  if (busy_ || outcome_) return;
  // A job that has stopped for this has no halos to protect.
  const bool is_paced = !context_.order().cursor().finished() && !context_.record().suspending();
  if (is_paced && link.is_sending_tiles && !context_.due(yields_until_)) return;
  const double hint = context_.config().info.link_bytes_per_s();
  const auto bytes = piece_size_.next(link.bytes_per_s > 0 ? link.bytes_per_s : hint);
  const auto work = [writer = writer_, most = is_paced ? std::optional(bytes) : std::nullopt] {
    writer->write(most);
  };
  busy_ = true;
  tasks_.run(Pool::kCheckpoint, "checkpoint", {}, work, [this, bytes](auto written) {
    busy_ = false;
    if (!written.value || writer_->is_done()) return void(outcome_ = written.error);
    if (!writer_->is_remote()) return;
    piece_size_.arrived(bytes, written.took, !context_.record().resizes().empty());
    yields_until_ = context_.now() - written.took + piece_size_.longest_gap(bytes);
  });
}

}  // namespace bellows::protocol
