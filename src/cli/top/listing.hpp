#pragma once

#include <cstdint>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "wire/summary.pb.h"

// What `bellows top` knows of one job, and where it learns that. Each call may hang with a disk.
namespace bellows::cli::top {

struct Listing {
  /// Of two listings of one job, the later kind counts.
  enum class Source : std::uint8_t { kNothing, kBoard, kFolder, kQueue };

  std::string job;  ///< The folder.
  std::string owner;
  std::string state;
  Source source = Source::kNothing;
  std::optional<wire::JobSummary> summary;  ///< Only if it still holds.
  std::optional<double> age_s;              ///< Of the job's last summary.
};

/// A folder that may hold a job.
struct Candidate {
  std::filesystem::path folder;
  bool is_known_job = false;  ///< If it cannot be read, it is listed all the same.
  std::string queued_by;      ///< The user whose request for it is in Slurm's queue,
  bool only_waits = false;    ///< and whether none of the job's requests runs.
};

struct Finds {
  std::vector<Listing> listings;
  std::vector<Candidate> candidates;
};

// Each of these throws Error if it cannot look.
Finds look_on_board(const std::filesystem::path& board);
Finds look_in_queue();
/// The folder itself if it is a job's, and otherwise the folders in it.
Finds look_in_folder(const std::filesystem::path& folder);
Finds look_at(const Candidate& candidate);

}  // namespace bellows::cli::top
