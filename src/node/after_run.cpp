#include "node/after_run.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAtWork = "at-work";
constexpr const char* kOriginal = "original";
constexpr const char* kDistantOriginal = "distant-original";
constexpr const char* kOtherArguments = "other-arguments";
constexpr const char* kSucceeded = "succeeded";
constexpr Seconds kPollGap = 0.03;

/// False if it was there already.
bool make_mark(const fs::path& mark) {
  const auto disk = store::posix_disk(mark.parent_path());
  if (!disk->create(mark.filename())) return false;
  disk->sync_folder("");
  return true;
}

/// NFS remembers for a minute that a name was absent, unless its folder is opened.
std::vector<std::string> marks_in(const fs::path& folder) {
  return store::posix_disk(folder)->list("");
}

std::string name_of(std::uint32_t attempt) {
  return fmt::format("attempt-{}", attempt);
}

}  // namespace

AfterRun::AfterRun(const fs::path& job, const wire::Settings& settings)
    : folder_(job / settings.computation().folder() / "after-run"), settings_(settings) {}

void AfterRun::prepare() const {
  fs::create_directories(folder_ / kAtWork);
}

void AfterRun::note_original(const std::string& path) const {
  if (fs::exists(folder_)) store::replace_file(*store::posix_disk(folder_), kOriginal, "new", path);
}

std::string AfterRun::original() const {
  return store::read_file(*store::posix_disk(folder_), kOriginal).value_or("");
}

void AfterRun::note_distant_original(const std::string& path, bool has_other_arguments) const {
  if (!fs::exists(folder_)) return;
  if (has_other_arguments) make_mark(folder_ / kOtherArguments);
  store::replace_file(*store::posix_disk(folder_), kDistantOriginal, "new", path);
}

std::string AfterRun::distant_original() const {
  return store::read_file(*store::posix_disk(folder_), kDistantOriginal).value_or("");
}

bool AfterRun::has_other_arguments() const {
  return std::ranges::count(marks_in(folder_), kOtherArguments) > 0;
}

bool AfterRun::is_owed() const try {
  constexpr std::uint32_t kFirstFormatWithMarks = 5;
  return settings_.format() >= kFirstFormatWithMarks &&
         std::ranges::count(marks_in(folder_), kSucceeded) == 0;
} catch (const Error&) {
  return false;
}

std::uint32_t AfterRun::attempts() const try {
  const std::vector<std::string> marks = marks_in(folder_);
  std::uint32_t count = 0;
  while (std::ranges::binary_search(marks, name_of(count + 1))) ++count;
  return count;
} catch (const Error&) {
  return 0;
}

void AfterRun::forget_attempts() const {
  const auto disk = store::posix_disk(folder_);
  const std::uint32_t count = attempts();
  if (count == 0 && !disk->size(kSucceeded)) return;
  disk->remove(kSucceeded);
  for (std::uint32_t attempt = count; attempt > 0; --attempt) disk->remove(name_of(attempt));
  disk->sync_folder("");
}

bool AfterRun::wait_until_idle(const std::function<bool()>& gives_up) const {
  if (attempts() == 0) return true;
  Lookout lookout(folder_ / kAtWork, settings_);
  for (; is_owed(); sleep_for(kPollGap)) {
    const std::vector<Lookout::Other> others = lookout.look();
    if (others.empty()) break;
    if (std::ranges::all_of(others, &Lookout::Other::is_in_doubt)) {
      throw Error(
          "cannot tell whether {} still runs the code after run(); if it does not, remove {}",
          others.front().who, fs::canonical(folder_ / kAtWork / others.front().name).string());
    }
    if (gives_up()) return false;
  }
  return true;
}

// It shows itself first, so that whoever sees its number and nobody at work knows that it is over.
void AfterRun::make_attempt(std::uint32_t number, const std::function<bool()>& attempt) const {
  if (!fs::exists(folder_.parent_path()) || !is_owed()) return;
  const Presence presence(folder_ / kAtWork, settings_, Presence::IfAbsent::kStayAbsent);
  if (make_mark(folder_ / name_of(number)) && attempt()) make_mark(folder_ / kSucceeded);
}

}  // namespace bellows::node
