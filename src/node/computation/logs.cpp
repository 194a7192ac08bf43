#include "node/computation/logs.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <stdio_ext.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <limits>
#include <tuple>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/file_buffers.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/placing.hpp"
#include "node/computation/version.hpp"

// Null unless the program links libgfortran. With no unit, it flushes all.
extern "C" [[gnu::weak]] void _gfortran_flush_i4(int* unit);  // NOLINT

namespace bellows::node {
namespace {

using enum Outputs::Mark;

constexpr std::size_t kMaxNames = 20'000;
constexpr std::streamsize kTextSampleBytes = 4096;
constexpr Seconds kLongestWait = 20;
constexpr Step kNeverHeld = std::numeric_limits<Step>::max();
constexpr char kSpecial = '!';  ///< Before the path of a unit that only its OPEN can connect.
constexpr pid_t kTheLoop = -1;
constexpr pid_t kAThread = 0;  ///< Of the program's own, whose work has no end that could be seen.

/// The locks on the files that this thread's kernel has begun, and that may turn out to be logs.
thread_local std::map<std::string, std::array<std::shared_ptr<void>, 2>> being_begun;

thread_local std::vector<std::string> stray;

std::string name_of_unit(int unit) {
  return fmt::format("unit {}", unit);
}

pid_t own_caller() {
  const auto call = grid::own_call();
  if (!call) return kAThread;
  return call->tile ? gettid() : kTheLoop;
}

Step own_step() {
  return grid::own_call().value_or(grid::Call()).step;
}

off_t size_of(int descriptor) {
  struct stat status{};
  fstat(descriptor, &status);
  return status.st_size;
}

/// Going by its first bytes.
bool is_text(int descriptor) {
  std::string start(kTextSampleBytes, '\0');
  std::ifstream file(path_of(descriptor), std::ios::binary);
  start.resize(file.read(start.data(), kTextSampleBytes).gcount());
  return start.find('\n') != std::string::npos && start.find('\0') == std::string::npos;
}

}  // namespace

struct Logs::Log {
  int descriptor = -1;
  int original = -1;  ///< Of which this is a copy, if that appended.
  std::string name;
  FILE* stream = nullptr;
  std::atomic<ino_t> inode = 0;
  std::mutex mutex;

  /// It has outlasted the code that opened it, so every process is taken to have it open.
  bool is_shared = false;
  pid_t opener = 0;
  Placing opening;                     ///< The turn in which that was.
  std::optional<off_t> first_seen_at;  ///< When the iteration that opened it was over.
  Step first_step = 0;                 ///< Of that iteration.
  bool is_abandoned = false;
  bool is_afresh = false;  ///< Its opening has begun it.
  std::optional<int> unit;
  bool is_plain_unit = false;
  Step checked_at = 0;  ///< From this iteration on, it is known to be the unit's file.
  bool is_opened_at_start = false;

  bool appends = false;
  bool is_placed = false;  ///< The program has chosen a place since run().
  Placing placing;
  bool has_statements = false;          ///< Fortran's, which come long before its seeks and writes.
  std::optional<Placing> unit_placing;  ///< By those.
  // Since `placing` has lapsed: where stdio stood then, what a C++ stream held, and the writes
  // seen.
  std::optional<off_t> left_at;
  off_t left_unwritten = 0;
  int late_writes = 0;
  bool is_unit = false;  ///< Fortran writes it in sequence.
  bool is_rewound = false;
  bool is_past_end = false;
  std::optional<Placing> rewinding;
  bool owes_beginning = false;    ///< Its first record was swallowed.
  std::optional<off_t> shift;     ///< Of its true position, while it has gone back within a record.
  bool has_written = false;       ///< As far as that is seen, which it is not for stdio.
  off_t heading = 0;              ///< Up to here, all processes agree on what lies where.
  off_t own_end = 0;              ///< The file's size, as the program's library reckons it.
  off_t resting = 0;              ///< The position, as appending began or main() ended.
  std::optional<off_t> tail;      ///< Where its appending had got to, when it chose another place.
  std::optional<off_t> told_end;  ///< Where it last heard that it was, as it appended.
  bool is_displaced = false;      ///< Some of its bytes may lie elsewhere than it reckons.
  bool is_astray = false;         ///< So a write would be misplaced. It may yet go back to the end.
  bool is_misplaced = false;
  std::set<Outputs::Mark> marks;

