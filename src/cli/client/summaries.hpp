#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "cli/client/job.hpp"
#include "wire/summary.pb.h"

// Reading what jobs publish: see store/job_summary.hpp. That takes no key and asks no node. The
// files may be another user's, and may be anything.
namespace bellows::cli {

struct Published {
  wire::JobSummary summary;
  uid_t owner = 0;  ///< Of the file, so nobody can publish in another's name.
};

/// BELLOWS_BOARD, or else a folder of the user's own. Empty if there is to be none.
std::filesystem::path board_folder();

/// Nothing unless that is a plain file which holds a summary.
std::optional<Published> read_published(const std::filesystem::path& file);

/// However old it is. An empty one if the job has published none.
wire::JobSummary last_summary(const Job& job);

/// Whether it still says what the job is doing.
bool is_current(const wire::JobSummary& summary);

/// Throws Error if the board exists and cannot be listed.
std::vector<Published> read_board(const std::filesystem::path& board);

}  // namespace bellows::cli
