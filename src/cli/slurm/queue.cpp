#include "cli/slurm/queue.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <sstream>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "cli/client/home.hpp"
#include "cli/client/owners_rights.hpp"
#include "cli/os/process.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/environment.hpp"
#include "cli/slurm/marks.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::cli::slurm {
namespace {

using Words = std::vector<std::string>;

constexpr std::uint32_t kMaxArray = 1000;  // Slurm's default MaxArraySize allows no more.
constexpr const char* kKeptCommand = "slurm/bellows";

// Slurm starts it by name, perhaps days later. A link could lead from there to any program of the
// user's, so this runs only what the user alone has put under that name, and the very file that it
// has looked at.
constexpr const char* kRunIfOurs =
    R"sh(ours() { case $(stat -Lc %u:%A "/proc/self/fd/$1") in "$(id -u)":$2) ;; )sh"
    R"sh(*) false;; esac; }; exec 8<"${0%/*}"; ours 8 "d????-??-?" && )sh"
    R"sh(exec 9<"/proc/self/fd/8/${0##*/}" && ours 9 "-????-?---" && )sh"
    R"sh(exec /proc/self/fd/9 "$@" 8<&-; )sh"
    R"sh(echo "bellows: another user may have replaced $0" >&2; exit 1)sh";

// Slurm would follow a link that a colleague left in place of its log. So the script opens that
// itself, and only in a working folder that is the user's alone.
constexpr const char* kIfOurs =
    R"sh(case $(stat -c %u:%A .) in "$(id -u)":?????-??-?) ;; *) false;; esac)sh";

// Slurm would fail a script whose log it cannot make, and nobody would be left to ask for another.
constexpr const char* kLogIfPossible =
    R"sh( && set -- "slurm-${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}.out" && )sh"
    R"sh(true >>"$1" && exec >>"$1" 2>&1; )sh";

std::string shell_line(const Words& words) {
  std::string line;
  for (const std::string& word : words) {
    line += " '";
    for (const char letter : word) line += letter == '\'' ? "'\\''" : std::string(1, letter);
    line += "'";
  }
  return line;
}

Words without_inherited_settings() {
  Words entries = own_environment();
  std::erase_if(entries, [](const std::string& entry) {
    return misleads_requests(entry.substr(0, entry.find('=')));
  });
  return entries;
}

/// sbatch and srun fail there. A batch script works in the folder of logs, which a user may delete.
void leave_deleted_folder() {
  std::error_code gone;
  if (std::filesystem::current_path(gone).empty()) std::filesystem::current_path("/", gone);
}

/// Starts a command that prints to `output`, and has no other stream of this process's.
pid_t start(const Words& command, int output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output, stream);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (has_become_owner()) posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t child = 0;
  errno = posix_spawn(&child, command.front().c_str(), &actions, &attributes,
                      as_argv(command).data(), as_argv(without_inherited_settings()).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return child;
}

/// The lines that a command prints. It may fail, if each of them `is_harmless`.
Words ask(Words command, bool (*is_harmless)(const std::string&) = nullptr) {
  leave_deleted_folder();
  const std::string name = command.front();
  command.front() = find_program(name);
  std::array<int, 2> ends{-1, -1};
  const pid_t child = pipe2(ends.data(), O_CLOEXEC) == 0 ? start(command, ends[1]) : 0;
  const int why = errno;
  close(ends[1]);
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(fdopen(ends[0], "r"), std::fclose);
  if (child == 0 || !pipe) throw Error("cannot run {}: {}", name, std::strerror(why));
  std::stringstream output;
  std::array<char, 4096> block{};
  while (std::fgets(block.data(), block.size(), pipe.get()) != nullptr) output << block.data();
  Words lines;
  for (std::string text; std::getline(output, text);) lines.push_back(text);
  if (int status = 0; TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && status == 0) {
    // Its warnings are no part of its answer.
    std::erase_if(lines, [&](const std::string& text) { return text.starts_with(name + ": "); });
    return lines;
  }
  if (is_harmless != nullptr && !lines.empty() && std::ranges::all_of(lines, is_harmless))
    return {};
  throw Error("{} failed: {}", name, fmt::join(lines, "; "));
}

// It tells the core from the extras. The batch scripts' output goes there by default, too.
std::string working_directory(const Job& job, bool is_core) {
  return is_core ? job.path / kLogFolder : job.path / kLogFolder / "extras";
}

/// Slurm keeps a working directory as it was spelt, and no shell or person spells one so. That
/// signs each request in the very act of submitting it. A list of ids would miss one whose answer
/// was lost, and names and comments are the user's to choose.
std::string signed_directory(const Job& job, const std::string& role) {
  return working_directory(job, role != "extra") +
         (role == "sentry" ? "/./././././." : "/././././.");
}

/// sbatch takes any beginning of an option that is its alone.
bool is_spelling_of(const std::string& option, const std::string& word) {
  return word.size() > std::strlen("--x") && option.starts_with(word);
}

/// Takes an option out of those for sbatch, however it is spelt, and gives its last value.
std::string take_option(Words& options, const std::string& brief, const std::string& full) {
  std::string value;
  Words rest;
  for (auto word = options.begin(); word != options.end(); ++word) {
    const std::string name = word->substr(0, word->find('='));
    if ((*word == brief || is_spelling_of(full, *word)) && word + 1 != options.end()) {
      value = *++word;
    } else if (name != *word && is_spelling_of(full, name)) {
      value = word->substr(name.size() + 1);
    } else if (word->starts_with(brief)) {
      value = word->substr(brief.size());
    } else {
      rest.push_back(*word);
    }
  }
  options = std::move(rest);
  return value;
}

std::set<std::string> all_machines() {
  const Words names = ask({"sinfo", "--all", "--noheader", "--Node", "--format=%N"});
  return {names.begin(), names.end()};
}

/// sbatch refuses to exclude what is no machine of its own, such as a node that was added by hand.
Words sick_machines_of_slurm(const Job& job) {
  Words sick = job.disk ? sick_machines(job) : Words();
  if (sick.empty()) return sick;
  const std::set<std::string> all = all_machines();
  std::erase_if(sick, [&](const std::string& name) { return !all.contains(name); });
  return sick;
}

/// The machines that the user excludes. For a part of the core or an extra, a list of nodes means
/// "these and no others", which sbatch can only be told by excluding the others.
Words take_exclusions(Words& options, bool is_part) {
  Words excluded;
  if (const std::string own = take_option(options, "-x", "--exclude"); !own.empty()) {
    const Words names = machines_in(own);
    excluded.insert(excluded.end(), names.begin(), names.end());
  }
  const std::string list = is_part ? take_option(options, "-w", "--nodelist") : "";
  if (!list.empty()) {
    const Words names = machines_in(list);
    std::set<std::string> others = all_machines();
    for (const std::string& name : names) others.erase(name);
    excluded.insert(excluded.end(), others.begin(), others.end());
  }
  return excluded;
}

/// Adds the sick machines to those.
Words with_exclusions(const Job& job, Words options, bool is_part) {
  Words excluded = sick_machines_of_slurm(job);
  for (const std::string& name : take_exclusions(options, is_part)) excluded.push_back(name);
  if (!excluded.empty()) options.push_back(fmt::format("--exclude={}", fmt::join(excluded, ",")));
  return options;
}

Words kept_command(const Job& job, const Words& arguments) {
  std::error_code absent;
  const std::filesystem::path kept = job.path / kKeptCommand;
  Words command{this_program()};
  if (job.disk && std::filesystem::exists(job.folder.way() / kKeptCommand, absent)) {
    command =
        store::can_be_swapped(job.path) ? Words{"/bin/sh", "-c", kRunIfOurs, kept} : Words{kept};
  }
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

/// --exclusive asks for a machine's cores, but for no more than the site's default of its memory.
Words whole_machine_unless(Words chosen) {
  if (!take_option(chosen, "-c", "--cpus-per-task").empty()) return {};
  const auto names_memory = [](const std::string& option) {
    return option.substr(0, option.find('=')) == "--mem" || option.starts_with("--mem-p");
  };
  const auto is_set = [](const char* name) { return !variable(name).empty(); };
  const std::array defaults{"SBATCH_MEM_PER_NODE", "SBATCH_MEM_PER_CPU", "SBATCH_MEM_PER_GPU"};
  if (std::ranges::any_of(chosen, names_memory) || std::ranges::any_of(defaults, is_set))
    return {"--exclusive"};
  return {"--exclusive", "--mem=0"};
}

/// The start of a script. It never makes JOB itself, which may have been moved or deleted.
std::string open_log(const Job& job, bool is_core) {
  if (store::can_be_swapped(job.path)) return std::string(kIfOurs) + kLogIfPossible;
  const std::string own = shell_line({working_directory(job, is_core)});
  return fmt::format("mkdir{0}{1} 2>/dev/null; cd{1}{2}",
                     shell_line({working_directory(job, true)}), own, kLogIfPossible);
}

/// Later options win, so the user's come after our defaults and before what must hold.
Words sbatch(const Job& job, const std::string& role, const Words& defaults, const Words& chosen,
             const Words& required) {
  const auto is_output = [](const std::string& option) {
    return option.starts_with("-o") || option.starts_with("--ou");
  };
  const auto is_error = [](const std::string& option) {
    return option.starts_with("-e") || option.starts_with("--er");
  };
  const bool opens_log =
      std::ranges::none_of(chosen, is_output) &&
      (store::can_be_swapped(job.path) || std::ranges::none_of(chosen, is_error));
  Words command{"sbatch", "--parsable", "--job-name=" + job.path.filename().string(),
                opens_log ? "--output=/dev/null" : "--output=slurm-%A.out", "--open-mode=append"};
  const Words whole = whole_machine_unless(chosen);
  for (const Words* words : {&whole, &defaults, &chosen, &required}) {
    command.insert(command.end(), words->begin(), words->end());
  }
  // It would keep the id from us, and the user sees nothing else of what sbatch says.
  std::erase_if(command,
                [](const auto& word) { return word == "-Q" || is_spelling_of("--quiet", word); });
  command.emplace_back("--ntasks-per-node=1");
  command.push_back("--chdir=" + signed_directory(job, role));
  command.push_back(fmt::format("--wrap={}exec", opens_log ? open_log(job, role != "extra") : "") +
                    shell_line(command_for(job, role)));
  return command;
}

std::string array_of(std::uint32_t count) {
  return fmt::format("--array=1-{}", std::min(count, kMaxArray));
}

Words core_command(const Job& job, const Submission& submission, std::uint32_t count) {
  const Words chosen = with_exclusions(job, submission.core_options,
                                       !submission.together || count < submission.core);
  // --no-kill: an allocation outlives a failed machine, unless that runs the batch script.
  return sbatch(job, "core", {"--no-kill", "--requeue"}, chosen,
                submission.together ? Words{fmt::format("--nodes={}", count)}
                                    : Words{"--nodes=1", array_of(count)});
}

Words extras_command(const Job& job, const Submission& submission, std::uint32_t count) {
  // The leader replaces an extra however it ended, and sooner than Slurm would requeue it.
  return sbatch(
      job, "extra", {"--no-requeue"}, with_exclusions(job, submission.extra_options, true),
      {"--nodes=1", array_of(count), fmt::format("--signal=TERM@{}", submission.margin_s)});
}

bool is_a_date(const std::string& text) {
  return text != "N/A" && text != "None";
}

Words with(Words command, std::string option) {
  command.push_back(std::move(option));
  return command;
}

void cancel(Words command, const std::vector<Request>& requests) {
  if (requests.empty()) return;
  for (const Request& request : requests) command.push_back(request.id);
  // One may have ended since it was listed. The others are cancelled all the same.
  ask(std::move(command), [](const std::string& line) {
    return line.ends_with("Invalid job id specified") || line.ends_with("completing or completed");
  });
}

/// The id is on a line of its own, before the cluster's name if there is one. A site's filter may
/// print more.
std::string id_in(const Words& lines) {
  for (const std::string& line : lines | std::views::reverse) {
    std::string id = line.substr(0, line.find(';'));
    if (!id.empty() && id.find_first_not_of("0123456789") == id.npos) return id;
  }
  return "(sbatch gave no id)";
}

std::set<std::string> machines_for(Words options) {
  Words command{"sinfo", "--all", "--noheader", "--Node", "--format=%N"};
  if (const std::string chosen = take_option(options, "-p", "--partition"); !chosen.empty())
    command[1] = "--partition=" + chosen;
  const Words names = ask(command);
  std::set<std::string> machines(names.begin(), names.end());
  for (const std::string& name : take_exclusions(options, true)) machines.erase(name);
  return machines;
}

/// Slurm takes an array of any length, since its tasks need not run at once. The core's must.
void check_core_can_gather(const Submission& submission) {
  const Words& options = submission.core_options;
  if (submission.together || whole_machine_unless(options).empty()) return;
  const std::set<std::string> machines = machines_for(options);
  if (machines.size() >= submission.core) return;
  throw Error("a core of {} cannot gather on the {} that Slurm has for it; give fewer --nodes",
              submission.core, counted(machines.size(), "machine"));
}

/// All of the user's.
std::vector<Request> read_queue() {
  std::vector<Request> requests;
  for (const std::string& line :
       ask({"squeue", "--me", "--all", "--array", "--noheader", "--noconvert", "--states=all",
            fmt::format("--Format={}", kRequestColumns)})) {
    if (auto request = parse_request(line)) requests.push_back(std::move(*request));
  }
  return requests;
}

bool is_hold(const std::string& option) {
  return option == "-H" || is_spelling_of("--hold", option);
}

void request_sentry(const Job& job, Words chosen, const Words& when) {
  Words required{"--nodes=1", "--time=2", "--time-min=2", "--no-requeue", "--mail-type=NONE"};
  required.insert(required.end(), when.begin(), when.end());
  ask(sbatch(job, "sentry", {}, with(std::move(chosen), "--cpus-per-task=1"), required));
}

void dismiss_sentries(const Job& job, bool spares_those_for_failure) {
  std::vector<Request> sentries = read_queue();
  std::erase_if(sentries, [&](const Request& one) {
    return !one.is_pending || one.directory != signed_directory(job, "sentry") ||
           (spares_those_for_failure && one.dependency.starts_with("afternotok"));
  });
  cancel_pending(sentries);
}

/// Slurm would give one sentry the very machine on which the core has failed. So there are two,
/// each for half the machines.
void post_sentries_for_failure(const Job& job, const Submission& submission,
                               const std::string& core) {
  Words chosen = with_exclusions(job, for_later_requests(submission).core_options, true);
  const std::set<std::string> machines = machines_for(chosen);
  if (machines.size() < 2) return;
  const std::string excluded = take_option(chosen, "-x", "--exclude");
  std::vector<Words> halves(2, excluded.empty() ? Words() : Words{excluded});
  for (std::size_t count = 0; const std::string& name : machines)
    halves[count++ % 2].push_back(name);
  for (const Words& half : halves) {
    try {
      request_sentry(job, chosen,
                     {fmt::format("--exclude={}", fmt::join(half, ",")),
                      "--dependency=afternotok:" + core, "--kill-on-invalid-dep=yes"});
    } catch (const Error&) {
      continue;  // No machine of the other half may suit the job.
    }
  }
}

}  // namespace

std::vector<Request> list_all_requests(const Job& job) {
  std::vector<Request> requests;
  for (Request& request : read_queue()) {
    request.is_core = request.directory == signed_directory(job, "core");
    if (request.is_core || request.directory == signed_directory(job, "extra"))
      requests.push_back(std::move(request));
  }
  return requests;
}

std::vector<Request> list_requests(const Job& job) {
  std::vector<Request> requests = list_all_requests(job);
  std::erase_if(requests, [](const Request& one) { return one.life != Request::Life::kAlive; });
  return requests;
}

std::vector<QueuedJob> list_everyones_jobs() {
  const Job nameless{.path = "/"};
  std::map<std::pair<std::string, std::string>, bool> runs;
  // A folder's name may hold what looks like a further line, but its maker cannot know this word.
  const std::string proof = "x" + unique_name();  // squeue would read digits as a width.
  for (const std::string& line :
       ask({"squeue", "--all", "--noheader",
            fmt::format("--Format=UserName: {} ,StateCompact: ,WorkDir:", proof)})) {
    std::istringstream fields(line);
    std::string user;
    std::string word;
    std::string state;
    std::string directory;
    std::getline(fields >> user >> word >> state >> std::ws, directory);
    if (word != proof) continue;
    for (const char* role : {"core", "extra"}) {
      const std::string ending = signed_directory(nameless, role);
      if (!directory.ends_with(ending) || state == "CG") continue;
      runs[{directory.substr(0, directory.size() - ending.size()), user}] |= state != "PD";
    }
  }
  std::vector<QueuedJob> jobs;
  for (const auto& [job, is_running] : runs) jobs.push_back({job.first, job.second, is_running});
  return jobs;
}

bool has_machine(const std::string& allocation, const std::string& machine) {
  return !ask({"squeue", "--noheader", "--jobs=" + allocation, "--nodelist=" + machine}).empty();
}

bool is_known_to_be_queued(const Job& job) try {
  return job.was_submitted() && std::ranges::any_of(list_requests(job), &Request::is_core);
} catch (const Error&) {
  return false;
}

void refuse_if_queued(const Job& job, const std::vector<Request>& requests) {
  const auto core = std::ranges::find_if(requests, &Request::is_core);
  if (core == requests.end()) return;
  throw Error("{0} is in Slurm already, as job {1}; `bellows suspend {0}` takes it out", job.name,
              core->id);
}

void wait_for_last_scripts(const Job& job) {
  constexpr Seconds kPatience = 60;  // Twice Slurm's usual KillWait.
  constexpr Seconds kLookGap = 1;
  const auto are_only_stragglers_left = [&] {
    const auto has_machines = [](const Request& one) {
      return one.life <= Request::Life::kEnding && !one.is_pending;
    };
    if (std::ranges::none_of(list_all_requests(job), has_machines)) return false;
    // Once the job has ended or is suspended, the core's scripts still run for some seconds.
    const bool has_stopped = job.final_status().has_value();
    if (has_stopped && !is_wanted(job)) return true;
    return std::ranges::none_of(list_requests(job), [&](const Request& request) {
      return request.is_core && (request.is_pending || !has_stopped);
    });
  };
  if (!are_only_stragglers_left()) return;
  print_line("waiting for the job's last allocations to end");
  const Seconds deadline = steady_seconds() + kPatience;
  while (steady_seconds() < deadline && are_only_stragglers_left()) sleep_for(kLookGap);
}

bool is_taken_back_for_good(const std::string& id, std::uint64_t restarts) {
  for (const std::string& line : ask({"squeue", "--noheader", "--states=all", "--jobs=" + id,
                                      "--Format=JobID: ,PreemptTime: ,RestartCnt: ,Reason:"})) {
    std::string listed;
    std::string preempted_at;
    std::uint64_t restarts_now = 0;
    std::string reason;
    std::istringstream(line) >> listed >> preempted_at >> restarts_now >> reason;
    // One element of an array has the id of the whole, which lists them all.
    if (listed != id) continue;
    return restarts_now == restarts && (is_a_date(preempted_at) || reason == "TimeLimit");
  }
  return false;
}

Submission for_later_requests(Submission submission) {
  for (Words* options : {&submission.core_options, &submission.extra_options}) {
    take_option(*options, "-d", "--dependency");
    take_option(*options, "-b", "--begin");
    std::erase_if(*options, is_hold);
  }
  return submission;
}

void make_working_directory(const Job& job, bool is_core) {
  std::error_code ignored;  // Slurm will say.
  std::filesystem::create_directories(working_directory(job, is_core), ignored);
}

std::string request_core(const Job& job, const Submission& submission, std::uint32_t count,
                         const std::vector<Request>& after) {
  make_working_directory(job, true);
  std::set<std::string> arrays;
  for (const Request& request : after) arrays.insert(request.array_id());
  const std::string dependency = fmt::format("--dependency=afterany:{}", fmt::join(arrays, ":"));
  Words ids;
  for (std::uint32_t asked = 0; asked < count; asked += submission.together ? count : kMaxArray) {
    const Words command = core_command(job, submission, count - asked);
    ids.push_back(id_in(ask(after.empty() ? command : with(command, dependency))));
  }
  // Whoever releases a request by hand sees what becomes of it.
  if ((submission.together || count == submission.core) &&
      std::ranges::none_of(submission.core_options, is_hold)) {
    or_warn([&] {
      dismiss_sentry(job);
      post_sentry(job, submission, kFirstSentryDelay);
      post_sentries_for_failure(job, submission, ids.back());
    });
  }
  return fmt::format("{}", fmt::join(ids, ", "));
}

void post_sentry(const Job& job, const Submission& submission, Seconds delay) {
  const bool has_several_hosts = !submission.together && submission.core > 1 &&
                                 !whole_machine_unless(submission.core_options).empty();
  if (has_several_hosts) return;
  dismiss_sentries(job, true);
  request_sentry(job, with_exclusions(job, for_later_requests(submission).core_options, true),
                 {fmt::format("--begin=now+{:.0f}", delay)});
}

void dismiss_sentry(const Job& job) {
  dismiss_sentries(job, false);
}

void request_extras(const Job& job, const Submission& submission, std::uint32_t count) {
  make_working_directory(job, false);
  for (std::uint32_t asked = 0; asked < count; asked += kMaxArray) {
    ask(extras_command(job, submission, count - asked));
  }
}

std::vector<std::string> command_for(const Job& job, const std::string& role) {
  return kept_command(job, {"slurm", "--job-id=" + job.settings.job_id(), job.path, role});
}

void keep_command(const Job& job) try {
  store::write_verified(
      *job.disk, kKeptCommand, "new",
      store::read_file(*store::posix_disk("/proc/self"), "exe", UINT64_MAX).value());
  std::filesystem::permissions(job.folder.way() / kKeptCommand, std::filesystem::perms::owner_all);
  ask(kept_command(job, {"--version"}));
} catch (const std::exception& error) {
  job.disk->remove(kKeptCommand);  // JOB's file system may not run programs.
  complain(fmt::format("warning: leave {} as it is while the job lasts, since no copy works ({})",
                       this_program().string(), error.what()));
}

void check_submission(const Job& job, const Submission& submission) {
  if (job.path.native().find_first_of("%\\") != std::string::npos) {
    throw Error("Slurm cannot write its output in {}; choose a path with no % or backslash",
                job.path.string());
  }
  const auto has = [&](const Words& options, const char* full) {
    return std::ranges::any_of(options, [&](const std::string& option) {
      return is_spelling_of(full, option.substr(0, option.find('=')));
    });
  };
  if (has(submission.core_options, "--signal"))
    throw Error("--signal would kill the core's nodes; leave it out, and see --margin");
  for (const Words& options : {submission.core_options, submission.extra_options}) {
    if (has(options, "--wait") || std::ranges::count(options, "-W") > 0)
      throw Error("--wait would keep the job from starting; wait with `bellows events --follow`");
    if (has(options, "--test-only"))
      throw Error("--test-only would submit nothing; leave it out, as Slurm is asked first anyway");
  }
  ask(with(core_command(job, submission, submission.core), "--test-only"));
  check_core_can_gather(submission);
  if (submission.extras > 0) {
    ask(with(extras_command(job, submission, submission.extras), "--test-only"));
  }
}

void cancel_pending(const std::vector<Request>& requests) {
  cancel({"scancel", "--state=PENDING"}, requests);
}

void cancel_all(const std::vector<Request>& requests) {
  cancel({"scancel"}, requests);
}

void signal_nodes(const std::vector<Request>& requests) {
  cancel({"scancel", "--signal=TERM"}, requests);
}

void withdraw(const Job& job) try {
  if (!job.was_submitted()) return;
  mark_unwanted(job);
  cancel_pending(list_requests(job));
  dismiss_sentry(job);
} catch (const Error& error) {
  complain(fmt::format("warning: requests may be left in Slurm's queue: {}", error.what()));
}

bool is_being_withdrawn(const Job& job) try {
  return job.was_submitted() && !is_wanted(job) && !list_requests(job).empty();
} catch (const Error&) {
  return false;
}

std::vector<std::string> show_config() {
  return ask({"scontrol", "show", "config"});
}

std::vector<std::string> machines_in(const std::string& list) {
  return ask({"scontrol", "show", "hostnames", list});
}

Machine describe_machine(const std::string& name) {
  const Words lines =
      ask({"sinfo", "--all", "--noheader", "--Node", "--nodes=" + name, "--format=%m %o"});
  Machine machine;
  if (!lines.empty()) std::istringstream(lines.back()) >> machine.memory_mib >> machine.address;
  return machine;
}

bool insist(Seconds patience, const std::function<void()>& action) {
  constexpr Seconds kLongestGap = 16;
  constexpr Seconds kSignalGap = 0.25;
  const Seconds deadline = steady_seconds() + patience;
  for (Seconds gap = 1; !or_warn(action); gap = std::min(2 * gap, kLongestGap)) {
    const Seconds next_try = steady_seconds() + gap;
    while (stop_signal() == 0 && steady_seconds() < next_try) sleep_for(kSignalGap);
    if (stop_signal() != 0 || steady_seconds() > deadline) return false;
  }
  return true;
}

}  // namespace bellows::cli::slurm
