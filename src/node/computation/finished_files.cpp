#include "node/computation/finished_files.hpp"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <limits>
#include <sstream>
#include <utility>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

constexpr const char* kTimes = "times of turns";
constexpr std::size_t kMaxKeptBytes = std::size_t{256} << 20;

std::string contents_of(const std::string& name) {
  return (std::ostringstream() << std::ifstream(name, std::ios::binary).rdbuf()).str();
}

}  // namespace

void FinishedFiles::note_turn(Step step) {
  step_ = step;
  unnoted_ns_ = file_time_ns();
  // What the last command has made must not pass for the work of this turn.
  if (unnoted_ns_ <= std::exchange(commands_end_ns_, 0)) unnoted_ns_ = next_tick_ns();
  if (has_commands_) write_time();
}

void FinishedFiles::note_command() {
  has_commands_ = has_turn_commands_ = true;
  write_time();
}

void FinishedFiles::end_turn() {
  if (std::exchange(has_turn_commands_, false))
    commands_end_ns_ = static_cast<std::int64_t>(unix_seconds() * 1e9);
}

void FinishedFiles::write_time() {
  if (const std::int64_t at_ns = std::exchange(unnoted_ns_, 0))
    outputs_.add_text(kTimes, Outputs::Mark::kAhead, step_, std::to_string(at_ns));
}

std::int64_t FinishedFiles::first_change_ns(Step next) const {
  const auto times = outputs_.texts(kTimes, Outputs::Mark::kAhead);
  const auto first = times.lower_bound(next);
  std::int64_t at_ns = std::numeric_limits<std::int64_t>::max();
  if (first != times.end())
    std::istringstream(std::prev(times.upper_bound(first->first))->second) >> at_ns;
  return at_ns;
}

void FinishedFiles::keep(const std::string& name) {
  if (repeats_start_ns_ == 0) repeats_start_ns_ = next_tick_ns();
  if (kept_.contains(name)) return;
  File& file = kept_[name] = {kAbsent, ""};
  const Version version = version_of(name);
  if (version.size > kMaxKeptFileBytes || kept_bytes_ + version.size > kMaxKeptBytes) return;
  file.bytes = contents_of(name);
  kept_bytes_ += file.bytes.size();
  if (file.bytes.size() == version.size) file.version = version;
}

std::vector<std::string> FinishedFiles::put_back(Step next) {
  if (kept_.empty()) return {};
  const std::int64_t limit_ns = std::min(first_change_ns(next), repeats_start_ns_);
  std::vector<std::string> names;
  for (const auto& [name, file] : std::exchange(kept_, {})) {
    // Kernels may be writing by now.
    if (file.version == kAbsent || file.version.modified_ns >= limit_ns ||
        outputs_.is_marked(name, Outputs::Mark::kFilled))
      continue;
    names.push_back(name);
    if (version_of(name) == file.version) continue;
    std::ofstream(name, std::ios::binary) << file.bytes;
    set_modified(name, file.version.modified_ns);
  }
  kept_bytes_ = 0;
  return names;
}

}  // namespace bellows::node
