#include "node/trace.hpp"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

constexpr std::array<const char*, 4> kBurstTracks = {"halo in", "halo out", "bulk in", "bulk out"};
constexpr Seconds kBurstGap = 0.005;
constexpr Seconds kLongestBurst = 0.1;
constexpr std::string_view kEnd = "\n]\n";

// What may wait in memory for a disk that is slow.
constexpr std::size_t kMaxPendingBytes = std::size_t{8} << 20;

std::string naming(const char* what, int pid, std::size_t track, const std::string& name) {
  return nlohmann::json{
      {"ph", "M"}, {"name", what}, {"pid", pid}, {"tid", track}, {"args", {{"name", name}}}}
      .dump();
}

}  // namespace

Trace::Trace(const std::filesystem::path& path, const std::string& node, std::size_t max_bytes)
    : pid_(getpid()),
      unix_offset_(unix_seconds() - steady_seconds()),
      pending_("[\n" + naming("process_name", pid_, 0, node)),
      bytes_left_(max_bytes - std::min(max_bytes, pending_.size() + kEnd.size())),
      file_(path) {
  flush();
  if (has_failed_) do_without(path, "the trace");
}

void Trace::task(const std::string& thread, std::string_view name, std::optional<TileId> tile,
                 Seconds start, Seconds end) {
  const std::lock_guard lock(mutex_);
  add_span(thread, name, start, end, tile ? fmt::format(R"("tile":{})", *tile) : "");
}

void Trace::message(wire::Lane lane, Direction direction, std::size_t bytes, Seconds now) {
  if (lane == wire::Lane::kControl) return;
  const std::size_t index = (lane == wire::Lane::kBulk ? 2 : 0) + static_cast<int>(direction);
  const std::lock_guard lock(mutex_);
  Burst& burst = bursts_[index];
  if (now > burst.end + kBurstGap || now > burst.start + kLongestBurst) end_burst(index);
  if (burst.messages++ == 0) burst.start = now;
  burst.end = now;
  burst.bytes += bytes;
}

void Trace::end_burst(std::size_t index) {
  const Burst burst = std::exchange(bursts_[index], {});
  if (burst.messages == 0) return;
  add_span(kBurstTracks[index], kBurstTracks[index], burst.start, burst.end,
           fmt::format(R"("messages":{},"bytes":{})", burst.messages, burst.bytes));
}

void Trace::add_span(const std::string& track, std::string_view name, Seconds start, Seconds end,
                     const std::string& arguments) {
  if (bytes_left_ == 0 || pending_.size() > kMaxPendingBytes) return;
  const auto [entry, added] = tracks_.try_emplace(track, tracks_.size() + 1);
  const auto microseconds = [this](Seconds time) {
    return std::llround((time + unix_offset_) * 1e6);
  };
  std::string text = added ? ",\n" + naming("thread_name", pid_, entry->second, track) : "";
  text += ",\n";
  text += fmt::format(
      R"({{"ph":"X","name":"{}","pid":{},"tid":{},"ts":{},"dur":{},"args":{{{}}}}})", name, pid_,
      entry->second, microseconds(start), microseconds(end) - microseconds(start), arguments);
  if (text.size() <= bytes_left_) pending_ += text;
  bytes_left_ -= std::min(bytes_left_, text.size());
}

void Trace::flush() {
  const std::lock_guard file_lock(file_mutex_);
  std::string text;
  {
    const std::lock_guard lock(mutex_);
    for (std::size_t index = 0; index < bursts_.size(); ++index) end_burst(index);
    text.swap(pending_);
  }
  if (text.empty() || has_failed_) return;
  has_failed_ = !file_.write(text.append(kEnd));
  if (!has_failed_) file_.step_back(std::ssize(kEnd));
}

}  // namespace bellows::node