  off_t offset() const { return lseek(descriptor, 0, SEEK_CUR); }

  /// With what waits in stdio's buffer, unless another thread holds that.
  off_t position() const {
    if (stream == nullptr || ftrylockfile(stream) != 0) return offset();
    const auto waiting = static_cast<off_t>(__fwriting(stream) != 0 ? __fpending(stream) : 0);
    funlockfile(stream);
    return offset() + waiting;
  }

  std::optional<off_t> told() const {
    if (stream == nullptr || ftrylockfile(stream) != 0) return std::nullopt;
    const off_t position = ftello(stream);
    funlockfile(stream);
    return position;
  }

  void note_lapse() {
    if (!placing.has_lapsed()) return;
    left_at = told();
    left_unwritten = stream == nullptr ? 0 : file_buffers::unwritten(stream);
    late_writes = 0;
  }

  /// Whether a write would go to a place that differs between processes.
  bool is_adrift() {
    note_lapse();
    return is_shared && !appends && !placing.holds();
  }

  /// For one that is adrift. One write may only have emptied a buffer that was filled in time.
  bool has_written_on() const {
    if (late_writes > 0) return !is_placed || (late_writes > 1 && !has_statements);
    if (stream == nullptr) return false;
    if (file_buffers::unwritten(stream) > left_unwritten) return true;
    return left_at && told().value_or(*left_at) != left_at && __fwriting(stream) != 0;
  }

  /// A copy of the descriptor may have changed the flag.
  void set_appends(bool on) {
    appends = on;
    fcntl(descriptor, F_SETFL, (fcntl(descriptor, F_GETFL) & ~O_APPEND) | (on ? O_APPEND : 0));
  }

  /// The descriptor is at `end`, or is about to be.
  void append_from(off_t end) {
    set_appends(true);
    own_end = resting = end;
    shift.reset();
    is_astray = false;
  }

