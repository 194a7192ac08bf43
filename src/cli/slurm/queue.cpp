#include "cli/slurm/queue.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <sstream>

#include "base/check.hpp"
#include "cli/os/process.hpp"

namespace bellows::cli::slurm {
namespace {

using Words = std::vector<std::string>;

constexpr std::uint32_t kMaxArray = 1000;  // Slurm's default MaxArraySize allows no more.

std::string shell_line(const Words& words) {
  std::string line;
  for (const std::string& word : words) {
    line += " '";
    for (const char letter : word) line += letter == '\'' ? "'\\''" : std::string(1, letter);
    line += "'";
  }
  return line;
}

// What Slurm tells a job about itself would be read as wishes for the jobs that it submits, and a
// user's defaults for squeue or scancel would narrow what they see.
Words without_inherited_settings() {
  Words env{"env"};
  const bool inside_job = std::getenv("SLURM_JOB_ID") != nullptr;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    const bool finds_cluster = name.starts_with("SLURM_CONF") || name == "SLURM_JWT";
    if ((inside_job && name.starts_with("SLURM") && !finds_cluster) ||
        name.starts_with("SQUEUE_") || name.starts_with("SCANCEL_") || name.starts_with("SINFO_")) {
      env.push_back("--unset=" + name);
    }
  }
  return env;
}

/// The lines that a command prints.
Words ask(Words command) {
  const std::string name = command.front();
  command.front() = find_program(name);
  const std::string line = shell_line(without_inherited_settings()) + shell_line(command) + " 2>&1";
  FILE* const pipe = popen(line.c_str(), "re");
  if (pipe == nullptr) throw Error("cannot run {}: {}", name, std::strerror(errno));
  std::stringstream output;
  std::array<char, 4096> block{};
  while (std::fgets(block.data(), block.size(), pipe) != nullptr) output << block.data();
  Words lines;
  for (std::string text; std::getline(output, text);) lines.push_back(text);
  if (pclose(pipe) != 0) throw Error("{} failed: {}", name, fmt::join(lines, "; "));
  return lines;
}

// The batch scripts' output goes there by default, too.
std::string working_directory(const Job& job) {
  return job.path / kLogFolder;
}

/// Later options win, so the user's come after our defaults and before what must hold.
Words sbatch(const Job& job, const char* role, const Words& defaults, const Words& chosen,
             const Words& required) {
  Words command{"sbatch", "--parsable", "--job-name=" + job.path.filename().string()};
  const bool shares_node = std::ranges::any_of(chosen, [](const std::string& option) {
    return option.starts_with("-c") || option.starts_with("--cpus-per-task");
  });
  if (!shares_node) command.emplace_back("--exclusive");
  for (const Words* words : {&defaults, &chosen, &required}) {
    command.insert(command.end(), words->begin(), words->end());
  }
  command.emplace_back("--ntasks-per-node=1");
  command.push_back("--chdir=" + working_directory(job));
  command.push_back("--wrap=exec" + shell_line({this_program(), "slurm", job.path, role}));
  return command;
}

Words core_command(const Job& job, const Submission& submission) {
  // B: only the batch script hears of the time limit. --no-kill: it outlives a failed node.
  return sbatch(job, "core", {"--no-kill", "--requeue", "--open-mode=append"},
                submission.core_options,
                {fmt::format("--nodes={}", submission.core),
                 fmt::format("--signal=B:USR1@{}", submission.margin_s)});
}

Words extras_command(const Job& job, const Submission& submission, std::uint32_t count) {
  // The core replaces an extra however it ended, and sooner than Slurm would requeue it.
  return sbatch(job, "extra", {"--no-requeue"}, submission.extra_options,
                {"--nodes=1", fmt::format("--array=1-{}", std::min(count, kMaxArray)),
                 fmt::format("--signal=TERM@{}", submission.margin_s)});
}

Words with(Words command, std::string option) {
  command.push_back(std::move(option));
  return command;
}

void cancel(Words command, const std::vector<Request>& requests) {
  if (requests.empty()) return;
  for (const Request& request : requests) command.push_back(request.id);
  ask(std::move(command));
}

}  // namespace

std::vector<Request> list_requests(const Job& job) {
  std::vector<Request> requests;
  for (const std::string& line :
       ask({"squeue", "--me", "--all", "--array", "--noheader", "--states=PD,CF,R,S",
            "--Format=JobArrayID: ,StateCompact: ,PreemptTime: ,WorkDir:"})) {
    std::istringstream fields(line);
    std::string id;
    std::string state;
    std::string preempted_at;
    std::string directory;
    std::getline(fields >> id >> state >> preempted_at >> std::ws, directory);
    if (directory != working_directory(job)) continue;
    requests.push_back({.id = id,
                        .is_core = id.find('_') == std::string::npos,
                        .is_pending = state == "PD",
                        .is_preempted = preempted_at != "N/A" && preempted_at != "None"});
  }
  return requests;
}

std::string request_core(const Job& job, const Submission& submission, const std::string& after) {
  const Words command = core_command(job, submission);
  const Words lines =
      ask(after.empty() ? command : with(command, "--dependency=afterany:" + after));
  if (lines.empty()) throw Error("sbatch gave no job id");
  return lines.back().substr(0, lines.back().find(';'));
}

void request_extras(const Job& job, const Submission& submission, std::uint32_t count) {
  for (std::uint32_t asked = 0; asked < count; asked += kMaxArray) {
    ask(extras_command(job, submission, count - asked));
  }
}

void check_submission(const Job& job, const Submission& submission) {
  ask(with(core_command(job, submission), "--test-only"));
  if (submission.extras > 0) {
    ask(with(extras_command(job, submission, submission.extras), "--test-only"));
  }
}

void cancel_pending(const std::vector<Request>& requests) {
  cancel({"scancel", "--quiet", "--state=PENDING"}, requests);
}

void cancel_all(const std::vector<Request>& requests) {
  cancel({"scancel", "--quiet"}, requests);
}

void withdraw_waiting(const Job& job) try {
  if (job.was_submitted()) cancel_pending(list_requests(job));
} catch (const Error& error) {
  fmt::print(stderr, "bellows: warning: requests may be left in Slurm's queue: {}\n", error.what());
}

std::string address_of(const std::string& node_name) {
  const Words lines =
      ask({"sinfo", "--all", "--noheader", "--Node", "--nodes=" + node_name, "--format=%o"});
  if (lines.empty()) throw Error("sinfo does not know the node {}; give --listen", node_name);
  return lines.back();
}

}  // namespace bellows::cli::slurm
