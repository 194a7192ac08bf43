#include "store/publish/stock.hpp"

#include <algorithm>
#include <limits>

#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"
#include "store/publish/staging.hpp"

// A staged file is named STEP-TAG, by a step at which it was already current, or the one before.
// One that is kept is named STEP-TAG-UNTIL.
namespace bellows::store {
namespace {

Step first_step_of(const Version& version) {
  return numbers_in(version.source.substr(version.source.rfind('/') + 1)).at(0);
}

std::string path_of(const std::string& name) {
  return fmt::format("{}/{}", kStagedFolder, name);
}

std::string kept_path(const std::string& source, Step until) {
  return fmt::format("{}-{}", source, until);
}

}  // namespace

bool Outlook::covers(Step from, Step until) const {
  const auto is_within = [=](Step step) { return from <= step && step < until; };
  return from < until && (settled < until || std::ranges::any_of(points, is_within));
}

const Outlook& Stock::needs() {
  if (needs_) return *needs_;
  // In this order, since a checkpoint is begun before its save is overtaken.
  const Summary history = summarise(*job_);
  Outlook found{.points = Checkpoints::steps_in(*job_),
                .settled = std::max(known_.settled, history.saved.value_or(0))};
  found.points.insert(found.points.end(), known_.points.begin(), known_.points.end());
  if (history.saved) found.points.push_back(*history.saved);
  // A replay may lie behind the last checkpoint.
  if (history.reached >= history.checkpoint)
    found.settled = std::max(found.settled, history.checkpoint);
  return needs_.emplace(std::move(found));
}

void Stock::begin_round(Outlook known) {
  known_ = std::move(known);
  needs_.reset();
  paths_.reset();
  sights_.clear();
}

std::optional<std::string> Stock::find(const Version& version) {
  if (Sight(*job_, version.source).is(version)) return version.source;
  if (!paths_) {
    paths_.emplace();
    for (const std::string& name : job_->list(kStagedFolder)) {
      if (const auto numbers = numbers_in(name); numbers.size() >= 2)
        paths_->emplace(numbers[0], path_of(name));
    }
  }
  for (auto [at, end] = paths_->equal_range(first_step_of(version)); at != end; ++at) {
    const std::string& path = at->second;
    if (path == version.source) continue;
    const Sight& copy = sights_.try_emplace(path, *job_, path).first->second;
    if (copy.size() == version.size && job_->size(path) && copy.is(version)) {
      job_->sync_file(path);  // Its writer may have died first.
      return path;
    }
  }
  return std::nullopt;
}

void Stock::note_end(const Version& version, Step until) {
  Step& end = ends_[{first_step_of(version), version.size}];
  end = std::max(end, until);
}

void Stock::put_away(const Version& version, Step until, const Sight& in_place,
                     const OutputFolder& folder) {
  if (!needs().covers(first_step_of(version), until)) return job_->remove(version.source);
  const std::string path = kept_path(version.source, until);
  if (job_->size(version.source)) {
    job_->rename(version.source, path);
  } else if (!job_->size(path)) {
    const auto copy = in_place.is(version) ? in_place.path() : find(version);
    if (!copy) return;
    folder.sibling(kStagedFolder).replace_by(Sight(*job_, path), *copy);
  }
  if (paths_) paths_->emplace(first_step_of(version), path);
  job_->sync_folder(kStagedFolder);
}

void Stock::tidy(std::optional<Step> checkpoint, const std::function<void()>& check) {
  const std::vector<std::string> names = job_->list(kStagedFolder);
  const auto is_due = [&](const std::vector<std::uint64_t>& numbers) {
    return numbers.size() == 3 || (numbers.size() == 2 && (!checkpoint || numbers[0] < checkpoint));
  };
  if (std::ranges::none_of(names, is_due, numbers_in)) return;
  const Outlook now = checkpoint
                          ? needs()
                          : Outlook{Checkpoints::steps_in(*job_), std::numeric_limits<Step>::max()};
  check();  // So none of those is a successor's.
  for (const std::string& name : names) {
    const auto numbers = numbers_in(name);
    if (!is_due(numbers)) continue;
    const std::string path = path_of(name);
    const bool is_kept = numbers.size() == 3;
    const auto end = is_kept ? ends_.end() : ends_.find({numbers[0], job_->size(path).value_or(0)});
    const Step until = is_kept ? numbers[2] : (end != ends_.end() ? end->second : 0);
    if (!now.covers(numbers[0], until)) {
      try_remove(*job_, path);
    } else if (!is_kept) {
      job_->rename(path, kept_path(path, until));
    }
  }
}

}  // namespace bellows::store
