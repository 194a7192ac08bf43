#include "cli/top/listing.hpp"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/job.hpp"
#include "cli/client/owners_rights.hpp"
#include "cli/client/summaries.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/queue.hpp"
#include "store/job_summary.hpp"
#include "store/settings.hpp"

namespace bellows::cli::top {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostFolders = 2000;  // Each is read by a thread of its own.

std::string user_name(uid_t user) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> room{};
  getpwuid_r(user, &entry, room.data(), room.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(user);
}

/// Zero if the caller can see a job's settings there, and otherwise why not.
int trouble_with(const fs::path& folder) {
  return access((folder / store::kSettingsFile).c_str(), F_OK) == 0 ? 0 : errno;
}

void take_summary(Listing& listing, const wire::JobSummary& summary) {
  wire::JobStatus status;
  status.set_state(summary.state());
  listing.age_s = std::max(0.0, unix_seconds() - summary.t());
  const bool is_live = !has_ended(status) && is_current(summary);
  listing.state = is_live || has_ended(status) ? state_name(summary.state()) : "silent";
  if (is_live) listing.summary = summary;
}

/// A command may have ended, amended or resumed the job since its last coordinator spoke.
void ask_history(Listing& listing) try {
  const Job job = Job::open(listing.job);
  if (const auto last = job.final_status()) {
    listing.state = state_name(last->state());
  } else {
    listing.state = job.last_term() == 0 ? "waiting" : "silent";
  }
} catch (const std::exception&) {
  if (listing.state.empty()) listing.state = "unreadable";
}

}  // namespace

Finds look_on_board(const fs::path& board) {
  Finds finds;
  for (const auto& [summary, owner] : read_board(board)) {
    Listing listing{
        .job = summary.job(), .owner = user_name(owner), .source = Listing::Source::kBoard};
    take_summary(listing, summary);
    // Only a job's folder can tell why it is silent, and only the caller's own word is followed.
    if (!listing.summary && owner == geteuid()) {
      finds.candidates.push_back({.folder = summary.job()});
    } else {
      finds.listings.push_back(std::move(listing));
    }
  }
  return finds;
}

Finds look_in_queue() {
  Finds finds;
  for (const slurm::QueuedJob& job : slurm::list_everyones_jobs())
    finds.candidates.push_back({job.folder, true, job.user, !job.runs});
  return finds;
}

Finds look_in_folder(const fs::path& folder) {
  std::error_code error;
  const fs::path path = fs::canonical(folder, error);
  if (!error && trouble_with(path) != ENOENT && fs::is_directory(path, error))
    return {.candidates = {{.folder = path, .is_known_job = true}}};
  Finds finds;
  if (!error) {
    for (const fs::directory_entry& entry : fs::directory_iterator(path, error)) {
      std::error_code gone;
      if (!entry.is_regular_file(gone)) finds.candidates.push_back({.folder = entry.path()});
      if (finds.candidates.size() > kMostFolders)
        throw Error("{} holds over {} folders; name the jobs", folder.string(), kMostFolders);
    }
  }
  if (error) throw Error("cannot look in {}: {}", folder.string(), error.message());
  return finds;
}

Finds look_at(const Candidate& candidate) {
  const bool is_readable = trouble_with(candidate.folder) == 0;
  if (!is_readable && !candidate.is_known_job) return {};
  Listing listing{.job = is_readable ? fs::canonical(candidate.folder) : candidate.folder,
                  .owner = candidate.queued_by};
  if (struct stat status{}; stat(listing.job.c_str(), &status) == 0)
    listing.owner = user_name(status.st_uid);
  listing.state = is_readable ? "" : "private";
  if (is_readable) {
    listing.source = Listing::Source::kFolder;
    read_as_owner_of(listing.job);
    if (const auto published = read_published(candidate.folder / store::kSummaryFile))
      take_summary(listing, published->summary);
    const bool may_read = access((candidate.folder / store::kSettingsFile).c_str(), R_OK) == 0;
    if (!listing.summary && may_read) ask_history(listing);
    if (listing.state.empty()) listing.state = "private";
  }
  if (!listing.summary && candidate.only_waits) {
    listing.state = "queued";
    listing.source = Listing::Source::kQueue;
  }
  return {.listings = {listing}};
}

}  // namespace bellows::cli::top
