#include "node/export_writer.hpp"

#include <random>

#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::node {

void ExportWriter::invite(const std::string& folder) {
  constexpr std::size_t kMostWaiting = 8;
  if (exports_.size() < kMostWaiting) exports_.push_back({folder});
}

void ExportWriter::write_share() {
  BELLOWS_CHECK(can_write_share());
  if (exports_.front().is_over) exports_.pop_front();
  if (exports_.empty()) return;
  is_writing_ = true;
  pool_.post([this, &first = exports_.front()](const std::string&) {
    write_share_of(first);
    is_writing_ = false;
    doorbell_.ring();
  });
}

void ExportWriter::write_share_of(Export& one) try {
  if (!one.folder) {
    one.folder = store::ExportFolder::open(store::own_folder(one.path));
    one.checkpoint = store::Checkpoints(job_).open(one.folder->plan().checkpoint());
  }
  const auto random = std::random_device()();
  one.is_over = !one.folder->write_any(*one.checkpoint, random) &&
                !one.folder->check_any(*one.checkpoint, random);
} catch (const std::exception& error) {
  log_.info("no more shares of {}: {}", one.path, error.what());
  one.is_over = true;
}

}  // namespace bellows::node
