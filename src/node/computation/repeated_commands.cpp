#include "node/computation/repeated_commands.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "grid/call.hpp"
#include "node/computation/command_words.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node::repeated_commands {
namespace {

constexpr const char* kAnyCommand = "command";
constexpr Outputs::Mark kAnswer = Outputs::Mark::kAnswer;
constexpr int kDescriptors = 4096;
/// In each command that leaves_out() puts off, between its folder and its program.
constexpr const char* kSpawned = "' && '";

thread_local bool needs_only_pipes = false;
thread_local ino_t parents_folder = 0;
/// The last that this thread has started in earnest, until it has ended.
thread_local std::string last_command;
thread_local std::int64_t last_start_ns = 0;

ino_t working_folder() {
  const Inside inside;
  struct stat folder{};
  return stat(".", &folder) == 0 ? folder.st_ino : 0;
}

/// Zero unless a program that this process starts gets a pipe or a socket there.
ino_t pipe_at(int descriptor) {
  struct stat file{};
  if (fcntl(descriptor, F_GETFD) != 0 || fstat(descriptor, &file) != 0) return 0;
  std::error_code unknown;
  // A draft stands for a file that has one.
  const bool has_no_name = S_ISREG(file.st_mode) && file.st_nlink == 0 &&
                           !std::filesystem::read_symlink(path_of(descriptor), unknown)
                                .native()
                                .starts_with("/memfd:draft");
  return S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode) || has_no_name ? file.st_ino : 0;
}

/// Those that the node was started with.
[[BELLOWS_OWN_DATA]] std::array<ino_t, 64> first_pipes{};

[[gnu::constructor(101)]] void note_first_pipes() {
  const Inside inside;
  for (int descriptor = 0; ino_t & pipe : first_pipes) pipe = pipe_at(descriptor++);
}

/// Null unless this thread is in a kernel or the loop of a job.
Inputs* calls_inputs() {
  const bool is_in_one = grid::own_call() || Repeat::for_names() != nullptr;
  return grid::repeat_watch != nullptr && is_in_one ? Inputs::of_process() : nullptr;
}

std::string as_word(std::string_view word) {
  std::string text = " '";
  for (const char letter : word) text += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return text + '\'';
}

/// What follows a shell's `-c` is a command itself.
std::string as_text(char* const* words) {
  std::string text;
  for (bool is_command = false; words != nullptr && *words != nullptr; ++words) {
    text += is_command ? std::string(" ") + *words : as_word(*words);
    is_command = std::string_view(*words) == "-c";
  }
  return text;
}

/// Whether the program that this process is about to start has a pipe, or a folder of its own.
bool is_tied() {
  const Inside inside;
  for (int descriptor = 0; descriptor < kDescriptors; ++descriptor) {
    const ino_t pipe = pipe_at(descriptor);
    if (pipe != 0 && std::ranges::count(first_pipes, pipe) == 0) return true;
  }
  return working_folder() != parents_folder;
}

/// Holds for all of the job's repeats, since one command may need the work of another.
void leave_out_no_more() {
  if (Inputs* const inputs = calls_inputs())
    report([&] { inputs->outputs().mark(kAnyCommand, kAnswer); });
}

void note_its_outputs() {
  Inputs* const inputs = calls_inputs();
  if (inputs == nullptr || last_command.empty()) return;
  report([&] {
    for (const std::string& name : files_named_by(std::exchange(last_command, {}))) {
      if (version_of(name).modified_ns < last_start_ns) continue;
      inputs->outputs().written_by_command(name);
      if (grid::own_call().value_or(grid::Call()).tile)
        inputs->outputs().mark(name, Outputs::Mark::kFilled);
    }
  });
}

/// Null unless this is a repeat of the loop that has nothing new to write.
FinishedFiles* files_to_spare(Inputs& inputs) {
  const Repeat* const repeat = Repeat::for_names();
  return repeat != nullptr && !repeat->has_news() ? inputs.turns().finished_files() : nullptr;
}

bool has_pattern(std::string_view command) {
  for (char quote = 0; const char letter : command) {
    if (quote == 0 && (letter == '*' || letter == '?' || letter == '[')) return true;
    if (quote == 0 && (letter == '\'' || letter == '"')) {
      quote = letter;
    } else if (letter == quote) {
      quote = 0;
    }
  }
  return false;
}

/// Whether it is one program that is known to read, list, move and remove no file.
bool takes_no_file(std::string_view command) {
  constexpr std::array<std::string_view, 9> kPrograms{
      "date", "echo", "hostname", "mkdir", "printf", "sleep", "sync", "touch", "true"};
  return command.find_first_of("\n|&;<(`") == std::string_view::npos && !has_pattern(command) &&
         std::ranges::count(kPrograms, command.substr(0, command.find(' '))) > 0;
}

/// One that writes a file for the first time may be meant to add to a dump.
void note_takings(Inputs& inputs, std::string_view command) {
  if (!takes_no_file(command)) return inputs.turns().note_taking("");
  for (std::size_t at = 0; (at = command.find('>', at)) != std::string_view::npos; ++at) {
    const std::string rest(command.substr(at + 1));
    const std::vector<std::string> words = words_of(rest);
    if (rest.starts_with('&') || words.empty()) continue;
    const std::string name = name_of(AT_FDCWD, words.front().c_str());
    if (!is_the_machines(name))
      inputs.turns().note_taking(inputs.outputs().has_listed(name) ? name : "");
  }
}

