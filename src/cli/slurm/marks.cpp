#include "cli/slurm/marks.hpp"

#include <unistd.h>

#include <chrono>
#include <fstream>

#include "base/check.hpp"
#include "node/machine.hpp"

namespace bellows::cli::slurm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWanted = "slurm/wanted";
constexpr const char* kSetAside = "slurm/wanted-if-requeued";
constexpr const char* kGate = "slurm/open";
constexpr const char* kLeaderless = "slurm/leaderless";
constexpr const char* kBookmark = "slurm/told";
const std::string kProcess = "slurm/process-";
const std::string kSickFolder = "slurm/sick";
constexpr std::chrono::hours kQuarantine{24};

void move_mark(const Job& job, const char* from, const char* to) {
  std::error_code error;
  fs::rename(job.folder.way() / from, job.folder.way() / to, error);
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error("cannot rename {}: {}", (job.path / from).string(), error.message());
}

}  // namespace

bool is_wanted(const Job& job) {
  return job.disk->size(kWanted).has_value();
}

void mark_wanted(const Job& job) {
  job.disk->create(kWanted);
  job.disk->remove(kSetAside);
}

void mark_unwanted(const Job& job) {
  // The wish may be on its way from either name to the other.
  for (const char* mark : {kWanted, kSetAside, kWanted}) job.disk->remove(mark);
}

void set_wish_aside(const Job& job) {
  move_mark(job, kWanted, kSetAside);
}

bool is_wish_set_aside(const Job& job) {
  return job.disk->size(kSetAside).has_value();
}

void take_wish_up(const Job& job) {
  move_mark(job, kSetAside, kWanted);
}

bool is_gate_open(const Job& job) {
  return job.disk->size(kGate).has_value();
}

void open_gate(const Job& job) {
  job.disk->create(kGate);
}

void close_gate(const Job& job) {
  job.disk->remove(kGate);
}

void mark_own_process(const Job& job, const std::string& node) {
  std::ofstream(job.folder.way() / (kProcess + node))
      << getpid() << ' ' << node::pid_space() << '\n';
}

std::optional<pid_t> take_process(const Job& job, const std::string& node) {
  pid_t pid = 0;
  std::uint64_t space = 0;
  if (!(std::ifstream(job.folder.way() / (kProcess + node)) >> pid >> space)) return std::nullopt;
  job.disk->remove(kProcess + node);
  return space != 0 && space == node::pid_space() ? pid : 0;
}

bool is_leaderless(const Job& job) {
  return job.disk->size(kLeaderless).has_value();
}

void mark_leaderless(const Job& job) {
  job.disk->create(kLeaderless);
}

void mark_led(const Job& job) {
  job.disk->remove(kLeaderless);
}

void mark_sick(const Job& job, const std::string& machine) {
  const std::string mark = kSickFolder + "/" + machine;
  job.disk->remove(mark);
  job.disk->create(mark);
}

std::vector<std::string> sick_machines(const Job& job) {
  std::vector<std::string> machines = job.disk->list(kSickFolder);
  std::erase_if(machines, [&](const std::string& machine) {
    std::error_code gone;
    const auto marked = fs::last_write_time(job.folder.way() / kSickFolder / machine, gone);
    return marked < fs::file_time_type::clock::now() - kQuarantine;
  });
  return machines;
}

void forget_sick_machines(const Job& job) {
  job.disk->remove(kSickFolder);
}

std::optional<store::HistoryReader::Bookmark> read_bookmark(const Job& job) {
  std::ifstream file(job.folder.way() / kBookmark);
  store::HistoryReader::Bookmark bookmark;
  if (!(file >> bookmark.offset) || !file.ignore() || !std::getline(file, bookmark.segment) ||
      file.eof())
    return std::nullopt;
  return bookmark;
}

void write_bookmark(const Job& job, const store::HistoryReader::Bookmark& bookmark) {
  // Over the old one, so that a leader which stops at any moment leaves one or the other.
  std::fstream file(job.folder.way() / kBookmark);
  if (!file.is_open()) file.open(job.folder.way() / kBookmark, std::ios::out);
  file << bookmark.offset << ' ' << bookmark.segment << '\n';
}

void forget_bookmark(const Job& job) {
  job.disk->remove(kBookmark);
}

}  // namespace bellows::cli::slurm
