#include "store/publish/earlier_versions.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"
#include "store/publish/staging.hpp"

namespace bellows::store {
namespace {

/// A staged file's name begins with a step at which it was already current, or the one before.
Step first_step_of(const std::string& source) {
  return numbers_in(source.substr(source.rfind('/') + 1)).at(0);
}

/// Not its old name, from which a deposed coordinator could publish it again.
std::string kept_path(const std::string& source, Step until) {
  return fmt::format("{}-{}", source, until);
}

}  // namespace

bool EarlierVersions::Stock::needs(Step from, Step until) const {
  const auto is_within = [=](Step step) { return from <= step && step < until; };
  return from < until && (saved < until || std::ranges::any_of(checkpoints, is_within));
}

EarlierVersions::Stock& EarlierVersions::stock() {
  if (stock_) return *stock_;
  // In this order, since a checkpoint is begun before its save is overtaken.
  Stock stock{.saved = summarise(*job_).saved.value_or(0)};
  stock.checkpoints = Checkpoints::steps_in(*job_);
  for (const std::string& name : job_->list(kStagedFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 3)
      stock.kept[fmt::format("{}/{}-{}", kStagedFolder, numbers[0], numbers[1])] = numbers[2];
  }
  return stock_.emplace(std::move(stock));
}

void EarlierVersions::follow(const wire::Event& record, bool is_new) {
  const std::uint64_t name = hash_bytes(record.file());
  const auto last = current_.extract(name);
  if (last && is_new) put_away(record.file(), last.mapped(), record.step());
  if (is_staged_path(record.source())) current_[name] = record.source();
}

/// It is still staged, or in place, or an earlier try has put it away.
void EarlierVersions::put_away(const std::string& name, const std::string& source, Step until) {
  if (!stock().needs(first_step_of(source), until)) return job_->remove(source);
  const std::string path = kept_path(source, until);
  const auto earlier = stock().kept.find(source);
  if (job_->size(source)) {
    job_->rename(source, path);
  } else if (earlier != stock().kept.end() && job_->size(kept_path(source, earlier->second))) {
    if (earlier->second >= until) return;
    job_->rename(kept_path(source, earlier->second), path);
  } else if (!folder_->keep(name, path)) {
    return;
  }
  stock().kept[source] = until;
  job_->sync_folder(kStagedFolder);
}

std::optional<std::string> EarlierVersions::find(const wire::Event& record) {
  const auto kept = stock().kept.find(record.source());
  if (kept == stock().kept.end()) return std::nullopt;
  std::string path = kept_path(kept->first, kept->second);
  // Anyone may have changed it while it was in place.
  if (job_->size(path) != record.bytes() || crc_of(*job_, path, record.bytes()) != record.crc32())
    return std::nullopt;
  return path;
}

void EarlierVersions::tidy(bool needs_none) {
  const auto is_kept = [](const std::string& name) { return numbers_in(name).size() == 3; };
  if (!stock_ && std::ranges::none_of(job_->list(kStagedFolder), is_kept)) return;
  const Stock& now = stock();
  for (const auto& [source, until] : now.kept) {
    if (needs_none || !now.needs(first_step_of(source), until))
      try_remove(*job_, kept_path(source, until));
  }
  stock_.reset();
}

}  // namespace bellows::store
