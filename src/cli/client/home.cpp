#include "cli/client/home.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <ranges>
#include <vector>

#include "base/check.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/program_files.hpp"
#include "cli/client/results.hpp"
#include "ledger/members.hpp"
#include "net/credentials.hpp"
#include "protocol/coordinator/history/event_log.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/history/history_reader.hpp"
#include "store/history/segment.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kNanoseconds = 1'000'000'000;
constexpr const char* kKey = "credentials/key.pem";
/// The user's word for one copy, and so removed once that is a job of its own.
constexpr const char* kOwnLinksMark = "links-are-its-own";
/// Empty, unless the job's files are known to be the ones that it had before.
constexpr const char* kRestoredMark = "restored";

struct stat status_of(const fs::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return status;
}

std::int64_t nanoseconds_of(const timespec& time) {
  return time.tv_sec * kNanoseconds + time.tv_nsec;
}

/// Some mounts give only whole seconds.
bool has_same_key(const wire::Home& now, const wire::Home& then) {
  const std::int64_t a = now.key_changed_ns();
  const std::int64_t b = then.key_changed_ns();
  const bool is_coarse = a % kNanoseconds == 0 || b % kNanoseconds == 0;
  return a == 0 || b == 0 || a == b || (is_coarse && a / kNanoseconds == b / kNanoseconds);
}

/// A new mode, owner or link changes the key's ctime too, but not the time of its birth.
bool is_the_keys_first_file(const Job& job) {
  struct statx key{};
  return statx(AT_FDCWD, (job.folder.way() / kKey).c_str(), 0, STATX_BTIME, &key) == 0 &&
         (key.stx_mask & STATX_BTIME) != 0 && key.stx_btime.tv_sec > 0 &&
         nanoseconds_of({key.stx_btime.tv_sec, key.stx_btime.tv_nsec}) <=
             job.settings.home().key_changed_ns();
}

/// As when make_own() has failed half-way.
bool has_lost_its_key(const fs::path& folder) {
  return access((folder / kKey).c_str(), F_OK) != 0 && errno == ENOENT;
}

/// Whatever restores a file gives it its old time of change, and cannot give it its old ctime.
std::vector<struct stat> history_put_back(const Job& job) {
  constexpr time_t kSlackSeconds = 1;
  std::vector<struct stat> parts{status_of(job.folder.way() / "events")};
  if (const auto segments = store::list_segments(*job.disk); !segments.empty())
    parts.push_back(status_of(job.folder.way() / segments.back().path()));
  std::erase_if(parts, [](const struct stat& part) {
    return part.st_ctime <= part.st_mtime + kSlackSeconds;
  });
  return parts;
}

/// A site's etcd that does not answer now may do so later.
bool may_ledger_know_more(const Job& job) {
  const auto record = CoordinatorClient(job).read_record();
  if (!record) return !job.settings.etcd().empty();
  const store::Summary history = store::summarise(*job.disk, store::Extent::kWritten);
  return record->term() > job.last_term() ||
         !protocol::not_yet_logged({record->events().begin(), record->events().end()}, history)
              .empty();
}

/// A restore gives the settings their old time, and the history a new ctime. So if the settings are
/// the younger, a command has dealt with that restore.
bool has_parted_since_restore(const Job& job) {
  const timespec written = status_of(job.folder.way() / store::kSettingsFile).st_mtim;
  const auto is_no_later = [&](const struct stat& part) {
    return nanoseconds_of(part.st_ctim) <= nanoseconds_of(written);
  };
  return job.settings.bygone_term() == job.last_term() &&
         std::ranges::all_of(history_put_back(job), is_no_later);
}

/// Within JOB: those at its top, and those that stand for a checkpoint or a series of snapshots.
std::vector<fs::path> links_in(const fs::path& folder) {
  std::vector<fs::path> links;
  for (const fs::directory_entry& part : fs::directory_iterator(folder)) {
    if (part.is_symlink()) links.push_back(part.path().filename());
  }
  for (const fs::path inner : {"checkpoints", "snapshots"}) {
    std::error_code absent;
    for (const fs::directory_entry& part : fs::directory_iterator(folder / inner, absent)) {
      if (part.is_symlink() && part.is_directory(absent))
        links.push_back(inner / part.path().filename());
    }
  }
  return links;
}

