#include "node/computation/retries.hpp"

#include <filesystem>
#include <map>

#include "grid/call.hpp"
#include "grid/user_code.hpp"

namespace bellows::node {
namespace {

using enum Outputs::Mark;

constexpr std::size_t kMaxNames = 20'000;
constexpr int kTileBits = 25;

thread_local std::map<std::string, bool> begun_by_call;  ///< Each with whether it is whole.

grid::Call own_call() {
  return grid::own_call().value_or(grid::Call());
}

}  // namespace

void Retries::begin_run() {
  end_call();
  const std::lock_guard lock(mutex_);
  deeds_of_loop_.clear();
}

void Retries::begin_iteration(Step first_step) {
  end_call();  // A replay would begin here.
  iterations_first_step_ = first_step;
  const std::lock_guard lock(mutex_);
  introduced_.clear();
}

void Retries::introducing(const std::string& name, bool is_new) {
  if (own_call().tile) return;
  // The trial of an amendment does not know its iteration.
  if (is_new && grid::call_watch != nullptr && !outputs_.is_marked(name, kIntroduced))
    outputs_.mark(name, kIntroduced, iterations_first_step_);
  const std::lock_guard lock(mutex_);
  if (introduced_.size() < kMaxNames) introduced_.insert(name);
}

bool Retries::is_yet_to_come(const std::string& name, bool is_repeat) {
  if (const std::lock_guard lock(mutex_);
      introduced_.contains(name) || introduced_.size() >= kMaxNames)
    return false;
  return outputs_.number_of(name, kIntroduced) >= iterations_first_step_.load() &&
         last_deed(name) == Deed::kNone &&
         (is_repeat || was_tried(name, kMade) || was_tried(name, kReceived));
}

void Retries::end_call() {
  begun_by_call.clear();
}

std::uint64_t Retries::own_place() const {
  const grid::Call call = own_call();
  return call.tile ? (call.step << kTileBits) + *call.tile + 1 : loops_step_ << kTileBits;
}

/// The tiles of one superstep have no order, so another's deed is no first try of this one's.
bool Retries::was_tried(const std::string& name, Outputs::Mark mark) const {
  if (begun_by_call.contains(name) && begun_by_call.at(name)) return false;
  const auto place = outputs_.number_of(name, mark);
  return place && (*place == own_place() || *place >> kTileBits > own_place() >> kTileBits);
}

void Retries::note(const std::string& name, Deed deed) {
  if (own_call().tile) return;
  const std::lock_guard lock(mutex_);
  if (deeds_of_loop_.size() >= kMaxNames) deeds_of_loop_.clear();
  deeds_of_loop_[name] = deed;
}

Retries::Deed Retries::last_deed(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return deeds_of_loop_.contains(name) ? deeds_of_loop_.at(name) : Deed::kNone;
}

void Retries::beginning(const std::string& name, bool is_whole) {
  if (begun_by_call.size() < kMaxNames) begun_by_call[name] = is_whole;
  if (is_whole || last_deed(name) == Deed::kRemoved) note(name, Deed::kBegun);
}

void Retries::beginning_folder(const std::string& name) {
  const bool was_removed = last_deed(name) == Deed::kRemoved;
  beginning(name);
  if (!was_removed) note(name, Deed::kMadeFolder);
}

bool Retries::is_whole(const std::string& name) {
  return own_call().tile ? begun_by_call.contains(name) && begun_by_call.at(name)
                         : last_deed(name) == Deed::kBegun;
}

void Retries::making(const std::string& name) {
  outputs_.mark(name, kMade, own_place());
}

bool Retries::was_made_by_first_try(const std::string& name) const {
  return was_tried(name, kMade);
}

void Retries::removing(const std::string& name) {
  outputs_.has(name);  // The call is judged only when that mark has gone.
  outputs_.unmark(name, kMade);
  note(name, Deed::kRemoved);
  if (begun_by_call.contains(name) || was_tried(name, kRemoved)) return;
  outputs_.mark(name, kRemoved, own_place());
  std::error_code absent;
  if (is_directory(std::filesystem::symlink_status(name, absent)))
    outputs_.mark(name, kRemovedFolder);
}

bool Retries::was_removed_by_first_try(const std::string& name) {
  if (last_deed(name) == Deed::kBegun || !was_tried(name, kRemoved)) return false;
  outputs_.writing(name);  // The first try was judged, perhaps before an amendment.
  return true;
}

bool Retries::lacks_folder(const std::string& name) {
  return (own_call().tile || last_deed(name) != Deed::kRemoved) &&
         outputs_.is_marked(name, kRemovedFolder) && was_removed_by_first_try(name);
}

void Retries::standing_in(const std::string& folder) {
  note(folder, Deed::kStoodIn);
}

bool Retries::is_stand_in(const std::string& folder) {
  return last_deed(folder) == Deed::kStoodIn;
}

void Retries::receiving(const std::string& name) {
  outputs_.mark(name, kReceived, own_place());
  beginning(name);
}

bool Retries::was_received_by_first_try(const std::string& name) {
  for (std::filesystem::path part = name; part.has_relative_path(); part = part.parent_path()) {
    if (begun_by_call.contains(part) || last_deed(part) == Deed::kBegun) return false;
    if (was_tried(part, kReceived)) return true;
  }
  return false;
}

}  // namespace bellows::node
