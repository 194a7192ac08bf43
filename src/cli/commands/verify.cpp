// The commands on lost and damaged results: verify and accept-losses.

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "cli/client/foreign_parts.hpp"
#include "cli/client/home.hpp"
#include "cli/client/lost_end.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/program_files.hpp"
#include "cli/client/results.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/inventory.hpp"
#include "cli/local/opening.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/queue.hpp"
#include "net/credentials.hpp"
#include "node/watchdog.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {
namespace {

/// Reads a job's files against their checksums, and prints a line for each problem.
class Verifier {
 public:
  explicit Verifier(const Job& job) : job_(job) {}

  void verify_history() {
    for (const auto& damage : store::find_damage(*job_.disk)) report(damage.sentence());
    if (const auto mixture = find_mixture(job_)) report(*mixture);
    for (const std::uint64_t number : store::list_layouts(*job_.disk)) {
      try {
        store::read_layout(*job_.disk, number);
      } catch (const Error& error) {
        // A running job thins them out.
        if (std::ranges::count(store::list_layouts(*job_.disk), number) > 0) report(error.what());
      }
    }
  }

  /// What a node needs to start. A copy of the job will get credentials of its own.
  void verify_program() {
    for (const std::string& problem : check_inventory(*job_.disk, job_.settings)) report(problem);
    try {
      if (!job_.is_copy) net::check_credentials(job_.folder.way());
    } catch (const Error& error) {
      report(error.what());
    }
  }

  /// Gives how many are sound.
  std::size_t verify_checkpoints() {
    const Step reported = job_.reported_checkpoint();  // Before the listing, as the job may go on.
    const store::Checkpoints checkpoints(job_.disk);
    auto [manifests, damage, failures] = checkpoints.list();
    for (const std::string& line : damage) report(line);
    for (const auto& [name, why] : failures) report(why);
    std::erase_if(manifests, [&](const auto& manifest) { return job_.has_disowned(manifest); });
    if (reported > (manifests.empty() ? 0 : manifests.front().cursor().step()))
      report(fmt::format("the checkpoint of step {} is missing", reported));
    std::size_t sound = 0;
    for (const wire::Manifest& manifest : manifests) {
      try {
        const auto held = checkpoints.hold(manifest.name());
        checkpoints.verify(manifest.name());
        ++sound;
      } catch (const Error& error) {
        // A running job may have deleted it before it was held.
        if (job_.disk->size(checkpoints.parts(manifest.name()).manifest_path()))
          report(error.what());
      }
    }
    return sound;
  }

  /// Gives how many there should be.
  std::size_t verify_snapshots() {
    const auto [snapshots, given_up] = reported_snapshots(job_);
    std::size_t without_checksum = 0;
    for (const auto& [file, event] : snapshots) {
      if (!event.has_crc32()) ++without_checksum;
      try {
        verify_snapshot(event);
      } catch (const Error& error) {
        report(error.what());
      }
    }
    for (const std::string& problem : find_unreported_losses(job_)) report(problem);
    for (const auto& [file, place] : find_revived_snapshots(job_))
      report(
          fmt::format("{} is an earlier program's; move it to {}, as a resume does", file, place));
    for (const std::string& file : find_snapshots_beyond_end(job_))
      report(fmt::format(
          "{} is from beyond the job's end; `bellows run` sets it aside, or says what to do",
          file));
    if (without_checksum > 0) {
      complain(fmt::format("warning: an older Bellows reported no checksum for {}",
                           counted(without_checksum, "snapshot")));
    }
    if (!given_up.empty()) {
      complain(fmt::format("warning: did not check {} whose loss was accepted, up to {}",
                           counted(given_up.size(), "snapshot"), *given_up.rbegin()));
    }
    return snapshots.size();
  }

  void verify_files() {
    const auto [problems, removed, mendable] = check_files(job_);
    mendable_ = mendable;
    for (const std::string& problem : problems) report(problem);
    if (removed.empty()) return;
    complain(
        fmt::format("warning: did not check {} of the program's that no longer exist, such as {}",
                    counted(removed.size(), "file"), removed.front()));
  }

  std::size_t problems() const { return problems_; }
  bool can_all_be_mended() const { return problems_ == mendable_; }

 private:
  void report(const std::string& problem) {
    print_line(problem);
    ++problems_;
  }

  void verify_snapshot(const wire::Event& snapshot) const {
    const std::string& file = snapshot.file();
    const auto size = job_.disk->size(file);
    if (!size) throw Damage("{} is missing", file);
    if (!has_reported_size(job_, snapshot))
      throw Damage("{} has {} bytes, which is not its size as it was written", file, *size);
    if (snapshot.has_crc32() && !has_reported_crc(job_, snapshot))
      throw Damage("{} has been damaged or changed: its CRC-32 was {}", file, snapshot.crc32());
  }

  const Job& job_;
  std::size_t problems_ = 0;
  std::size_t mendable_ = 0;
};

void refuse_what_is_no_loss(const Job& job) {
  job.check_format();
  refuse_foreign_checkpoints(job);
  if (const auto what = find_later_program(job)) throw Error("{}", *what);
}

}  // namespace

void verify_job(const Job& job) {
  Verifier verifier(job);
  verifier.verify_history();
  verifier.verify_program();
  const std::size_t checkpoints = verifier.verify_checkpoints();
  const std::size_t snapshots = verifier.verify_snapshots();
  verifier.verify_files();
  if (verifier.problems() > 0 && verifier.can_all_be_mended()) {
    throw Error(
        "found {0} in {1}; `bellows accept-losses {1}` makes those files again from the history",
        counted(verifier.problems(), "problem"), job.name);
  }
  if (verifier.problems() > 0) {
    throw Error("found {} in {}; put those files back from a backup, and verify it again",
                counted(verifier.problems(), "problem"), job.name);
  }
  print_line(fmt::format("found no damage in the history, {} and {}",
                         counted(checkpoints, "checkpoint"), counted(snapshots, "snapshot")));
}

void accept_losses(const std::string& folder) {
  const Job found = Job::open_to_run(folder);
  const JobLock lock(found);
  refuse_what_is_no_loss(Job::open_to_run(folder));
  Job job = reopen(found, lock);
  CoordinatorClient coordinator(job);
  refuse_if_running(
      job, coordinator,
      fmt::format("{} is running, and misses nothing until it is resumed; give this command then",
                  job.name));
  // A restore is known by the times of the history's files, which a new event would change.
  const std::string id = job.settings.job_id();
  const bool is_queued = slurm::is_known_to_be_queued(job);  // `submit` has seen to its ledger.
  is_queued ? part_from_later_ledger(job, job.settings) : part_from_any_later_ledger(job);
  if (find_gap_in_history(job)) {
    // The ledger would have the next coordinator finish what the lost part of the history told of.
    leave_ledger_behind(job, job.settings);
    job.settings.set_bygone_term(term_to_go_on_from(job));
  }
  if (job.settings.job_id() != id) {
    if (is_queued) slurm::refuse_if_queued(job, slurm::list_requests(job));
    lock.write_settings(job);
  }
  lock.check_held();
  std::vector<std::string> losses{give_up_lost_end(job), give_up_missing_results(job),
                                  give_up_lost_files(job)};
  std::erase(losses, "");
  if (job.is_of_this_format()) mend_files(job);
  print_line(losses.empty() ? "nothing is missing from the snapshots or output"
                            : fmt::format("accepted: {}", fmt::join(losses, ", and ")));
}

}  // namespace bellows::cli
