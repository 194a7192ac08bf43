#include "node/computation/commands.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <sstream>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "node/computation/children.hpp"
#include "node/computation/command_words.hpp"
#include "node/computation/file_index.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/version.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

using Command = wire::MainFiles::Command;

constexpr const char* kFile = "/main-commands";
constexpr std::array kHarmless{"cat",   "cd",     "date",  "echo", "hostname", "ls",
                               "mkdir", "printf", "sleep", "test", "touch",    "true"};

bool writes_a_file(const std::string& text) {
  for (std::size_t at = text.find('>'); at != std::string::npos; at = text.find('>', at + 2)) {
    std::string target;
    std::istringstream(text.substr(at + (text.substr(at, 2) == ">>" ? 2 : 1))) >> target;
    if (!target.starts_with('&') && !target.starts_with("/dev/")) return true;
  }
  return false;
}

bool has_unknown_program(std::string text) {
  for (std::size_t at = 0; (at = text.find_first_of("|&;(`", at)) != std::string::npos; ++at) {
    if (at == 0 || text[at - 1] != '>') text[at] = '\n';
  }
  std::istringstream parts(text);
  for (std::string program, rest; parts >> program; std::getline(parts, rest)) {
    if (std::ranges::count(kHarmless, program) == 0) return true;
  }
  return false;
}

bool may_destroy(const std::string& text) {
  return writes_a_file(text) || has_unknown_program(text);
}

/// Negative if there is no such file.
std::int64_t changed_ns(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return -1;
  return status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
}

bool is_in_working_folder(const std::string& path) {
  return name_of(AT_FDCWD, path.c_str()).starts_with(name_of(AT_FDCWD, ".") + '/');
}

}  // namespace

void Commands::forget(wire::MainFiles& found,
                      const std::function<bool(const std::string&)>& is_declared) {
  const auto begins_with_one = [&](const Command& command) {
    const std::vector<std::string> words = words_of(command.text());
    return !words.empty() && is_declared(name_of(AT_FDCWD, words.front().c_str()));
  };
  auto& commands = *found.mutable_commands();
  commands.erase(std::remove_if(commands.begin(), commands.end(), begins_with_one), commands.end());
  for (Command& command : commands) {
    auto& scratch = *command.mutable_scratch();
    scratch.erase(std::remove_if(scratch.begin(), scratch.end(), is_declared), scratch.end());
  }
}

void Commands::write(store::Disk& job, const wire::Computation& computation) {
  wire::MainFiles record;
  *record.mutable_commands() = computation.main_files().commands();
  Remakes::note_sources(job, computation);
  store::replace_file(job, computation.folder() + kFile, "new", record.SerializeAsString());
}

Commands::Commands(const std::string& folder, bool is_amended, FirstMain& main, Outputs& outputs)
    : main_(main),
      outputs_(outputs),
      recorded_ns_(folder.empty() ? 0 : version_of(folder + kFile).modified_ns),
      remakes_(folder, recorded_ns_, main, outputs) {
  if (folder.empty()) return;
  if (!first_.ParseFromString(read_main_record(folder + kFile, is_amended))) first_.Clear();
}

/// What it makes need not be known, if only a later command reads that.
bool Commands::may_lead_to_a_file(const Command& first) const {
  const auto is_file = [](const std::string& path) { return answer_of(path) != kFoundFolder; };
  for (auto later = first_.commands().rbegin();; ++later) {
    if (std::ranges::any_of(later->made(), is_file)) return true;
    if (&*later == &first) return false;
  }
}

FirstMain& Commands::try_out(const std::string& text, System system) {
  std::unique_lock lock(mutex_);
  FirstMain& trial = trials_.emplace_back(outputs_);
  lock.unlock();
  const std::string quiet = "exec >/dev/null 2>&1\n" + text;
  children::start_confined(trial, children::Errand::kTrial, [&] { system(quiet.c_str()); });
  return trial;
}

std::set<std::string> Commands::reads_of_trial(const std::string& text, System system) {
  main_.own_all_of(try_out(text, system));
  return children::take_read_by_trials();
}

Commands::Need Commands::need_of_amendment(const Command& first, System system) {
  if (!main_.is_amendment() || getpid() != process_ || !may_lead_to_a_file(first))
    return Need::kNone;
  std::set<std::string> named;
  for (const std::string& word : all_words_of(first.text()))
    named.insert(name_of(AT_FDCWD, word.c_str()));
  const std::set<std::string> inputs = remakes_.inputs_of(first);
  const auto is_missing = [](const std::string& path) { return answer_of(path) == kNotFound; };
  // A trial would make what is missing, and so hide that the command is needed.
  const bool is_incomplete = std::ranges::any_of(first.made(), is_missing);
  const bool is_stale =
      remakes_.has_new_source(first, named) || remakes_.is_undone(first) || has_fresh_deck(first) ||
      (!is_incomplete && remakes_.has_new_source(first, reads_of_trial(first.text(), system)));
  // main() may hand on what it has read by other means than a file.
  const bool may_be_stale = !inputs.empty() && main_.has_edited_input();
  if ((!is_stale && !may_be_stale) || remakes_.is_overruled(first)) return Need::kNone;
  refuse_to_repeat_a_part(first);
  if (!is_incomplete) refuse_to_build_on_old_work(first, system);
  return is_stale ? Need::kForNewSource : Need::kPerhaps;
}

