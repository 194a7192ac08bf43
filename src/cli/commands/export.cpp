#include "hdf5/export.hpp"

#include <atomic>

#include "base/check.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/show/text.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history.hpp"

namespace bellows::cli {
namespace {

/// A checkpoint cannot be read, as opposed to the output not being writable.
struct Damage {
  std::string what;
};

class WatchedReader : public store::CheckpointReader {
 public:
  explicit WatchedReader(std::unique_ptr<store::CheckpointReader> reader)
      : reader_(std::move(reader)) {}

  const wire::Manifest& manifest() const override { return reader_->manifest(); }

  std::vector<grid::PackedField> read(TileId tile) override {
    try {
      return reader_->read(tile);
    } catch (const Error&) {
      failed_ = true;
      throw;
    }
  }

  bool failed() const { return failed_; }

 private:
  std::unique_ptr<store::CheckpointReader> reader_;
  std::atomic<bool> failed_ = false;
};

std::optional<Damage> try_export(const store::Checkpoints& checkpoints, const std::string& name,
                                 const std::string& out) {
  std::optional<WatchedReader> reader;
  try {
    const auto held = checkpoints.hold(name);
    hdf5::export_checkpoint(reader.emplace(checkpoints.open(name)), out);
    return std::nullopt;
  } catch (const Error& error) {
    if (reader && !reader->failed()) throw;
    return Damage{error.what()};
  }
}

void checkpoint_if_running(const Job& job) {
  CoordinatorClient coordinator(job);
  if (!look_at(job, coordinator).nodes_answer) return;
  wire::Request request;
  request.mutable_checkpoint();
  coordinator.request(request);
}

}  // namespace

void export_job(const Job& job, const std::string& out) {
  checkpoint_if_running(job);
  const store::Checkpoints checkpoints(job.disk);
  auto [manifests, damage, failures] = checkpoints.list();
  for (const auto& [name, why] : failures) damage.push_back(why);
  for (const wire::Manifest& manifest : manifests) {
    if (const auto found = try_export(checkpoints, manifest.name(), out)) {
      damage.push_back(found->what);
      continue;
    }
    for (const std::string& line : damage) {
      fmt::print(stderr, "bellows: warning: passed over a damaged checkpoint: {}\n", line);
    }
    const auto end = store::read_final_status(*job.disk);
    if (end && end->state() == wire::FINISHED && !manifest.cursor().finished())
      fmt::print(stderr, "bellows: warning: this is not the final state, which is not on disk\n");
    print_line(fmt::format("wrote step {} to {}", manifest.cursor().step(), out));
    return;
  }
  if (damage.empty()) throw Error("{} has no checkpoint to export, and is not running", job.name);
  throw Error("no checkpoint verifies: {}", damage.front());
}

}  // namespace bellows::cli
