#pragma once

#include <functional>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "cli/top/listing.hpp"

namespace bellows::cli::top {

/// Finds jobs within a fixed time. Each place is looked at by a thread of its own, which is left
/// behind if a disk or Slurm's controller hangs. A later round takes its answer instead.
class Search {
 public:
  struct Result {
    std::vector<Listing> listings;      ///< By owner, and then by folder.
    std::vector<std::string> warnings;  ///< Places that gave no answer.
    bool has_missed_a_given_folder = false;
  };

  /// Without folders: the board, Slurm's queue and the current folder.
  explicit Search(std::vector<std::string> folders) : folders_(std::move(folders)) {}

  Result run();

 private:
  struct Errand {
    enum class Kind : std::uint8_t { kGivenFolder, kOtherPlace, kCandidate, kQueuedJob };

    Kind kind;
    std::string place;
    std::shared_future<Finds> finds;
  };

  Errand start(Errand::Kind kind, const std::string& place, std::function<Finds()> look);
  std::vector<Errand> start_first_errands();
  void collect(const Errand& errand, std::vector<Errand>& open, Result& result);

  const std::vector<std::string> folders_;
  std::map<std::pair<Errand::Kind, std::string>, std::shared_future<Finds>> under_way_;
};

}  // namespace bellows::cli::top
