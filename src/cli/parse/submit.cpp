#include "cli/parse/submit.hpp"

#include <iterator>
#include <sstream>

namespace bellows::cli {
namespace {

constexpr const char* kFooter =
    R"(Any other option goes to sbatch, for the core and the extras alike. Both get whole machines,
unless --cpus-per-task is given. Extras that are preempted are asked for again. Without a
program, it resumes a job that was suspended or killed.

Example:
  bellows submit quake --nodes 256 --extras 256 --time=3-0 --account=geo \
    --extras-with=--partition=scavenge -- ./kestrel --state-mib 6000000)";

constexpr const char* kKeepExtrasHelp = "Keep extras even if they make the job no faster";

/// What the parser reads beside Arguments.
struct Wishes {
  slurm::Submission submission;
  std::string core_with;
  std::string extras_with;
};

std::vector<std::string> followed_by(std::vector<std::string> words, const std::string& more) {
  std::istringstream stream(more);
  words.insert(words.end(), std::istream_iterator<std::string>(stream), {});
  return words;
}

void add_submit_options(CLI::App& command, Wishes& wishes) {
  const auto add = [&command](const char* name, auto& value, const char* text, const char* help) {
    return command.add_option(name, value, help)->option_text(text);
  };
  slurm::Submission& submission = wishes.submission;
  add("--nodes", submission.core, "N", "The core: what the job starts on, and keeps")
      ->required()
      ->check(between(1, 100'000));
  // --extras lets the job grow onto idle machines. The gain was not measured; an urgent job had 3
  // of 8 nodes back in 2.1 s, on a small grid. Off, as it needs a partition whose jobs Slurm may
  // preempt: give it if the site has one. See journal/slurm.md.
  add("--extras", submission.extras, "N", "Up to this many more, which Slurm may take back")
      ->check(between(0, 100'000));
  // --keep-extras spares a job the seconds on its core alone that show what extras gain, and keeps
  // those that gain nothing. Off, as ten such made a superstep five times as long, and starved two
  // other jobs. Give it if the extras are wanted for their memory. See journal/operators.md.
  command.add_flag("--keep-extras", submission.keeps_extras, kKeepExtrasHelp);
  add("--core-with", wishes.core_with, "'OPTIONS'", "For sbatch, for the core alone");
  add("--extras-with", wishes.extras_with, "'OPTIONS'", "For sbatch, for the extras alone");
  add("--margin", submission.margin_s, "SECONDS",
      "Leave at least so long before a time limit (default: 150)")
      ->check(between(1, 65535));
  // --together has Slurm start the core's machines at once, so that none idles until the last is
  // granted. The gain was not measured. Off, as the loss of the first machine then ends the others
  // (in 29 to 30 s) and costs the work since the last checkpoint. Turn it on if the idling is too
  // dear, or the site limits the number of jobs. See journal/slurm.md.
  command.add_flag("--together", submission.together,
                   "Ask for the core as one allocation, which ends if its first machine fails");
  // --no-renewal keeps the job from using more than one time limit's worth of the account; there is
  // no gain in speed to measure. Off, as a long job should finish unattended. Turn it on to look at
  // the job before it goes on. See "Renewal" in journal/slurm.md.
  command.add_flag_callback(
      "--no-renewal", [&submission] { submission.renew = false; },
      "Stay suspended at the core's time limit, and ask for no other core");
}

void add_submit_command(CLI::App& app, Arguments& args) {
  CLI::App& command = add_command(app, args, "submit", "Start or resume a job on Slurm", kFooter);
  const auto wishes = std::make_shared<Wishes>();
  end_usage_with(command, "[SBATCH OPTIONS] [-- PROGRAM ARGS...]");
  add_submit_options(command, *wishes);
  add_job_options(command, args.job);
  add_node_options(command, args.node);
  command.allow_extras()->callback([&args, &command, wishes] {
    if (args.job.settings.command().empty()) refuse_job_options_on_resume(command);
    slurm::Submission submission = wishes->submission;
    submission.core_options = followed_by(command.remaining(), wishes->core_with);
    submission.extra_options = followed_by(command.remaining(), wishes->extras_with);
    submission.node = args.node;
    submit_job(args.folder, args.job, submission, command.count("--extras") > 0);
  });
}

void add_limit_command(CLI::App& app, Arguments& args) {
  CLI::App& command = add_command(
      app, args, "limit", "Change how many nodes a submitted job asks for",
      R"(Nodes beyond the limits are released. The limits hold through renewals and resumes.
Without options, it shows them.

Example:
  bellows limit quake --core 128 --extras 0)");
  const auto options = std::make_shared<LimitOptions>();
  command.add_option("--core", options->core, "The nodes that it keeps")
      ->check(between(1, 100'000))
      ->option_text("N");
  command.add_option("--extras", options->extras, "Up to this many more")
      ->check(between(0, 100'000))
      ->option_text("N");
  command.add_flag_callback(
      "--keep-extras", [options] { options->keeps_extras = true; }, kKeepExtrasHelp);
  command
      .add_flag_callback(
          "--no-keep-extras", [options] { options->keeps_extras = false; }, "Give those back again")
      ->excludes("--keep-extras");
  command.add_flag("--json", options->json, "Print JSON, for scripts");
  command.callback([&args, options] { limit_job(args.folder, *options); });
}

}  // namespace

void add_slurm_commands(CLI::App& app, Arguments& args) {
  add_submit_command(app, args);
  add_limit_command(app, args);
  CLI::App& inside = *add_command(app, args, "slurm", "What `submit` has Slurm run", "").group("");
  const auto role = std::make_shared<std::string>();
  inside.add_option("ROLE", *role)
      ->required()
      ->check(CLI::IsMember({"core", "extra", "core-node", "extra-node", "suspend", "sentry"}));
  const auto id = std::make_shared<std::string>();
  inside.add_option("--job-id", *id);
  inside.callback([&args, id, role] { play_slurm_role(args.folder, *id, *role); });
}

}  // namespace bellows::cli
