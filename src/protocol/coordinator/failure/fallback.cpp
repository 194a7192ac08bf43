#include "protocol/coordinator/failure/fallback.hpp"

#include <utility>

namespace bellows::protocol {
namespace {

constexpr Seconds kRetryInterval = 2;

}  // namespace

void Fallback::choose(std::function<void(const Choice&)> done) {
  const auto work = [disk = office_.context.config().job_disk] {
    return store::Checkpoints(disk).list();
  };
  const auto listed = [this, done = std::move(done)](auto listing) {
    if (listing.value) return done(choose_among(*listing.value));
    // Nothing tells how much a start from the beginning would lose, so this has no time limit.
    try_later(listing.error);
    done({});
  };
  tasks_.run(Pool::kCheckpoint, "list checkpoints", {}, work, listed);
}

Fallback::Choice Fallback::choose_among(const store::Checkpoints::Listing& listing) {
  for (const auto& [name, why] : listing.failures) {
    const bool is_older = !listing.manifests.empty() && name < listing.manifests.front().name() &&
                          !is_passed_over(listing.manifests.front().name());
    if (is_older || is_passed_over(name)) continue;
    could_not_read(name, why);
    return {};
  }
  for (const auto& damage : listing.damage) office_.chronicle.warn(damage);
  for (const auto& manifest : listing.manifests) {
    if (is_passed_over(manifest.name())) continue;
    wire::Restore restore;
    restore.set_source(wire::Restore::CHECKPOINT);
    restore.set_checkpoint(manifest.name());
    *restore.mutable_cursor() = manifest.cursor();
    return {true, std::move(restore)};
  }
  return {true};
}

bool Fallback::is_passed_over(const std::string& name) const {
  return condemned_.contains(name) || given_up_.contains(name);
}

void Fallback::condemn(const std::string& checkpoint) {
  condemned_.insert(checkpoint);
  const auto work = [checkpoint, disk = office_.context.config().job_disk] {
    store::Checkpoints(disk).condemn(checkpoint);
  };
  tasks_.run(Pool::kCheckpoint, "condemn checkpoint", {}, work, [](auto) {});
}

void Fallback::could_not_read(const std::string& checkpoint, const std::string& why) {
  const Seconds now = office_.context.now();
  if (now > failing_since_.try_emplace(checkpoint, now).first->second + kDiskPatience) {
    given_up_.insert(checkpoint);
    return office_.chronicle.warn("passing over a checkpoint: " + why);
  }
  try_later(why);
}

void Fallback::try_later(const std::string& why) {
  next_try_ = office_.context.after(kRetryInterval);
  if (std::exchange(last_warning_, why) != why)
    office_.chronicle.warn("waiting for a checkpoint: " + why);
}

void Fallback::reset() {
  failing_since_.clear();
  given_up_.clear();
  last_warning_.clear();
}

}  // namespace bellows::protocol
