#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/home.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/ownership.hpp"
#include "cli/client/program_files.hpp"
#include "cli/client/results.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/environment.hpp"
#include "cli/local/opening.hpp"
#include "cli/local/program.hpp"
#include "cli/local/unchecked.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/queue.hpp"
#include "grid/schema.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/premise.hpp"
#include "node/computation/probe.hpp"
#include "node/state/vouching.hpp"
#include "protocol/core/deposits.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/disk/identity.hpp"
#include "store/history/history_reader.hpp"
#include "store/snapshot/snapshots.hpp"
#include "wire/record_codec.hpp"

namespace bellows::cli {
namespace {

using wire::Ingredient;

/// For `--unchecked`. Each is the user's word for one amendment, and so is not kept.
constexpr const char* kAudits = "audits";
constexpr const char* kCheckpoint = "checkpoint";
constexpr const char* kHistory = "history";
/// These three admit a program that `amend` would refuse. Off, as the job's record cannot tell if
/// the word is true, and a false one gives a wrong answer unseen. Give the first if the time step
/// is new or was cut to fit the old end, the second if the loop plans its next step from the end,
/// and the third if reductions without names keep their order. See
/// journal/amend-guesses-nothing.md.
constexpr const char* kOldGlobals = "old-globals";
constexpr const char* kNewGlobals = "new-globals";
constexpr const char* kReductions = "reductions";
/// Lets a new program end an iteration that the old one began. Off for the same reason: give it if
/// the phases that have run in that iteration, and the constants that they used, are the same.
constexpr const char* kIteration = "iteration";
/// Lets the first program that names a premise set it, though it cannot say what the job's was. Off
/// for the same reason: give it if the job's state was made from that premise.
constexpr const char* kPremise = "premise";
constexpr const char* kNothingNew = "nothing is new";
constexpr std::array<std::string_view, 8> kWords{kPremise, kIteration,  kAudits,     kCheckpoint,
                                                 kHistory, kOldGlobals, kNewGlobals, kReductions};

bool has_word(const JobOptions& options, const char* word) {
  const auto& given = options.settings.unchecked();
  return std::ranges::count(given, word) +
             std::ranges::count(given, std::string(node::kOfAmend) + word) >
         0;
}

bool have_same_arguments(const wire::Settings& before, const wire::Settings& after) {
  return std::ranges::equal(before.command() | std::views::drop(1),
                            after.command() | std::views::drop(1));
}

std::string field_text(const wire::FieldSchema& field) {
  std::string layout = field.width_last() ? ", width last" : "";
  if (!field.coarsen().empty())
    layout += fmt::format(", coarsened by {}", fmt::join(field.coarsen(), " x "));
  if (field.frames() > 0) layout += fmt::format(", {} frames", field.frames());
  if (!field.staggered().empty())
    layout += fmt::format(", staggered: {}", fmt::join(field.staggered(), ", "));
  return fmt::format("the {} '{}' ({}, {} bytes{})", field.per_tile() ? "list" : "field",
                     field.name(), field.type(), field.element_bytes(), layout);
}

std::string grid_text(const wire::Schema& schema) {
  return fmt::format("{} of {} (periodic: {})",
                     schema.members() == 0 ? "a grid" : counted(schema.members(), "member"),
                     fmt::join(schema.extent(), " x "), fmt::join(schema.periodic(), ", "));
}

/// What a checkpoint holds, one line for each part, in order.
std::vector<std::string> state_of(const wire::Settings& settings) {
  std::vector<std::string> parts{grid_text(settings.schema())};
  for (const Ingredient& ingredient : settings.computation().ingredients()) {
    if (ingredient.kind() == Ingredient::DECLARATIONS)
      parts.push_back(fmt::format("globals of {} bytes", ingredient.size()));
  }
  for (const wire::FieldSchema& field : settings.schema().fields())
    parts.push_back(field_text(field));
  parts.emplace_back("no further field");
  return parts;
}

void check_state_fits(const wire::Settings& before, const wire::Settings& after) {
  const std::vector<std::string> had = state_of(before);
  const std::vector<std::string> has = state_of(after);
  const auto [jobs, programs] = std::ranges::mismatch(had, has);
  const char* const advice = "export the job, and start a new one";
  if (jobs != had.end())
    throw Error("this program has {} where the job has {}; {}", *programs, *jobs, advice);
  for (int index = 0; index < before.schema().fields_size(); ++index) {
    const std::string then = before.schema().fields(index).ShortDebugString();
    const std::string now = after.schema().fields(index).ShortDebugString();
    if (now != then)
      throw Error("this program has {{{}}} where the job has {{{}}}; {}", now, then, advice);
  }
}

/// A job keeps the labels that it was created with, so its files would not say what the program
/// does.
void refuse_other_labels(const wire::Schema& jobs, const wire::Schema& programs) {
  const auto refuse_if_other = [](const std::string& then, const std::string& now,
                                  const std::string& what) {
    if (then.empty() || now.empty() || then == now) return;
    throw Error(
        "this program has {} as {}, where the job has {}; export the job, and start a new one", now,
        what, then);
  };
  for (int d = 0; d < std::min(jobs.axes_size(), programs.axes_size()); ++d)
    refuse_if_other(jobs.axes(d).ShortDebugString(), programs.axes(d).ShortDebugString(),
                    fmt::format("the coordinates along {}", "xyz"[d]));
  for (const wire::FieldSchema& then : jobs.fields()) {
    const auto now = std::ranges::find(programs.fields(), then.name(), &wire::FieldSchema::name);
    if (now == programs.fields().end()) continue;
    refuse_if_other(then.units(), now->units(), fmt::format("the unit of '{}'", then.name()));
    refuse_if_other(fmt::to_string(fmt::join(then.components(), ",")),
                    fmt::to_string(fmt::join(now->components(), ",")),
                    fmt::format("the components of '{}'", then.name()));
  }
}

/// For a job that has none: the one that the new program names when given the job's arguments.
std::string infer_premise(const Job& job, const wire::Settings& amended) try {
  const std::string& folder = amended.computation().folder();
  job.disk->remove(folder + node::kPremiseFile);
  note_earlier_premise(job.folder, amended, job.settings);
  std::string premise = node::read_premise(*job.disk, folder);
  if (premise.empty()) throw Error("it names none");
  return premise;
} catch (const Error& error) {
  throw Error(
      "the job's premise cannot be told by giving this program the job's arguments ({}); if the "
      "job's is the same as this program's, pass `--unchecked {}`",
      error.what(), kPremise);
}

/// A program that names no premise hands the job's on.
void check_premise(const Job& job, const wire::Settings& amended, const JobOptions& options) {
  const std::string& folder = amended.computation().folder();
  std::string jobs = node::read_premise(*job.disk, job.settings.computation().folder());
  const std::string programs = node::read_premise(*job.disk, folder);
  if (programs.empty()) return node::write_premise(*job.disk, folder, jobs);
  if (jobs.empty()) {
    if (have_same_arguments(job.settings, amended) || has_word(options, kPremise)) return;
    jobs = infer_premise(job, amended);
  }
  if (jobs == programs) return;
  throw Error("this program has {} where the job has {}; export the job, and start a new one",
              programs, jobs);
}

/// The nodes take over as this command does, so they must know what the user has said.
void note_takeover(const JobOptions& options, wire::Computation& computation) {
  using enum grid::Takeover::Globals;
  const bool keeps_old = has_word(options, kOldGlobals);
  const bool takes_new = has_word(options, kNewGlobals);
  if (keeps_old && takes_new)
    throw Error("pass `--unchecked {}` or `--unchecked {}`, not both", kOldGlobals, kNewGlobals);
  const auto chosen = keeps_old ? kOld : kNew;
  computation.set_final_globals(
      static_cast<std::uint32_t>(keeps_old || takes_new ? chosen : kMustAgree));
  computation.set_are_reductions_in_order(has_word(options, kReductions));
}

/// The inputs that the job has, and the new program has not read.
std::vector<std::string> dropped_inputs(const wire::Settings& before, const wire::Settings& after) {
  std::vector<std::string> names;
  for (const Ingredient& then : before.computation().ingredients()) {
    if (then.kind() == Ingredient::INPUT &&
        std::ranges::count(after.computation().ingredients(), then.name(), &Ingredient::name) == 0)
      names.push_back(then.name());
  }
  return names;
}

/// A program that looks for one in vain may carry on with a default.
void refuse_to_miss_inputs(const Job& job, const wire::Settings& after) {
  namespace fs = std::filesystem;
  for (const std::string& input : dropped_inputs(job.settings, after)) {
    if (fs::path(input).parent_path().filename() == "__pycache__") continue;  // It has the source.
    const fs::path from_here =
        (after.directory() / fs::path(input).lexically_relative(job.settings.directory()))
            .lexically_normal();
    for (const std::string& name : after.computation().asked()) {
      std::error_code absent;
      if ((name != input && name != from_here) || fs::exists(name, absent)) continue;
      throw Error(
          "the program does not find {0}, where the job has read {1}; put it back (the job keeps "
          "small inputs in {2}/{3}), or to go on without it, pass `--unchecked {0}`",
          name, input, job.name, job.settings.computation().folder());
    }
  }
}

/// It would lose its program, and its files would be set aside under it.
void wait_for_code_after_run(const Job& job) {
  constexpr Seconds kPatience = 30;
  const Seconds give_up = steady_seconds() + kPatience;
  if (job.after_run().wait_until_idle([&] { return steady_seconds() > give_up; })) return;
  throw Error("the program's code after run() is still running; amend {} when that has ended",
              job.name);
}

/// No record shows whether the new program would have begun that iteration as the old one did. It
/// may add a new time step to its clock, for cells that were advanced by the old.
void refuse_to_split_iteration(const wire::Cursor& cursor, const JobOptions& options) {
  if (!cursor.inside_iteration() || cursor.finished() || has_word(options, kIteration)) return;
  throw Error(
      "the job stopped inside an iteration, at step {}, so each program would compute a part of "
      "it; "
      "resume and suspend it first, or if what has run of that iteration is the same in this "
      "program, time step included, pass `--unchecked {}`",
      cursor.step(), kIteration);
}

std::string changes(const Job& job, const wire::Settings& after) {
  const wire::Settings& before = job.settings;
  const node::Contents earlier(job.disk, before.computation());
  const node::Contents contents(job.disk, after.computation());
  std::vector<std::string> changed;
  if (before.binary_hash() != after.binary_hash()) changed.emplace_back("the binary");
  if (!have_same_arguments(before, after)) changed.emplace_back("the arguments");
  for (const Ingredient& now : after.computation().ingredients()) {
    const auto is_same = [&](const Ingredient& then) {
      return then.name() == now.name() && then.hash() == now.hash() &&
             (now.kept() || then.modified_ns() == now.modified_ns());
    };
    if (now.name().empty()) continue;
    const bool is_large = now.kind() == Ingredient::INPUT && !now.kept();
    if (std::ranges::none_of(before.computation().ingredients(), is_same) ||
        (is_large && contents.differs_from(earlier, now.name())))
      changed.push_back(now.name());
  }
  std::vector<std::string> parts;
  if (!changed.empty()) parts.push_back(fmt::format("new: {}", fmt::join(changed, ", ")));
  if (const auto names = changed_variables(job.folder, before, after); !names.empty())
    parts.push_back(fmt::format("other variables: {}", fmt::join(names, ", ")));
  if (const auto dropped = dropped_inputs(before, after); !dropped.empty())
    parts.push_back(fmt::format("no longer an input: {}", fmt::join(dropped, ", ")));
  return parts.empty() ? kNothingNew : fmt::format("{}", fmt::join(parts, "; "));
}

/// The checkpoint that the job would go on from, if it has any. It stays for as long as `hold` is
/// kept, even if a node that was on its way in resumes the job meanwhile.
std::optional<wire::Manifest> choose_checkpoint(const Job& job, std::shared_ptr<void>& hold) {
  const store::Checkpoints checkpoints(job.disk);
  const auto [manifests, damage, failures] = checkpoints.list();
  if (!failures.empty()) throw Error("{}", failures.begin()->second);
  for (const std::string& line : damage) complain("warning: passed over a checkpoint: " + line);
  for (const wire::Manifest& manifest : manifests) {
    if (job.has_disowned(manifest)) continue;
    hold = checkpoints.hold(manifest.name());
    if (checkpoints.looks_usable(manifest)) return manifest;
    complain(fmt::format("warning: passed over the checkpoint {}, which is damaged or incomplete",
                         manifest.name()));
  }
  return std::nullopt;
}

/// The amendment disowns every checkpoint beyond `step`, also one that is only out of sight.
void refuse_to_go_back(const Job& job, Step step, const JobOptions& options) {
  const Step told = std::max(store::summarise(*job.disk, store::Extent::kWritten).checkpoint,
                             job.final_status().value_or(wire::JobStatus()).checkpoint_step());
  if (step >= told || has_word(options, kCheckpoint)) return;
  throw Error(
      "the checkpoint of step {0} is missing from {1}/checkpoints, or is of no use; put it back "
      "and run `bellows verify {1}`, or to give it up for good and go on from step {2}, pass "
      "`--unchecked {3}`",
      told, job.name, step, kCheckpoint);
}

/// The settings keep the job's schema, and `programs` gets the one that the program declares.
wire::Settings describe_amendment(const Job& job, const JobOptions& options,
                                  wire::Schema& programs) {
  wire::Settings amended = job.settings;
  part_from_later_ledger(job, amended);
  // The script of a job that waits in the queue has its id, and `submit` has seen to its ledger.
  if (may_have_later_private_ledger(job) && !slurm::is_known_to_be_queued(job))
    leave_ledger_behind(job, amended);
  *amended.mutable_command() = options.settings.command();
  for (const std::string& pattern : options.settings.unchecked()) {
    if (std::ranges::count(kWords, pattern) > 0) {
      refuse_ambiguous_waiver(amended, pattern);
    } else if (!pattern.starts_with(node::kOfAmend)) {
      amended.add_unchecked(pattern);
    }
  }
  if (options.settings.portable_math()) amended.set_portable_math(true);
  amended.set_amendments(amended.amendments() + 1);
  amended.set_identity(store::amended_identity(amended.identity(), unique_name()));
  adopt_program(amended, {}, 0, amended_environment(job.folder, job.settings));
  programs = amended.schema();
  *amended.mutable_schema() = grid::as_stored(amended.schema(), job.settings.schema());
  check_state_fits(job.settings, amended);
  refuse_to_miss_inputs(job, amended);
  *amended.mutable_schema() = job.settings.schema();
  *amended.mutable_home() = home_of(job.path);
  return amended;
}

bool may_be_amended(const Job& job) try {
  return Job::open(job.name).settings.amendments() != job.settings.amendments();
} catch (const std::exception&) {
  return true;
}

/// The nodes of format 0 leave no sign in JOB, so only the user can tell that they are dead.
void refuse_if_nodes_may_hide(const Job& job) {
  if (job.settings.format() > 0 || job.final_status() || job.last_term() == 0) return;
  if (std::filesystem::exists(job.folder.way() / node::kRunnersFolder)) return;
  throw Error(
      "{0} was started by an older Bellows, and may still be running; suspend it with that one, or "
      "if none of its nodes is alive, say so with `mkdir {0}/{1}`",
      job.name, node::kRunnersFolder);
}

/// The audit sample that stands for them all, if all are of one host, which may be this one.
std::optional<std::string> audit_sample_to_hand_on(const protocol::Deposits& deposits) {
  using AuditSample = protocol::Deposits::AuditSample;
  const auto& all = deposits.audit_samples;
  const auto is_of_same_host = [&](const AuditSample& it) {
    return it.owners_host == all.front().owners_host;
  };
  if (all.empty() || !std::ranges::all_of(all, is_of_same_host)) return std::nullopt;
  const auto latest = std::ranges::find(all, AuditSample::Kind::kLatest, &AuditSample::kind);
  return (latest != all.end() ? latest : std::ranges::min_element(all, {}, &AuditSample::kind))
      ->path;
}

/// Another program could not repeat what the job still owes an audit for, so this one does it now.
/// To amend a job that has stopped in doubt is the user's word for all of that. Gives the
/// audit sample that is still to be judged by another machine, if there is one.
std::optional<std::string> settle_debts(const Job& job, const JobOptions& options) {
  const auto last = job.final_status();
  if (last && last->cause() == wire::IN_DOUBT) return std::nullopt;
  const auto list = [&] { return protocol::list_deposits(*job.disk, job.settings.amendments()); };
  const auto refusal = [&] {
    return Error(
        "a node's work, which is kept in {0}/audits, came out differently on another machine, so "
        "the job's results are in doubt; start it again without that node, or if you trust them "
        "all "
        "the same, delete {0}/audits",
        job.name);
  };
  const protocol::Deposits deposits = list();
  // A job that ended in good order has the differences in its history.
  if (!last && std::ranges::any_of(deposits.findings, &wire::Finding::has_difference))
    throw refusal();
  if (deposits.audit_samples.empty()) return std::nullopt;
  const auto left = has_word(options, kAudits) ? std::nullopt : audit_sample_to_hand_on(deposits);
  try {
    if (judge_deposits(job.folder, job.settings)) return left;
  } catch (const Error& error) {
    // Had it gone on where it was, the job would have finished with no second opinion too.
    if (has_word(options, kAudits) || store::loose_ends(*job.disk).workers.size() == 1 ||
        std::ranges::all_of(deposits.audit_samples, &protocol::Deposits::AuditSample::is_of_host))
      return left;
    throw Error(
        "some nodes' work has yet to be audited, and the earlier program cannot repeat it ({}); "
        "mend "
        "that, or if you trust those nodes, pass `--unchecked {}`",
        error.what(), kAudits);
  }
  if (!list().audit_samples.empty()) throw refusal();
  return std::nullopt;
}

/// A program that cannot compute it fails on the nodes too, which say more of that.
void hand_on(const Job& job, const wire::Settings& amended, const std::string& audit_sample,
             const wire::Manifest& checkpoint) try {
  const bool is_alike =
      job.settings.binary_hash() == amended.binary_hash() ||
      node::are_phases_alike(job.settings.computation().probe(), amended.computation().probe());
  hand_on_deposit(job.folder, amended, audit_sample, checkpoint.name(), is_alike);
} catch (const Error& error) {
  complain(
      fmt::format("warning: no other machine can check the job's work so far: {}", error.what()));
}

struct Amendment {
  Job job;
  std::string changes;
  std::shared_ptr<void> hold;  ///< On its checkpoint, until the old program has been fenced off.
};

/// The settings are the one write that amends the job. `term` is the last in which it ran.
Amendment commit(const Job& job, const JobOptions& options, std::uint64_t term, const JobLock& lock,
                 const std::optional<std::string>& audit_sample) try {
  Job amended = job;
  wire::Schema programs;
  amended.settings = describe_amendment(job, options, programs);
  keep_program(job.folder, amended.settings);
  std::shared_ptr<void> hold;
  const auto checkpoint = choose_checkpoint(job, hold);
  amended.settings.set_amended_step(checkpoint ? checkpoint->cursor().step() : 0);
  refuse_to_go_back(job, amended.settings.amended_step(), options);
  note_takeover(options, *amended.settings.mutable_computation());
  if (checkpoint) check_program(job.folder, amended.settings, &checkpoint->cursor());
  if (checkpoint) check_premise(job, amended.settings, options);
  refuse_other_labels(job.settings.schema(), programs);
  protocol::drop_later_deposits(*job.disk, job.settings.amendments());
  if (checkpoint && audit_sample) hand_on(job, amended.settings, *audit_sample, *checkpoint);
  amended.settings.set_bygone_term(term_to_go_on_from(job));
  const std::string what = changes(job, amended.settings);
  if (checkpoint && what != kNothingNew) refuse_to_split_iteration(checkpoint->cursor(), options);
  store::replace_file(*job.disk, amended.untold_amendment_path(), "new", what);
  store::Snapshots(job.disk).supersede(checkpoint ? checkpoint->cursor().step() + 1 : 0,
                                       amended.settings.amendments());
  // A node that was on its way in when the lock was taken has not waited for it.
  if (job.last_term() != term) {
    throw Error("{0} has been resumed or cancelled meanwhile; see `bellows status {0}`", job.name);
  }
  write_amendment(job, amended, lock);
  return {amended, what, hold};
} catch (const std::exception& error) {
  // A write that reports failure may have taken effect all the same.
  if (may_be_amended(job)) {
    throw Error("{} may be amended: {}; give the command again", job.name, error.what());
  }
  if (lock.is_held()) drop_other_programs(job.folder.way(), job.settings);
  throw;
}

void set_aside_snapshots(const Job& job) try {
  const std::uint32_t amendments = job.settings.amendments();
  const store::Snapshots snapshots(job.disk);
  if (const int moved = snapshots.set_aside_superseded(amendments)) {
    print_line(fmt::format("moved {} of the earlier program's snapshots to {}/{}", moved, job.name,
                           snapshots.superseded_folder(amendments)));
  }
} catch (const Error& error) {
  complain(fmt::format(
      "warning: the earlier program's snapshots will be moved aside when the job is resumed: {}",
      error.what()));
}

void set_aside_files(const Job& job) try { mend_files(job); } catch (const Error& error) {
  complain(fmt::format(
      "warning: the program's files will be brought up to date when the job is resumed: {}",
      error.what()));
}

void drop_earlier_deposits(const Job& amended) try {
  protocol::list_deposits(*amended.disk, amended.settings.amendments());
} catch (const Error&) {
  return;  // The next coordinator does it.
}

void refuse_mixture(const Job& job, const JobOptions& options) {
  if (const auto what = find_later_program(job)) throw Error("{}", *what);
  if (has_word(options, kHistory)) return;
  if (const auto gap = find_gap_in_history(job))
    throw Error("{}; to do without that output, pass `--unchecked {}`", *gap, kHistory);
}

}  // namespace

void amend_job(const std::string& folder, const JobOptions& options) {
  const Job found = Job::open_to_run(folder);
  const JobLock lock(found);
  refuse_mixture(Job::open_to_run(folder), options);
  const Job job = reopen_to_amend(found, lock);
  const std::uint64_t term = job.last_term();
  CoordinatorClient coordinator(job);
  refuse_if_running(job, coordinator,
                    fmt::format("{0} is running; first `bellows suspend {0}`", job.name));
  if (const auto last = job.final_status(); last && is_cancelled(*last))
    throw Error("{} was cancelled, which is final; export it, and start a new job", job.name);
  refuse_if_nodes_may_hide(job);
  wait_for_code_after_run(job);
  refuse_foreign_series(job);
  const auto audit_sample = settle_debts(job, options);

  // Once the job is amended, no failure of the disk may say otherwise.
  const std::string resume_command = job.resume_command();
  const auto [amended, what, hold] = commit(job, options, term, lock, audit_sample);
  try {
    tell_of_amendment(amended, lock);
  } catch (const std::exception& error) {
    complain(fmt::format("warning: the history will hear of this when the job is resumed: {}",
                         error.what()));
  }
  set_aside_snapshots(amended);
  set_aside_files(amended);
  drop_earlier_deposits(amended);
  if (!job.is_of_this_format()) close_parts_to_others(amended.folder);
  print_line(fmt::format("amended {} ({}); it goes on from step {} with {}", job.name, what,
                         amended.settings.amended_step(), resume_command));
}

}  // namespace bellows::cli