void Commands::refuse_to_build_on_old_work(const Command& first, System system) {
  std::set<std::string> old = remakes_.inputs_of(first);
  std::erase_if(old, [&](const std::string& name) { return remakes_.is_fresh(name); });
  if (old.empty()) return;
  children::take_built_on_by_trials();
  try_out(first.text(), system).remove_own();
  children::take_read_by_trials();
  const std::set<std::string> built_on = children::take_built_on_by_trials();
  for (const std::string& name : old) {
    if (!built_on.contains(target_of(name))) continue;
    fmt::print(stderr,
               "bellows: main() needs `{}` again, which would build on its own earlier work in {}; "
               "remove that first, or put back what the command began with\n",
               first.text(), name);
    std::_Exit(EXIT_FAILURE);
  }
}

/// It may add to the work of a command that has been left out, and would do so twice.
void Commands::refuse_to_repeat_a_part(const Command& first) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : remakes_.inputs_of(first)) {
    for (const Run& earlier : own_) {
      if (earlier.began_ns != 0 || !remakes_.inputs_of(earlier.command).contains(name)) continue;
      fmt::print(stderr,
                 "bellows: main() needs `{}` again, which is only one of the commands that make "
                 "{}; remove that first\n",
                 first.text(), name);
      std::_Exit(EXIT_FAILURE);
    }
  }
}

bool Commands::is_source_of_a_later_command(const Command& first, const std::string& name) const {
  const auto is_it = [&](const std::string& path) {
    return name_of(AT_FDCWD, path.c_str()) == name;
  };
  for (auto later = first_.commands().rbegin(); &*later != &first; ++later) {
    if (may_lead_to_a_file(*later) && std::ranges::none_of(later->made(), is_it) &&
        std::ranges::any_of(all_words_of(later->text()), is_it))
      return true;
  }
  return false;
}

/// Whether it works on a file that this amendment has written afresh, for a later command.
bool Commands::has_fresh_deck(const Command& first) const {
  return std::ranges::any_of(first.made(), [&](const std::string& path) {
    const std::string name = name_of(AT_FDCWD, path.c_str());
    return answer_of(name) >= 0 && !main_.was_input(name) && remakes_.is_fresh(name) &&
           is_source_of_a_later_command(first, name);
  });
}

/// Not if it has made an input that is still there. What main() has begun may then be just its log.
bool Commands::has_work_begun_anew(const Command& first) const {
  bool has_some = false;
  for (const std::string& path : first.made()) {
    const std::string name = name_of(AT_FDCWD, path.c_str());
    const bool is_begun = main_.has_begun(name);
    if (!is_begun && main_.is_input(name)) return false;
    has_some |= is_begun;
  }
  return has_some;
}

bool Commands::misses_its_work(const Command& first) const {
  const auto is_missing = [](const std::string& path) { return answer_of(path) == kNotFound; };
  const auto holds_work = [&](const std::string& path) {
    return is_in_working_folder(path) && changed_ns(path) > recorded_ns_ &&
           !main_.has_begun(name_of(AT_FDCWD, path.c_str()));
  };
  const auto missing = std::ranges::find_if(first.made(), is_missing);
  if (missing == first.made().end()) return has_work_begun_anew(first);
  const auto at_stake = std::ranges::find_if(first.made(), holds_work);
  if (at_stake == first.made().end() || !has_unknown_program(first.text())) return true;
  fmt::print(stderr,
             "bellows: main() needs `{}` again, since {} is missing, but that may undo the job's "
             "work in {}; restore the first, or make it by a command of its own, or give its "
             "first word to `--unchecked` if every node may run it\n",
             first.text(), *missing, *at_stake);
  std::_Exit(EXIT_FAILURE);
}

int Commands::start(const std::string& text, System system, children::Errand errand) {
  if (!main_.is_later() || getpid() != process_) return system(text.c_str());
  int status = 0;
  children::start_confined(main_, errand, [&] { status = system(text.c_str()); });
  return status;
}