/// Two jobs would delete each other's checkpoints. Nothing tells whether a link that leads out of
/// the copy is also another's: the original may have moved, or this may be a copy of a copy.
void refuse_shared_parts(const Job& copy) {
  const wire::Home& home = copy.settings.home();
  const bool is_marked = copy.disk->size(kOwnLinksMark).has_value();
  if (!is_original_there(copy) && is_marked) return;
  for (const fs::path& name : links_in(copy.path)) {
    std::error_code absent;
    const fs::path part = copy.path / name;
    if (copy.path != home.path() && fs::equivalent(part, home.path() / name, absent)) {
      throw Error("{} shares '{}' with {}, through a link; copy the job with `cp -aL`", copy.name,
                  name.string(), home.path());
    }
    const bool leads_out =
        fs::is_directory(part, absent) &&
        !fs::canonical(part, absent).native().starts_with(copy.path.native() + "/");
    if (is_marked || !leads_out) continue;
    throw Error(
        "{0} may share '{1}', through a link, with another copy of the job that was at {2}; copy "
        "the job with `cp -aL`, or if no other job uses that folder, say so with `touch {0}/{3}`",
        copy.name, name.string(), home.path(), kOwnLinksMark);
  }
}

/// Nothing if `one` cannot be written.
std::optional<bool> does_mark_show(const fs::path& one, const fs::path& other) {
  const std::string mark = ".mark-" + unique_name();
  std::error_code error;
  if (!fs::create_directory(one / mark, error)) return std::nullopt;
  const fs::directory_iterator makes_nfs_look_afresh(other, error);
  const bool shows = fs::exists(other / mark, error);
  fs::remove(one / mark, error);
  return shows;
}

/// A snapshot of a volume keeps every inode, just as a second mount does. But what is made in the
/// one does not show in the other.
bool are_one_folder(const fs::path& one, const fs::path& other) {
  if (status_of(one).st_dev == status_of(other).st_dev) return true;
  const std::optional<bool> shows = does_mark_show(one, other);
  return shows ? *shows : does_mark_show(other, one).value_or(false);
}

/// Another job may have been given the inode of one that was deleted.
bool is_original(const Job& copy, const fs::path& folder) try {
  if (status_of(folder).st_ino != copy.settings.home().inode()) return false;
  const std::optional<wire::Settings> settings = store::read_settings(*store::posix_disk(folder));
  const std::string& own = copy.settings.identity();
  return settings && settings->identity().starts_with(own.substr(0, own.find('/')));
} catch (const Error&) {
  return false;
}

/// Among the folders in `folder`, and in those down to `depth`.
std::optional<fs::path> seek_original(const Job& copy, const fs::path& folder, int depth,
                                      int& entries_left) {
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end && entries_left-- > 0;
       at.increment(error)) {
    std::error_code unknown;
    if (at->is_symlink(unknown) || !at->is_directory(unknown) || at->path() == copy.path) continue;
    if (fs::exists(at->path() / kKey, unknown)) {
      if (is_original(copy, at->path())) return at->path();
    } else if (depth > 0) {
      if (auto found = seek_original(copy, at->path(), depth - 1, entries_left)) return found;
    }
  }
  return std::nullopt;
}

