#include "cli/local/ledger.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/show/text.hpp"
#include "ledger/etcd_program.hpp"
#include "ledger/founding.hpp"
#include "ledger/members.hpp"
#include "ledger/membership.hpp"
#include "node/machine.hpp"
#include "store/disk/files.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

// Long enough for the other members of a ledger of three to be started by hand.
constexpr Seconds kStartPatience = 120;
// A sole member waits for nobody. If it takes this long, its data will never let it start.
constexpr Seconds kLonePatience = 30;
constexpr Seconds kRestartGap = 2;
constexpr Seconds kPromotionGap = 0.5;

// etcd reserves 128 MB at once, and on a small disk the checkpoints have the better claim.
constexpr std::uintmax_t kRoomWantedBytes = std::uintmax_t{512} << 20;

// A quota does not show in the free space, so it also tries a write.
bool has_room(const Job& job) try {
  std::error_code unknown;
  if (fs::space(job.path, unknown).available < kRoomWantedBytes) return false;
  const std::string trial = fmt::format("{}/trial-{}", kLogFolder, getpid());
  store::replace_file(*job.disk, trial, "ledger", Bytes(std::size_t{64} << 10, 'x'));
  job.disk->remove(trial);
  return true;
} catch (const Error&) {
  return false;
}

/// Within JOB.
fs::path log_of(const ledger::MemberOptions& member) {
  return fs::path(kLogFolder) / fmt::format("ledger-{}.log", member.name);
}

bool is_sole_member(const ledger::MemberOptions& member) {
  return std::ranges::all_of(ledger::read_members(member.job),
                             [&](const auto& other) { return other.name == member.name; });
}

}  // namespace

LocalLedger::LocalLedger(const Job& job, ledger::MemberOptions options, std::string scratch)
    : job_(job), options_(std::move(options)), scratch_parent_(std::move(scratch)) {
  options_.job = job.folder.way();
  options_.ports = net::ports_of(job.settings);
  options_.listens_on_files = !Usher::can_borrow();
  ledger::check_may_start(options_);
  if (options_.may_move) ledger::move_data(options_, ledger::data_folder(options_));
  constexpr int kAttempts = 4;
  for (int attempt = 1; !start_and_wait(); ++attempt) {
    if (attempt == kAttempts) throw Error("etcd did not start: {}", why_it_stopped());
    retreat();
  }
}

LocalLedger::~LocalLedger() {
  process_.reset();
  try {
    const auto last = job_.final_status();
    if (last && is_over(*last)) ledger::remove_member(job_.folder.way(), options_.name);
  } catch (const Error& error) {
    complain(fmt::format("warning: the ledger's data is left in JOB: {}", error.what()));
  }
}

std::string LocalLedger::why_it_stopped() {
  if (!process_->gave_up()) return process_->last_words();
  std::ifstream log(job_.folder.way() / log_of(options_));
  log.seekg(log_began_);
  const ledger::EtcdFailure failure = ledger::failure_in(log).value_or(
      ledger::EtcdFailure{fmt::format("exit code {}", process_->exit_code())});
  return fmt::format("{}; see {}{}", failure.cause, (job_.path / log_of(options_)).string(),
                     failure.is_crash ? ", and check `ulimit -v`, `-s` and `-u`" : "");
}

/// An etcd that has lost its porter is of no use, and is ended.
bool LocalLedger::is_running() {
  if (porter_ && !porter_->running()) process_->kill();
  return process_->running();
}

/// Returns false if etcd has exited, or has been ended for another try. One that was killed while
/// it made its data finds no members there, not even itself, and waits for ever.
bool LocalLedger::start_and_wait() {
  const bool is_alone = is_sole_member(options_);
  std::error_code ignored;
  const bool doubts_data = is_alone && fs::exists(ledger::data_folder(options_), ignored);
  start();
  try {
    ledger::wait_until_healthy(options_.job, endpoint_,
                               doubts_data ? kLonePatience : kStartPatience, [this] {
                                 if (is_left_behind()) process_->kill();
                                 return is_running() && stop_signal() == 0;
                               });
  } catch (const Error& error) {
    if (!process_->running()) return false;
    if (stop_signal() != 0) return true;
    if (!is_alone) {
      throw Error("{}; start its other members too, or if they are gone delete {}/ledger",
                  error.what(), job_.name);
    }
    if (!doubts_data) throw;
    process_->kill();
    fs::remove_all(ledger::data_folder(options_), ignored);
    return false;
  }
  return true;
}