/// `first` is null unless an earlier main() has run it.
Commands::Run Commands::perform(const std::string& text, System system, const Command* first) {
  using enum children::Errand;
  const bool is_remake = first != nullptr && main_.is_amendment();
  Run run;
  if (is_remake) run.command = *first;
  const std::set<std::string> inputs = remakes_.inputs_of(run.command);
  remakes_.begin(inputs);
  // A node need not wait: nobody keeps its record of what the command has made.
  const auto time_ns = main_.is_later() && !main_.is_amendment() ? file_time_ns : next_file_time_ns;
  run.began_ns = time_ns();
  run.command.set_text(text);
  run.command.set_status(start(text, system,
                               is_remake          ? kAgain
                               : first != nullptr ? kUsual
                                                  : kNew));
  run.ended_ns = time_ns();
  remakes_.end(inputs);
  for (const std::string& word : all_words_of(text)) {
    // `mkdir -p` changes nothing where the folder is there already.
    const bool may_be_local = answer_of(word) == kFoundFolder && !is_in_working_folder(word);
    if (may_be_local || changed_ns(word) >= run.began_ns) note_made(run, word);
  }
  return run;
}

void Commands::note_made(Run& run, const std::string& path) const {
  if (std::ranges::count(run.command.made(), path) == 0) run.command.add_made(path);
  const std::string name = name_of(AT_FDCWD, path.c_str());
  if (main_.is_amendment() && main_.was_input(name)) remakes_.end({name});
}

/// One text may be run several times, as in different folders. Null if it is new.
const Command* Commands::record_of_next(const std::string& text) {
  const std::lock_guard lock(mutex_);
  auto earlier =
      std::ranges::count_if(own_, [&](const Run& run) { return run.command.text() == text; });
  const Command* record = nullptr;
  for (const Command& command : first_.commands()) {
    if (command.text() == text && earlier-- >= 0) record = &command;
  }
  return record;
}

int Commands::run(const std::string& text, System system) {
  if (!may_destroy(text)) return start(text, system, children::Errand::kUsual);
  const Command* const first = record_of_next(text);
  const Need need = first != nullptr ? need_of_amendment(*first, system) : Need::kNone;
  const bool is_left_out = first != nullptr && need == Need::kNone && !misses_its_work(*first);
  Run run = is_left_out ? Run{*first} : perform(text, system, first);
  if (is_left_out) {
    for (const std::string& path : first->made())
      main_.left_out_maker_of(name_of(AT_FDCWD, path.c_str()));
  }
  if (first == nullptr && main_.is_amendment()) refuse_to_repeat_a_part(run.command);
  if (need == Need::kForNewSource && first->status() == 0 && run.command.status() != 0) {
    fmt::print(stderr,
               "bellows: main() needs `{}` again, since a file that it reads has changed, but it "
               "fails now; mend that file, or remove what the command has made\n",
               text);
    std::_Exit(EXIT_FAILURE);
  }
  const std::lock_guard lock(mutex_);
  return own_.emplace_back(std::move(run)).command.status();
}

void Commands::note_use(const std::string& name) {
  const std::lock_guard lock(mutex_);
  for (Run& run : own_) {
    const std::int64_t at_ns = changed_ns(name);
    if (at_ns >= run.began_ns && at_ns < run.ended_ns) run.command.add_made(name);
  }
}

void Commands::describe(wire::MainFiles& found, const std::set<std::string>& gone) {
  const std::lock_guard lock(mutex_);
  for (const Run& run : own_) {
    Command& command = *found.add_commands() = run.command;
    command.clear_scratch();
    for (const std::string& path : command.made()) {
      if (std::string name = name_of(AT_FDCWD, path.c_str()); gone.contains(name))
        command.add_scratch(std::move(name));
    }
  }
}

void Commands::refuse_new_recipes() {
  if (!main_.is_amendment()) return;
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::vector<std::string>> earlier;
  std::map<std::string, std::vector<std::string>> now;
  for (const Command& command : first_.commands()) {
    for (const std::string& name : remakes_.inputs_of(command))
      earlier[name].push_back(command.text());
  }
  for (const Run& run : own_) {
    for (const std::string& name : remakes_.inputs_of(run.command))
      now[name].push_back(run.command.text());
  }
  for (const Run& run : own_) {
    for (const std::string& name : remakes_.inputs_of(run.command)) {
      if (run.began_ns != 0 || now[name] == earlier[name]) continue;
      throw Error("main() now makes {} by other commands than before; remove that first", name);
    }
  }
}

void Commands::refuse_scratch(const std::string& name) const {
  for (const Command& command : first_.commands()) {
    if (std::ranges::count(command.scratch(), name) == 0) continue;
    throw Error(
        "main() reads {}, which `{}` makes, and then removes it, so nodes would spoil it for each "
        "other; leave it in place, or give it a name of its own in each process",
        name, command.text());
  }
}

}  // namespace bellows::node