/// A job keeps its inode when it is renamed, or put away in a folder nearby.
std::optional<fs::path> find_original(const Job& copy) {
  const fs::path home = copy.settings.home().path();
  if (is_original_there(copy)) return home;
  int entries_left = 20'000;
  for (int depth = 0; depth <= 2; ++depth) {
    for (const fs::path& near :
         {home.parent_path(), copy.path.parent_path(), fs::path(copy.settings.directory())}) {
      if (auto found = seek_original(copy, near, depth, entries_left)) return found;
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_original_there(const Job& copy) {
  const wire::Home& home = copy.settings.home();
  return copy.path != home.path() && status_of(home.path()).st_ino == home.inode();
}

void go_on_sparing_original(const Job& job, const Job& amended) {
  const auto arguments = [](const Job& one) {
    return one.settings.command() | std::views::drop(1);
  };
  if (job.settings.directory() != amended.settings.directory()) return;
  const bool is_alike = std::ranges::equal(arguments(job), arguments(amended));
  const node::AfterRun before = job.after_run();
  const node::AfterRun after(job.folder.way(), amended.settings);
  const fs::path original =
      job.is_copy ? find_original(job).value_or("") : fs::path(before.original());
  std::error_code absent;
  if (is_alike && !original.empty() && fs::exists(original / kKey, absent))
    return after.note_original(original);
  // Other arguments need not mean other names for its outputs.
  const std::string distant = job.is_copy        ? job.settings.home().path()
                              : original.empty() ? before.distant_original()
                                                 : original.native();
  if (!distant.empty())
    after.note_distant_original(distant, !is_alike || before.has_other_arguments());
}

void check_may_become_own(const Job& copy) {
  const std::string original = copy.settings.home().path();
  refuse_shared_parts(copy);
  if (const auto runner = find_runner(copy)) {
    throw Error("{} is the running job {}, seen another way: {}; name it by that path", copy.name,
                original, *runner);
  }
  const mode_t group_bit = status_of(copy.folder.way()).st_mode & S_ISGID;
  if (chmod(copy.folder.way().c_str(), S_IRWXU | group_bit) != 0) {
    throw Error("{} is a copy of {}, and not yours to change; copy it to a folder of your own",
                copy.name, original);
  }
}

void make_own(Job& copy, const JobLock& lock) {
  const std::string original = copy.settings.home().path();
  check_may_become_own(copy);
  remember_restore(copy);
  const std::optional<fs::path> now = find_original(copy);
  now ? copy.after_run().note_original(*now)
      : copy.after_run().note_distant_original(original, false);
  fs::remove_all(ledger::ledger_folder(copy.folder.way()));
  fs::remove_all(copy.folder.way() /
                 "credentials");  // In a copy made of hard links, they are shared.
  net::create_credentials(copy.folder.way());
  skip_lost_terms(copy);
  wire::Event event;
  event.set_event("copied");
  event.set_text(original);
  copy.note_in_history(event);
  copy.settings.set_bygone_term(copy.last_term());
  copy.settings.set_job_id(unique_name());
  *copy.settings.mutable_home() = home_of(copy.path);
  // The older Bellows could not read what we write. An amendment that succeeds writes it all.
  if (copy.is_of_this_format()) lock.write_settings(copy);
  copy.disk->remove(kOwnLinksMark);
  copy.is_copy = false;
}

wire::Home home_of(const fs::path& folder) {
  wire::Home home;
  home.set_path(folder);
  home.set_inode(status_of(folder).st_ino);
  home.set_key_changed_ns(nanoseconds_of(status_of(folder / kKey).st_ctim));
  return home;
}

// Device numbers differ between machines, and on a few file systems inodes do too. So another inode
// must come with another path or a key that was made later. With the same inode, it takes an
// original that is seen to be another folder.
bool is_copy(const fs::path& folder, const wire::Settings& settings) {
  if (!settings.has_home()) return false;
  const wire::Home& home = settings.home();
  const wire::Home here = home_of(folder);
  if (here.inode() != home.inode())
    return folder != home.path() || !has_same_key(here, home) || has_lost_its_key(folder);
  if (folder == home.path()) return false;
  const ino_t originals = status_of(home.path() / fs::path(kKey)).st_ino;
  return status_of(home.path()).st_ino == home.inode() && originals != 0 &&
         (originals != status_of(folder / kKey).st_ino || !are_one_folder(folder, home.path()));
}

bool may_be_restored(const Job& job) {
  const wire::Home here = home_of(job.path);
  const bool cannot_tell = here.key_changed_ns() == 0;  // The disk has failed.
  return job.is_copy || cannot_tell || !has_same_key(here, job.settings.home()) ||
         job.disk->size(kRestoredMark);
}

bool may_have_been_copied(const Job& job) {
  if (job.is_copy || job.disk->size(kRestoredMark) == 0U) return true;
  return !has_same_key(home_of(job.path), job.settings.home()) && !is_the_keys_first_file(job);
}

bool may_have_later_private_ledger(const Job& job) {
  if (!job.settings.etcd().empty()) return false;
  const bool is_restored = !has_same_key(home_of(job.path), job.settings.home()) ||
                           (!history_put_back(job).empty() && !has_parted_since_restore(job));
  return is_restored && !CoordinatorClient(job).read_record();
}

void leave_ledger_behind(const Job& job, wire::Settings& next) {
  next.set_job_id(unique_name());
  next.set_bygone_term(job.last_term());
}

void part_from_later_ledger(const Job& job, wire::Settings& next) {
  const bool is_restored =
      !has_same_key(home_of(job.path), job.settings.home()) || !history_put_back(job).empty();
  if (is_restored && may_ledger_know_more(job)) leave_ledger_behind(job, next);
}

void remember_restore(const Job& job) {
  if (may_have_been_copied(job)) {
    if (job.disk->size(kRestoredMark) > 0U) job.disk->remove(kRestoredMark);
    job.disk->create(kRestoredMark);
  } else if (may_be_restored(job)) {
    store::replace_file(*job.disk, kRestoredMark, "new", "in place\n");
  }
}

void part_from_any_later_ledger(Job& job) {
  const std::string id = job.settings.job_id();
  part_from_later_ledger(job, job.settings);
  if (may_have_later_private_ledger(job)) leave_ledger_behind(job, job.settings);
  if (job.settings.job_id() == id) return;  // Its ledger knows every term.
  skip_lost_terms(job);
  job.settings.set_bygone_term(job.last_term());
}

void settle_restore(Job& job) {
  refuse_missing_results(job);
  set_aside_revived_snapshots(job);
  if (may_be_restored(job)) set_aside_later_snapshots(job);
  if (may_have_been_copied(job)) {
    mend_files(job);
    job.after_run().forget_attempts();
  }
  part_from_any_later_ledger(job);
  job.disk->remove(kRestoredMark);
  job.settings.mutable_home()->set_key_changed_ns(home_of(job.path).key_changed_ns());
}

std::string unique_name() {
  std::random_device source;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", source(), source(), source(), source());
}

}  // namespace bellows::cli