void LocalLedger::seek_vote() {
  if (!next_promotion_ || steady_seconds() < *next_promotion_ || !is_running()) return;
  bool has_vote = false;
  or_warn([&] { has_vote = ledger::try_to_promote(options_.job, endpoint_); });
  next_promotion_ = has_vote ? std::nullopt : std::optional(steady_seconds() + kPromotionGap);
}

/// Whether the others have founded the ledger anew. One that may move has no others.
bool LocalLedger::is_left_behind() {
  if (options_.may_move || steady_seconds() < looked_at_ + kRestartGap) return false;
  looked_at_ = steady_seconds();
  return is_running() && ledger::is_bygone(options_.job, ledger::data_folder(options_));
}

std::optional<std::string> LocalLedger::revive() {
  seek_vote();
  if (steady_seconds() < started_at_ + kRestartGap) return std::nullopt;
  const bool is_bygone = is_left_behind();
  if (is_bygone) process_->kill();
  if (is_running()) return std::nullopt;
  const std::string why = is_bygone ? "too many members lost their data" : why_it_stopped();
  started_at_ = steady_seconds();
  try {
    retreat();
    start();
    next_promotion_ = steady_seconds() + kPromotionGap;
    return fmt::format("the ledger stopped ({}), and was started again{}", why,
                       scratch_ ? " with its data in " + scratch_->path().string() : "");
  } catch (const std::exception& error) {
    return fmt::format("the ledger stopped, and cannot be started again: {}", error.what());
  }
}

/// etcd gives up when its disk is full or fails, or its data is damaged. A full disk takes its last
/// words too, so we do not ask which: we try another disk first, and then no data. It exits with
/// 0 if its data is that of a member whom the others have replaced.
void LocalLedger::retreat() {
  if (process_->was_killed() || (!process_->gave_up() && is_sole_member(options_))) return;
  // Another process can take a port before etcd listens on it. etcd has no exit code for that.
  if (why_it_stopped().find("address already in use") != std::string::npos) return;
  if (!scratch_) return move_to_scratch();
  std::error_code ignored;
  fs::remove_all(ledger::data_folder(options_), ignored);
}

std::unique_ptr<node::ScratchFolder> LocalLedger::make_scratch() const {
  return std::make_unique<node::ScratchFolder>(
      node::with_defaults({.scratch = scratch_parent_}).scratch);
}

void LocalLedger::move_to_scratch() {
  scratch_ = make_scratch();
  ledger::MemberOptions moved = options_;
  moved.folder = scratch_->ledger_folder();
  ledger::move_data(options_, ledger::data_folder(moved));
  options_ = moved;
}

void LocalLedger::start() {
  started_at_ = steady_seconds();
  porter_.reset();
  if (!scratch_ && !has_room(job_)) move_to_scratch();
  if (std::error_code failed; scratch_ && !fs::exists(options_.folder, failed) && !failed) {
    scratch_ = make_scratch();  // It has been cleared away.
    options_.folder = scratch_->ledger_folder();
  }
  const ledger::MemberLaunch member = ledger::prepare_member(options_);
  endpoint_ = member.endpoint;
  const fs::path log = job_.folder.way() / log_of(options_);
  std::error_code absent;
  const auto log_bytes = fs::file_size(log, absent);
  log_began_ = absent ? 0 : static_cast<std::streamoff>(log_bytes);
  if (!options_.listens_on_files) {
    process_.emplace(Launch{member.command}, log);
    usher_.emplace(process_->pid());
    return;
  }
  sockets_ = make_scratch();
  const fs::path folder = sockets_->ledger_folder();
  // A process of its own, so that the ledger serves on while this one is paused.
  Launch porter{
      .command = {this_program(), "porter"}, .directory = folder, .file = "/proc/self/exe"};
  porter.command.insert(porter.command.end(), member.doors.begin(), member.doors.end());
  porter.environment = environment_with("LC_ALL", "C");
  process_.emplace(Launch{.command = member.command, .directory = folder}, log);
  porter_.emplace(porter, log);
}

}  // namespace bellows::cli