/// A command that runs in earnest gets to see the drafts, and the work of those before it.
void prepare(std::string_view text = "") {
  needs_only_pipes = false;
  Inputs* const inputs = calls_inputs();
  if (inputs == nullptr) return;
  inputs->turns().note_change();
  inputs->turns().note_output();
  report([&] { note_takings(*inputs, text); });
  if (FinishedFiles* const files = inputs->turns().finished_files())
    report([&] { files->note_command(); });
  FinishedFiles* const spared = files_to_spare(*inputs);
  Repeat* const repeat = Repeat::for_names();
  if (repeat == nullptr) return;
  report([&] {
    // Only a kernel's repeat can come before the mark.
    if (!inputs->turns().is_the_loops(*repeat)) {
      for (const std::string& command : repeat->take_commands(kSpawned)) {
        const std::string quiet = '(' + command + ") </dev/null >/dev/null 2>&1";
        std::ignore = std::system(quiet.c_str());  // NOLINT: it is the program's.
      }
    }
    if (spared != nullptr) {
      for (const std::string& name : repeat->begun()) spared->keep(name);
    }
    // The child of vfork() has descriptors of its own.
    if (!inputs->is_child()) repeat->make_missing_real();
    repeat->show_drafts([&](const std::string& name) {
      return inputs->turns().is_the_loops(*repeat) || inputs->turns().is_unchecked(name);
    });
  });
}

}  // namespace

int system(const char* command, const std::function<int()>& run) {
  Inputs* const inputs = calls_inputs();
  if (inputs == nullptr) return run();
  const Outputs& outputs = inputs->outputs();
  const std::string name = std::string(kAnyCommand) + ' ' + command;
  if (Repeat* const repeat = Repeat::for_names();
      repeat != nullptr && !repeat->must_finish(command)) {
    repeat->put_off(command);
    return static_cast<int>(pass_on([&] { return outputs.number_of(name, kAnswer); }).value_or(0));
  }
  prepare(command);
  naming(command);
  const int status = run();
  note_its_outputs();
  report([&] { status > 0 ? outputs.mark(name, kAnswer, status) : outputs.unmark(name, kAnswer); });
  return status;
}

void reading(int folder, const char* path, bool is_new_scratch) {
  Inputs* const inputs = calls_inputs();
  if (inputs == nullptr) return;
  Repeat* const repeat = Repeat::for_names();
  const bool is_kernel = grid::own_call().value_or(grid::Call()).tile.has_value();
  std::vector<std::string> commands;
  report([&] {
    const std::string name = name_of(folder, path);
    const bool is_unchecked = inputs->turns().is_unchecked(name);
    const bool is_scratch =
        repeat != nullptr ? repeat->is_scratch(name) : inputs->retries().is_whole(name);
    if (is_unchecked || is_scratch || is_new_scratch) inputs->outputs().mark(kAnyCommand, kAnswer);
    // The loop's commands have been run already, and only scratch files have gone since.
    if (repeat != nullptr && (is_scratch || (is_unchecked && is_kernel)))
      commands = repeat->take_commands(is_kernel ? "" : name);
  });
  if (!commands.empty()) prepare();
  for (const std::string& command : commands)
    report([&] { std::ignore = std::system(command.c_str()); });  // NOLINT: it is the program's.
}

void naming(const std::string& command) {
  Inputs* const inputs = calls_inputs();
  if (inputs == nullptr) return;
  last_command = command;
  last_start_ns = file_time_ns();
  if (FinishedFiles* const spared = files_to_spare(*inputs)) {
    report([&] {
      for (const std::string& name : files_named_by(command)) spared->keep(name);
    });
  }
}

void running() {
  prepare();
  leave_out_no_more();
}

void starting() {
  Inputs* const inputs = calls_inputs();
  if (inputs != nullptr) {
    inputs->turns().note_change();
    parents_folder = working_folder();
  }
  const Repeat* const repeat = inputs != nullptr ? Repeat::for_names() : nullptr;
  // A kernel's repeat may come before any call that counts, and so before the mark.
  needs_only_pipes = repeat != nullptr && !repeat->has_news() && !repeat->has_shown() &&
                     (inputs->turns().is_the_loops(*repeat) || !repeat->has_scratch()) &&
                     !pass_on([&] { return inputs->outputs().is_marked(kAnyCommand, kAnswer); });
  if (!needs_only_pipes) prepare();
}

bool leaves_out(const char* program, char* const* words) {
  if (calls_inputs() != nullptr && is_tied()) {
    if (needs_only_pipes) prepare();
    leave_out_no_more();
  }
  Repeat* const repeat = needs_only_pipes ? Repeat::for_names() : nullptr;
  if (repeat == nullptr) {
    if (calls_inputs() != nullptr) naming(as_text(words));
    return false;
  }
  const Inside inside;
  std::string command = "cd" + as_word(name_of(AT_FDCWD, ".")) + " &&" + as_word(program);
  for (char* const* word = words + 1; *words != nullptr && *word != nullptr; ++word)
    command += as_word(*word);
  repeat->put_off(command);
  return true;
}

void ended(int status) {
  note_its_outputs();
  if (status != 0) leave_out_no_more();
}

}  // namespace bellows::node::repeated_commands
