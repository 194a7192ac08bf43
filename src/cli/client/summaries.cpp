#include "cli/client/summaries.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cmath>
#include <cstdlib>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "store/job_summary.hpp"

namespace bellows::cli {

namespace fs = std::filesystem;

fs::path board_folder() {
  if (const char* chosen = std::getenv("BELLOWS_BOARD"))
    return *chosen == '\0' ? fs::path() : fs::absolute(chosen);
  const fs::path home = variable("HOME");
  return home.is_absolute() ? home / ".local/state/bellows/board" : fs::path();
}

std::optional<Published> read_published(const fs::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  struct stat status{};
  std::string text(store::kMostSummaryBytes + 1, '\0');
  const bool is_plain = fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
  const ssize_t size = is_plain ? read(descriptor, text.data(), text.size()) : 0;
  close(descriptor);
  text.resize(std::max<ssize_t>(size, 0));
  const auto summary = store::decode_summary(text);
  return summary ? std::optional(Published{*summary, status.st_uid}) : std::nullopt;
}

wire::JobSummary last_summary(const Job& job) {
  return read_published(job.folder.way() / store::kSummaryFile).value_or(Published()).summary;
}

bool is_current(const wire::JobSummary& summary) {
  return std::abs(unix_seconds() - summary.t()) < store::kSummaryHolds;
}

std::vector<Published> read_board(const fs::path& board) {
  std::vector<Published> found;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(board, error)) {
    if (entry.path().extension() != store::kBoardExtension) continue;
    auto published = read_published(entry.path());
    if (published && std::abs(unix_seconds() - published->summary.t()) < store::kBoardHolds)
      found.push_back(std::move(*published));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error("cannot list the board {}: {}", board.string(), error.message());
  return found;
}

}  // namespace bellows::cli