  void append_if_at_end() {
    resting = offset();
    left_at = told();
    if (resting < own_end && !is_unit) return;
    heading = resting;
    append_from(resting);
  }
};

Logs::Held Logs::hold(int descriptor) {
  if (!hint_.may_contain(descriptor)) return {};
  std::unique_lock lock(mutex_);
  const auto found = logs_.find(descriptor);
  if (found == logs_.end()) return {};
  const std::shared_ptr<Log> log = found->second;
  lock.unlock();
  struct stat status{};
  if (fstat(descriptor, &status) == 0 && status.st_ino == log->inode)
    return {log, std::unique_lock(log->mutex)};
  lock.lock();
  if (logs_.contains(descriptor) && logs_.at(descriptor) == log) {
    logs_.erase(descriptor);
    hint_.remove(descriptor);
  }
  return {};
}

void Logs::add(std::shared_ptr<Log> log) {
  const int descriptor = log->descriptor;
  const std::lock_guard lock(mutex_);
  if (log->opener == kAThread) is_any_threads_ = true;
  if (last_of_kernels_.size() >= kMaxNames) last_of_kernels_.clear();
  if (log->opener > 0 && log->is_afresh) last_of_kernels_[log->name] = descriptor;
  if (logs_.insert_or_assign(descriptor, std::move(log)).second) hint_.add(descriptor);
  needs_look_ = true;
}

void Logs::remove(int descriptor) {
  if (is_in_main_) {
    const std::lock_guard lock(mutex_);
    streams_of_main_.erase(descriptor);
  }
  if (!hint_.may_contain(descriptor)) return;
  std::unique_lock lock(mutex_);
  const auto entry = logs_.extract(descriptor);
  if (!entry) return;
  hint_.remove(descriptor);
  lock.unlock();
  const std::lock_guard in_use(entry.mapped()->mutex);
  entry.mapped()->stream = nullptr;
  if (own_caller() > 0) being_begun.erase(entry.mapped()->name);
}

std::vector<int> Logs::descriptors() {
  const std::lock_guard lock(mutex_);
  std::vector<int> all;
  all.reserve(logs_.size());
  for (const auto& [descriptor, log] : logs_) all.push_back(descriptor);
  return all;
}

void Logs::mark(Log& log, Outputs::Mark mark) {
  if (log.marks.insert(mark).second) outputs_.mark(log.name, mark);
}

bool Logs::is_first_beginning(const std::string& name) {
  std::unique_lock lock(mutex_);
  if (begun_at_.size() >= kMaxNames) begun_at_.clear(), begun_again_.clear();
  const int earlier = last_of_kernels_.contains(name) ? last_of_kernels_.at(name) : -1;
  const bool is_first = begun_at_.insert_or_assign(name, own_step()).second;
  if (!is_first) begun_again_.insert(name);
  lock.unlock();
  // A log would have been closed first.
  std::error_code closed;
  if (earlier >= 0 && std::filesystem::equivalent(path_of(earlier), name, closed))
    outputs_.mark(name, kDump);
  return is_first;
}

bool Logs::is_begun_elsewhere(const std::string& name) {
  if (own_caller() <= 0) {
    // The iteration that began it begins it again, after a rollback.
    const auto begun_at = outputs_.number_of(name, kHeld);
    return outputs_.is_marked(name, kLog) || (begun_at && *begun_at < iterations_first_step_);
  }
  if (outputs_.is_marked(name, kDump)) return false;
  if (!being_begun.contains(name)) wait_for_other_kernel(name);
  const bool is_begun = outputs_.is_marked(name, kLog);
  if (is_begun) being_begun.erase(name);
  return is_begun;
}

/// Whether it is a log shows only as the kernel that has begun it ends, so others wait for that. If
/// that takes long it is taken for one, unless this call is a repeat of that very call.
void Logs::wait_for_other_kernel(const std::string& name) {
  const grid::Call call = grid::own_call().value_or(grid::Call());
  const auto file = outputs_.lock(name, kLongestWait);
  const auto as_call =
      outputs_.lock(fmt::format("{} {} {}", name, call.step, call.tile.value_or(0)), 0);
  being_begun[name] = {file.value_or(nullptr), as_call.value_or(nullptr)};
  if (file || !as_call || outputs_.is_marked(name, kLog)) return;
  outputs_.mark(name, kJoined, version_of(name).size);
  outputs_.mark(name, kLog);
}

bool Logs::is_resumed(const std::string& name, int flags) {
  if ((flags & (O_TRUNC | O_EXCL)) != 0)
    return is_first_beginning(name) && is_begun_elsewhere(name) && answer_of(name) >= 0;
  if ((flags & O_APPEND) == 0 || !first_main_.was_absent(name)) return false;
  // The next process will be told by its main() that this log has yet to be begun.
  std::unique_lock lock(mutex_);
  const bool is_later = begun_at_.contains(name) && begun_at_.at(name) != own_step();
  lock.unlock();
  if (is_later) outputs_.mark(name, kLog);
  return false;
}

void Logs::opened(int descriptor, const std::string& name, int flags, FILE* stream) {
  struct stat status{};
  fstat(descriptor, &status);
  const bool is_resumed = S_ISCHR(status.st_mode) && answer_of(name) >= 0;
  if (is_resumed) reopen(descriptor, name);
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return;
  if (stream != nullptr) wrapped(stream);
  if (is_in_main_ || own_caller() == kTheLoop) sequels_.opened(descriptor, name);
  if ((flags & O_APPEND) != 0) return;
  auto log = std::make_shared<Log>();
  log->descriptor = descriptor;
  log->name = name;
  log->stream = stream;
  log->inode = status.st_ino;
  log->is_shared = is_in_main_ || is_resumed;
  log->opener = own_caller();
  log->first_step = iterations_first_step_;
  if (!log->is_shared) log->opening.add();
  log->heading = log->own_end = is_resumed ? 0 : status.st_size;
  // What is written afresh may be written whole by two processes at once, as in an audit.
  log->is_afresh = (flags & (O_TRUNC | O_EXCL)) != 0;
  if (is_resumed || (status.st_size == 0 && !log->is_afresh)) log->append_from(0);
  add(std::move(log));
}

void Logs::duplicated(int descriptor, int copy) {
  remove(copy);
  auto [log, lock] = hold(descriptor);
  if (!log) return;
  const bool appends = log->appends;
  log->is_misplaced |= log->is_astray;
  lock.unlock();
  opened(copy, log->name, O_TRUNC, nullptr);
  if (const auto [other, others_lock] = hold(copy); other && appends) {
    other->original = descriptor;
    other->append_from(other->offset());
  }
}

void Logs::wrapped(FILE* stream) {
  if (const auto [log, lock] = hold(fileno(stream)); log) log->stream = stream;
  const std::lock_guard lock(mutex_);
  if (is_in_main_) streams_of_main_[fileno(stream)] = stream;
}

void Logs::switched(int descriptor) {
  sequels_.switched(descriptor);
  struct stat status{};
  fstat(descriptor, &status);
  const std::lock_guard lock(mutex_);
  if (logs_.contains(descriptor)) logs_.at(descriptor)->inode = status.st_ino;
}

off_t Logs::seeking(int descriptor, off_t offset, int whence, FILE* stream) {
  if ((whence == SEEK_CUR && offset == 0) || !hint_.may_contain(descriptor)) return 0;
  // What waits there belongs where the stream is now.
  if (stream != nullptr && __fwriting(stream) != 0) std::fflush(stream);
  const auto [log, lock] = hold(descriptor);
  if (!log) return 0;
  if (!is_in_main_) {
    if (log->is_adrift() && whence == SEEK_CUR) log->is_misplaced = true;
    log->placing.add();
    needs_look_ = true;
  }
  const off_t now = log->offset();
  if (log->is_unit && !log->is_rewound && !is_in_main_ && whence == SEEK_SET &&
      offset < log->own_end && log->has_written && (log->appends || log->shift)) {
    const off_t shift = log->shift.value_or(now - log->own_end);
    log->set_appends(false);
    return log->shift.emplace(std::max(shift, -offset));
  }
  if (log->appends && now != log->resting) {
    log->tail = now;
    log->is_displaced |= log->has_written ? now != log->own_end : log->is_shared && !is_in_main_;
  }
  if (whence == SEEK_END) {
    log->is_placed = true;
    if (offset != 0 && log->is_shared && !is_in_main_) mark(*log, kPlaced);
    offset == 0 ? log->append_from(size_of(descriptor)) : log->set_appends(false);
    return 0;
  }
  const off_t place = whence == SEEK_CUR ? now + offset : offset;
  const bool is_back_at_end =
      log->is_unit ? place >= log->own_end : place == log->tail || place == log->told_end;
  is_back_at_end ? log->append_from(place) : choose_place(*log, place);
  return 0;
}

std::optional<off_t> Logs::bytes_behind(int descriptor) {
  const auto [log, lock] = hold(descriptor);
  if (!log || !log->shift) return std::nullopt;
  return log->own_end - (log->offset() - log->shift.value_or(0));
}

/// NumPy writes through a copy of the descriptor, and moves the original to where that has got.
void Logs::telling(int descriptor) {
  auto [log, lock] = hold(descriptor);
  if (!log || !log->appends || (log->told() <= 0 && log->original < 0)) return;
  const std::optional<off_t> end = log->told_end = log->told();
  lock.unlock();
  if (const auto [first, firsts_lock] = hold(log->original); first && first->inode == log->inode)
    first->told_end = end;
}

void Logs::choose_place(Log& log, off_t place) {
  log.set_appends(false);
  log.is_placed = true;
  if (is_in_main_) return;
  if (log.is_shared) mark(log, kPlaced);
  if (!log.is_displaced || place <= log.heading) return;
  (log.stream == nullptr && !log.has_statements ? log.is_astray : log.is_misplaced) = true;
  needs_look_ = true;
}

void Logs::unit_does(int descriptor, Statement statement) {
  const auto [log, lock] = hold(descriptor);
  if (!log) return;
  log->has_statements = true;
  log->is_past_end = false;
  if (statement == Statement::kWriteAt) {
    log->is_unit = false;
    if (!is_in_main_) (log->unit_placing ? *log->unit_placing : log->unit_placing.emplace()).add();
    return choose_place(*log, 0);
  }
  if (statement != Statement::kWriteOn) {
    log->is_rewound = statement == Statement::kRewind && !is_in_main_;
    if (log->is_rewound) log->rewinding.emplace().add();
    log->unit_placing.reset();
  } else if (!log->is_placed || log->appends) {
    log->is_unit = true;
    if (log->first_seen_at && !log->is_shared) share(*log);
  } else if (log->unit_placing && log->unit_placing->has_lapsed() && log->is_shared) {
    log->is_misplaced = needs_look_ = true;
  }
}

/// The record before may be another process's.
void Logs::unit_goes_back(int descriptor) {
  const auto [log, lock] = hold(descriptor);
  if (!log || is_in_main_ || !log->is_unit || (!log->is_shared && !log->first_seen_at)) return;
  if (log->is_past_end) return;
  if (log->rewinding) log->rewinding->has_lapsed();
  if (!log->rewinding || !log->rewinding->holds()) log->is_misplaced = needs_look_ = true;
}

void Logs::unit_is_past_end(int descriptor, bool is_so) {
  if (const auto [log, lock] = hold(descriptor); log) log->is_past_end = is_so;
}

void Logs::unit_is_at_start(int descriptor) {
  if (const auto [log, lock] = hold(descriptor); log) log->is_opened_at_start = true;
}

void Logs::unit_opened(int descriptor, int unit, Connection connection) {
  if (own_caller() == kTheLoop) {
    const std::lock_guard lock(mutex_);
    units_of_iteration_.insert(unit);
    abandoned_units_.erase(unit);
  }
  const auto [log, lock] = hold(descriptor);
  if (!log || log->opener != kTheLoop) return;
  if (connection != Connection::kByWrite) {
    log->unit = unit;
    log->checked_at = iterations_first_step_ + 1;
    log->is_plain_unit = connection == Connection::kPlain;
  } else if (outputs_.text_at(name_of_unit(unit), kHeld, iterations_first_step_)) {
    stray.push_back(log->name);
  }
}

std::optional<std::string> Logs::path_of_unit(int unit) const {
  if (own_caller() != kTheLoop) return std::nullopt;
  const auto path = outputs_.text_at(name_of_unit(unit), kHeld, iterations_first_step_);
  return path && !path->starts_with(kSpecial) ? path : std::nullopt;
}

std::optional<std::string> Logs::inherit_unit(int unit) {
  auto path = path_of_unit(unit);
  if (!path) return std::nullopt;
  const std::string name = name_of(AT_FDCWD, path->c_str());
  outputs_.mark(name, kLog);
  const std::lock_guard lock(mutex_);
  begun_at_.erase(name);  // This process may have had it before.
  return path;
}

bool Logs::is_of_later_iteration(int descriptor) {
  const auto [log, in_use] = hold(descriptor);
  const Step now = iterations_first_step_;
  if (!log || !log->unit || own_caller() != kTheLoop || log->checked_at <= now) return false;
  const int unit = log->unit.value_or(0);
  if (const std::lock_guard lock(mutex_); units_of_iteration_.contains(unit)) return false;
  log->checked_at = now;
  const std::string path = outputs_.text_at(name_of_unit(unit), kHeld, now).value_or(log->name);
  return name_of(AT_FDCWD, &path[path.starts_with(kSpecial) ? 1 : 0]) != log->name;
}

std::vector<std::string> Logs::take_stray() {
  return std::exchange(stray, {});
}

bool Logs::is_abandoned(int descriptor, int unit) {
  if (const auto [log, in_use] = hold(descriptor); log && log->is_shared) return false;
  const std::lock_guard lock(mutex_);
  return abandoned_units_.contains(unit);
}

/// Fortran drops all that follows a record. For a log, only the job's first record may do that.
void Logs::begin_unit(Log& log, bool is_swallowed) {
  const bool is_rewound = std::exchange(log.is_rewound, false);
  const off_t start = log.owes_beginning && !is_rewound ? log.own_end : 0;
  if (!is_rewound && !log.is_shared && !log.is_afresh && is_first_beginning(log.name)) {
    log.is_shared = is_begun_elsewhere(log.name);
    if (!log.is_shared && !is_swallowed) outputs_.unmark(log.name, kStale);
  }
  log.owes_beginning = log.is_shared && is_swallowed && !is_rewound;
  if (!log.is_shared) return;
  if (!is_swallowed) {
    flock(log.descriptor, LOCK_EX);
    const bool is_turn = !is_rewound && outputs_.is_marked(log.name, kLog);
    const bool is_stale = outputs_.is_marked(log.name, kStale);
    if (is_stale) outputs_.unmark(log.name, kStale);
    if (is_rewound || is_stale || (!is_turn && log.opener == kAThread && log.heading > 0))
      std::ignore = ftruncate(log.descriptor, 0);
    mark(log, kLog);
    flock(log.descriptor, LOCK_UN);
  }
  log.append_from(start);
}

std::optional<std::string> Logs::writing(int descriptor, bool is_swallowed) {
  const auto [log, lock] = hold(descriptor);
  if (!log || is_in_main_) return std::nullopt;
  log->is_misplaced |= log->is_astray;
  const bool is_first = (log->is_rewound || !log->has_written) && log->offset() == 0;
  if (log->is_unit && (is_first || (log->owes_beginning && !is_swallowed))) {
    begin_unit(*log, is_swallowed);
    if (log->is_opened_at_start && !log->is_shared) return log->name;
  } else if (log->is_adrift()) {
    ++log->late_writes;
    log->is_misplaced |= log->has_written_on();
    needs_look_ = true;
  }
  return std::nullopt;
}

void Logs::wrote(int descriptor, ssize_t bytes) {
  const auto [log, lock] = hold(descriptor);
  if (!log || bytes <= 0) return;
  log->has_written = true;
  const off_t place = log->appends ? log->own_end + bytes : log->offset() - log->shift.value_or(0);
  if (log->shift && place >= log->own_end) log->append_from(place);
  log->own_end = std::max(log->own_end, place);
}

bool Logs::truncating(int descriptor, off_t size) {
  const auto [log, lock] = hold(descriptor);
  if (!log) return true;
  // An ENDFILE before any WRITE counts as a first record, of no bytes.
  if (log->is_past_end && log->is_unit && !is_in_main_ && (!log->has_written || log->is_rewound)) {
    if (size == 0) {
      begin_unit(*log, /*is_swallowed=*/false);
      log->has_written = true;
    } else if (size >= log->own_end) {
      return false;
    }
  }
  if ((log->appends || log->shift) && size == log->own_end) return false;
  if (log->shift.value_or(0) != 0) {
    log->is_misplaced = needs_look_ = true;
    return false;
  }
  log->own_end = size;
  log->heading = std::min(log->heading, size);
  return true;
}

std::optional<int> Logs::for_chosen_place(int descriptor) {
  const auto [log, lock] = hold(descriptor);
  if (!log) return std::nullopt;
  if (log->is_shared && !is_in_main_) mark(*log, kPlaced);
  if (!log->appends) return std::nullopt;
  return open(path_of(descriptor).c_str(), O_WRONLY | O_CLOEXEC);
}

void Logs::flush_all() {
  file_buffers::flush_touched();
  std::unique_lock lock(mutex_);
  const std::map<int, FILE*> streams = streams_of_main_;
  lock.unlock();
  for (const auto& [descriptor, stream] : streams) file_buffers::flush(stream);
  std::fflush(stdout);
  std::fflush(stderr);
  if (_gfortran_flush_i4 != nullptr) _gfortran_flush_i4(nullptr);
}

void Logs::leave_draft(int descriptor, const std::string& name) {
  const auto [log, lock] = hold(descriptor);
  if (log) log->own_end = size_of(descriptor);
  reopen(descriptor, name);
  switched(descriptor);
}

std::map<int, std::string> Logs::end_main() {
  std::map<int, std::string> drafted;
  for (const int descriptor : descriptors()) {
    if (const auto [log, lock] = hold(descriptor); log && log->is_placed && !log->appends)
      log->own_end = size_of(descriptor);
  }
  if (first_main_.has_drafts()) {
    drafted = first_main_.open_drafts();
    first_main_.hand_in_drafts(drafted);
    for (const auto& [descriptor, name] : drafted) leave_draft(descriptor, name);
  }
  for (const int descriptor : descriptors()) {
    const auto [log, lock] = hold(descriptor);
    if (!log) continue;
    log->resting = log->offset();
    if (!log->appends && log->resting >= log->own_end) log->append_from(log->resting);
    log->heading = log->own_end;
    // Were it to write over an earlier run's lines, each process would over the others' too.
    if (!log->appends && log->resting == 0 && !log->is_placed && is_text(descriptor))
      log->append_from(0);
    log->is_placed = log->is_displaced = false;
    log->tail.reset();
    log->left_at = log->told();
  }
  sequels_.end_main();
  is_in_main_ = false;
  return drafted;
}

void Logs::share(Log& log) {
  log.is_shared = true;
  mark(log, kLog);
  if (log.is_placed || log.appends) return;
  const auto joined_at = outputs_.number_of(log.name, kJoined);
  if (joined_at && std::cmp_greater(log.offset(), *joined_at))
    log.is_misplaced = needs_look_ = true;
  log.append_if_at_end();
}

/// A file that the loop has only forgotten to close is no log, so that has to go on writing.
void Logs::outlast_iteration(Log& log) {
  if (log.is_shared || log.opener > 0) return;
  log.opening.has_lapsed();
  if (log.opening.holds()) return;
  const off_t now = log.position();
  if (const auto before = std::exchange(log.first_seen_at, now)) {
    if (before != now) share(log);
    return;
  }
  if (!log.is_placed && !log.appends) log.append_if_at_end();
  if (log.is_opened_at_start && !log.has_statements && log.heading > 0 &&
      !outputs_.is_marked(log.name, kLog) && !outputs_.is_marked(log.name, kHeld))
    outputs_.mark(log.name, kStale);
  if (log.unit && !log.is_abandoned) {
    const std::string path = moved(log.name, name_of(AT_FDCWD, "."), ".");
    outputs_.add_text(name_of_unit(*log.unit), kHeld, log.first_step,
                      log.is_plain_unit ? path : kSpecial + path);
  }
  const std::lock_guard lock(mutex_);
  if (!begun_at_.contains(log.name)) return;
  doubts_[log.name] = log.first_step;
  has_doubts_ = true;
}

void Logs::settle_doubts(bool was_replayed) {
  if (!has_doubts_.exchange(false)) return;
  std::unique_lock lock(mutex_);
  std::map<std::string, Step> held = std::exchange(doubts_, {});
  for (auto& [name, step] : held) step = begun_again_.contains(name) ? kNeverHeld : step;
  lock.unlock();
  for (const auto& [name, step] : held) {
    if (was_replayed || step == kNeverHeld || !outputs_.is_marked(name, kHeld))
      outputs_.mark(name, kHeld, step);
  }
}

void Logs::leave_draft(const std::vector<int>& open, const std::string& name, bool adds,
                       const std::function<void()>& hand_in) {
  // Another kernel may be writing there by now.
  FILE* stream = nullptr;
  if (const auto [log, lock] = open.empty() ? Held() : hold(open.front()); log)
    stream = log->stream;
  const auto streams_lock = file_buffers::lock_if_open(stream);
  std::vector<Held> held;
  held.reserve(open.size());
  for (const int descriptor : open) held.push_back(hold(descriptor));
  hand_in();
  for (std::size_t nth = 0; nth < open.size(); ++nth) {
    const int descriptor = open[nth];
    const std::shared_ptr<Log>& log = held[nth].first;
    reopen(descriptor, name);
    switched(descriptor);
    if (!log || !adds) continue;
    log->is_shared = true;
    log->append_from(log->offset());
  }
}

/// One that a static variable holds is written on, from its end.
void Logs::begin_run() {
  ++runs_;
  sequels_.begin_run();
  std::unique_lock of_units(mutex_);
  abandoned_units_.merge(std::exchange(units_of_iteration_, {}));
  of_units.unlock();
  for (const int descriptor : descriptors()) {
    const auto [log, lock] = hold(descriptor);
    if (!log || log->opener != kTheLoop || log->is_shared || log->first_seen_at) continue;
    log->is_abandoned = true;
    if (!log->is_placed && !log->appends) log->append_if_at_end();
  }
}

void Logs::go_on_in(const Sequels::File& sequel) {
  const auto [log, lock] = hold(sequel.descriptor);
  reopen(sequel.descriptor, sequel.name);
  switched(sequel.descriptor);
  if (!log) return;
  log->name = sequel.name;
  log->marks.clear();
  log->checked_at = 0;
  log->is_shared = true;
  if (!log->is_placed && !log->appends) log->append_if_at_end();
  log->heading = 0;
}

void Logs::begin_iteration(Step first_step) {
  const bool needs_look = is_any_threads_.exchange(false) || needs_look_;
  for (const int descriptor : needs_look ? descriptors() : std::vector<int>()) {
    if (const auto [log, lock] = hold(descriptor); log) {
      outlast_iteration(*log);
      if (!log->is_shared && log->opener == kAThread) is_any_threads_ = true;
      log->note_lapse();
    }
  }
  for (const Sequels::File& sequel : sequels_.begin_iteration(first_step)) go_on_in(sequel);
  iterations_first_step_ = first_step;
  const std::lock_guard lock(mutex_);
  units_of_iteration_.clear();
}

std::vector<std::string> Logs::take_misplaced() {
  const auto begun = std::exchange(being_begun, {});
  if (!(needs_look_ && needs_look_.exchange(false)) && begun.empty()) return {};
  std::vector<std::string> names;
  for (const int descriptor : descriptors()) {
    const auto [log, lock] = hold(descriptor);
    if (!log) continue;
    if (!log->is_shared && log->opener > 0 && log->opener == own_caller()) share(*log);
    if (std::exchange(log->is_misplaced, false) || log->is_astray ||
        (log->is_adrift() && log->has_written_on()))
      names.push_back(log->name);
    const bool may_write_on = log->is_shared && !log->appends && log->stream != nullptr;
    if (may_write_on || (!log->is_shared && log->opener != kAThread)) needs_look_ = true;
  }
  return names;
}

}  // namespace bellows::node
