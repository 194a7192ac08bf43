#include "cli/top/search.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "base/clock.hpp"
#include "base/deaf_thread.hpp"
#include "base/environment.hpp"
#include "cli/client/summaries.hpp"

namespace bellows::cli::top {
namespace {

constexpr Seconds kPatience = 1.5;
constexpr Seconds kPollGap = 0.002;

bool is_ready(const std::shared_future<Finds>& finds) {
  return finds.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

/// A job may be found in several places. Anyone can name any folder, so listings of different
/// owners stay apart.
void keep_best_of_each(std::vector<Listing>& listings) {
  const auto job_of = [](const Listing& one) { return std::tie(one.owner, one.job); };
  std::ranges::stable_sort(listings, std::greater(), [](const Listing& one) {
    return std::pair(one.summary.has_value(), one.source);
  });
  std::ranges::stable_sort(listings, {}, job_of);
  const auto repeated = std::ranges::unique(listings, {}, job_of);
  listings.erase(repeated.begin(), repeated.end());
}

/// The board also knows of jobs in those folders that the caller cannot enter.
Finds look_on_board_for(const std::filesystem::path& board,
                        const std::vector<std::string>& folders) {
  Finds finds = look_on_board(board);
  if (folders.empty()) return finds;
  std::vector<std::filesystem::path> given;
  for (std::error_code ignored; const std::string& folder : folders)
    given.push_back(std::filesystem::canonical(folder, ignored));
  std::erase_if(finds.listings, [&](const Listing& listing) {
    const std::filesystem::path job = listing.job;
    return std::ranges::count(given, job) + std::ranges::count(given, job.parent_path()) == 0;
  });
  return {.listings = finds.listings};
}

}  // namespace

Search::Errand Search::start(Errand::Kind kind, const std::string& place,
                             std::function<Finds()> look) {
  std::shared_future<Finds>& finds = under_way_[{kind, place}];
  if (!finds.valid()) {
    std::packaged_task<Finds()> task(std::move(look));
    finds = task.get_future();
    start_deaf_thread(std::move(task));
  }
  return {kind, place, finds};
}

std::vector<Search::Errand> Search::start_first_errands() {
  using enum Errand::Kind;
  std::vector<Errand> errands;
  for (const std::string& folder : folders_)
    errands.push_back(start(kGivenFolder, folder, std::bind_front(look_in_folder, folder)));
  if (const auto board = board_folder(); !board.empty()) {
    errands.push_back(
        start(kOtherPlace, "the board", std::bind_front(look_on_board_for, board, folders_)));
  }
  if (!folders_.empty()) return errands;
  errands.push_back(start(kOtherPlace, "the current folder", std::bind_front(look_in_folder, ".")));
  errands.push_back(start(kOtherPlace, "Slurm's queue",
                          [] { return find_on_path("squeue", "") ? look_in_queue() : Finds(); }));
  return errands;
}

void Search::collect(const Errand& errand, std::vector<Errand>& open, Result& result) try {
  using enum Errand::Kind;
  under_way_.erase({errand.kind, errand.place});
  const Finds& finds = errand.finds.get();
  result.listings.insert(result.listings.end(), finds.listings.begin(), finds.listings.end());
  for (const Candidate& candidate : finds.candidates) {
    open.push_back(start(candidate.queued_by.empty() ? kCandidate : kQueuedJob, candidate.folder,
                         std::bind_front(look_at, candidate)));
  }
} catch (const std::exception& error) {
  result.warnings.emplace_back(error.what());
  result.has_missed_a_given_folder |= errand.kind == Errand::Kind::kGivenFolder;
}

Search::Result Search::run() {
  const Seconds deadline = steady_seconds() + kPatience;
  Result result;
  std::vector<Errand> open = start_first_errands();
  for (; !open.empty() && steady_seconds() < deadline; sleep_for(kPollGap)) {
    for (const Errand& errand : std::exchange(open, {})) {
      if (is_ready(errand.finds)) {
        collect(errand, open, result);
      } else {
        open.push_back(errand);
      }
    }
  }
  for (const Errand& errand : open) {
    if (errand.kind == Errand::Kind::kOtherPlace) {
      result.warnings.push_back(fmt::format("{} does not answer in time", errand.place));
    } else if (std::ranges::count(result.listings, errand.place, &Listing::job) == 0) {
      result.listings.push_back({.job = errand.place, .state = "unreadable"});
    }
  }
  keep_best_of_each(result.listings);
  return result;
}

}  // namespace bellows::cli::top
