#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "store/publish/notes.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/stock.hpp"
#include "store/publish/version.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// Puts that version in the file's place, if there is a sound copy of it. `before` is called first.
bool put_in_place(
    const wire::Event& record, const Sight& file, OutputFolder& folder, Stock& stock,
    const std::function<void()>& before = [] {});

/// Follows the files that a program replaces. Of a name's versions only the newest is put in place.
/// What is there is set aside first, unless it is one of them. Every call may block, and throws
/// Error when the disk fails.
class Replacements {
 public:
  /// What one round is to do, and has done.
  struct Round {
    std::unordered_map<std::uint64_t, std::uint64_t> to_come;  ///< Records, by their name's hash.
    std::set<std::string> due;         ///< Their last version must be in place afterwards.
    std::set<std::string> owed;        ///< As in Progress.
    std::vector<std::string> sources;  ///< They may go once the round has been noted.
  };

  /// All must outlive it.
  Replacements(OutputFolder& folder, Stock& stock, Notes& notes,
               std::set<std::pair<std::string, Step>> given_up)
      : folder_(folder), stock_(stock), notes_(notes), given_up_(std::move(given_up)) {}

  /// For each replacement that stands, in order.
  void follow(const wire::Event& record, bool is_new, Round& round);

  bool knows(const std::string& name) const { return last_.contains(name); }
  Step step_of(const std::string& name) const { return last_.at(name).version.step; }

  struct Differing {
    std::set<std::string> changed;
    std::set<std::string> absent;
  };
  /// Of the files whose loss has not been accepted.
  Differing find_differing() const;

 private:
  struct Last {
    Version version;
    bool is_only = true;
  };
  struct Found {
    Sight file;
    bool is_own = false;
  };

  void settle(const wire::Event& record, const Found& found, Round& round);

  OutputFolder& folder_;
  Stock& stock_;
  Notes& notes_;
  std::set<std::pair<std::string, Step>> given_up_;
  std::unordered_map<std::string, Last> last_;
  std::unordered_map<std::string, Found> found_;  ///< Until their last record of the round.
};

}  // namespace bellows::store
