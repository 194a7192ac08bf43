#include "node/housekeeper.hpp"

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <utility>

#include "base/buffer_pool.hpp"

namespace bellows::node {
namespace {

constexpr std::chrono::milliseconds kChoresEvery{500};
constexpr std::size_t kFilesInARound = 256;  // So that the other chores are not kept waiting.

// Saves that follow each other closely reuse their memory. Between others it goes back.
constexpr std::uint64_t kRoundsToKeepSpares = 6;

std::jthread repeat(std::function<void()> chore) {
  return std::jthread([chore = std::move(chore)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any alarm;
    while (!alarm.wait_for(lock, stop, kChoresEvery, [&] { return stop.stop_requested(); }))
      chore();
  });
}

}  // namespace

Housekeeper::Housekeeper(const Options& options, const std::string& job_id)
    : memory_(options.memory_bytes) {
  if (!options.metrics.empty()) metrics_.emplace(options.metrics, job_id, options.name);
  if (!options.trace.empty()) {
    trace_.emplace(own_file(options.trace, options.name, ".json"), options.name);
  }
  sweeper_ = repeat([this] { sweep(); });
  if (metrics_ || trace_) writer_ = repeat([this] { write_files(); });
}

Housekeeper::~Housekeeper() {
  finish();
}

void Housekeeper::look_after(std::weak_ptr<store::Shelf> shelf) {
  const std::lock_guard lock(shelf_mutex_);
  shelf_ = std::move(shelf);
}

std::shared_ptr<store::Shelf> Housekeeper::shelf() {
  const std::lock_guard lock(shelf_mutex_);
  return shelf_.lock();
}

void Housekeeper::finish() {
  sweeper_ = {};
  writer_ = {};
  write_files();
}

void Housekeeper::sweep() {
  buffer_pool().free_idle(kRoundsToKeepSpares);
  memory_.check();
  if (const auto current = shelf()) current->sweep(kFilesInARound);
}

// A job does not fail for want of its metrics, so errors after the start are passed over.
void Housekeeper::write_files() {
  if (metrics_) metrics_->flush();
  if (trace_) trace_->flush();
}

}  // namespace bellows::node
