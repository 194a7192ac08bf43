#include "cli/commands/submit.hpp"

#include <algorithm>
#include <iterator>
#include <sstream>

#include "base/check.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/local/nodes.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/batch.hpp"
#include "cli/slurm/queue.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

constexpr const char* kFooter =
    R"(Any other option goes to sbatch, for the core and the extras alike. Both get whole machines,
unless --cpus-per-task is given. Extras that are preempted are asked for again. Without a
program, it resumes a job that was suspended or killed.

Example:
  bellows submit quake --nodes 256 --extras 256 --time=3-0 --account=geo \
    --extras-with=--partition=scavenge -- ./kestrel --state-mib 6000000)";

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

Job open_for_resuming(const std::string& folder) {
  Job job = Job::open(folder);
  const auto last = job.final_status();
  if (last && last->state() != wire::SUSPENDED) throw Error("{}", job.explain_end(*last));
  const std::vector<slurm::Request> requests = slurm::list_requests(job);
  if (const auto core = std::ranges::find_if(requests, &slurm::Request::is_core);
      core != requests.end()) {
    throw Error("{} is in Slurm already, as job {}", folder, core->id);
  }
  if (!last && CoordinatorClient(job).glance()) throw Error("{} is running already", folder);
  return job;
}

void submit(Arguments& args, const slurm::Submission& submission) {
  const bool resuming = args.job.settings.command().empty();
  // Before anything is made, so that a mistyped option leaves nothing behind.
  slurm::check_submission(Job{.path = std::filesystem::absolute(args.folder)}, submission);
  args.job.settings.set_nodes(submission.core);
  Job job = resuming ? open_for_resuming(args.folder) : create_job(args.folder, args.job);
  job.settings.set_nodes(submission.core);
  store::write_settings(*job.disk, job.settings);
  slurm::write_submission(job, submission);
  const std::string id = slurm::request_core(job, submission, "");
  print_line(fmt::format("submitted as Slurm job {}: a core of {}, and {}", id,
                         counted(submission.core, "node"), counted(submission.extras, "extra")));
}

void add_submit_options(CLI::App& command, Wishes& wishes) {
  const auto add = [&command](const char* name, auto& value, const char* text, const char* help) {
    return command.add_option(name, value, help)->option_text(text);
  };
  slurm::Submission& submission = wishes.submission;
  add("--nodes", submission.core, "N", "The core: what the job starts on, and keeps")
      ->required()
      ->check(between(1, 100'000));
  add("--extras", submission.extras, "N", "Up to this many more, which Slurm may take back")
      ->check(between(0, 100'000));
  add("--core-with", wishes.core_with, "'OPTIONS'", "For sbatch, for the core alone");
  add("--extras-with", wishes.extras_with, "'OPTIONS'", "For sbatch, for the extras alone");
  add("--margin", submission.margin_s, "SECONDS",
      "Leave so long before a time limit (default: 150)")
      ->check(between(1, 65535));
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
    submission.node = with_absolute_paths(args.node);
    submit(args, submission);
  });
}

void play_role(const Job& job, const std::string& role) {
  if (role == "core") return slurm::run_core(job);
  if (role == "extra") return slurm::run_extra(job);
  node::Options node = slurm::describe_node(slurm::read_submission(job).node);
  if (std::getenv("SLURM_ARRAY_JOB_ID") != nullptr) node.preemptible = true;
  become_node(job, node);
}

}  // namespace

void add_slurm_commands(CLI::App& app, Arguments& args) {
  add_submit_command(app, args);
  CLI::App& inside = *add_command(app, args, "slurm", "What `submit` has Slurm run", "").group("");
  const auto role = std::make_shared<std::string>();
  inside.add_option("ROLE", *role)->required()->check(CLI::IsMember({"core", "extra", "node"}));
  inside.callback([&args, role] { play_role(Job::open(args.folder), *role); });
}

}  // namespace bellows::cli
