#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/argv.hpp"
#include "cli/os/heirloom.hpp"

namespace bellows::cli {

struct Launch {
  std::vector<std::string> command;      ///< The first word is an absolute path.
  std::vector<std::string> environment;  ///< NAME=VALUE.
  std::filesystem::path directory;       ///< Empty to stay in this one.
  bool holds_stop_signals = false;       ///< They wait until the program is ready for them.
  std::filesystem::path file;            ///< What to run, if not the command's first word.
  bool is_wrapper = false;               ///< The command starts a node: see wrapping.hpp.
  int input = -1;  ///< A descriptor for its standard input, in place of /dev/null.
  std::vector<Heirloom> heirlooms;
  std::filesystem::path way;  ///< To the program through one of those, if it is not run by name.

  void set(const std::string& name, const std::string& value);
  /// Empty if it is not set.
  std::string get(const std::string& name) const;
  std::string program() const { return file.empty() ? command.front() : file.string(); }
  std::string way_to_program() const { return way.empty() ? program() : way.string(); }
};

std::vector<std::string> own_environment();

/// This process's environment, with one variable set.
std::vector<std::string> environment_with(const std::string& name, const std::string& value);

/// The program that a shell would run for `name`, by absolute path; failing that, one of that name
/// beside this program. Throws Error.
std::filesystem::path find_program(const std::string& name);

/// Where it was started from. It may have been installed again since.
std::filesystem::path this_program();

/// Replaces this process, which keeps its id; or stands in for a wrapped node until that ends.
/// Throws Error.
[[noreturn]] void become(const Launch& launch);

/// For a new process to call.
std::function<void()> die_with(pid_t parent);

/// Starts a process in a session of its own, so that a Ctrl-C does not reach it. It shares no
/// descriptor with this one, and appends its output to `log`. `prepare` runs in the new process.
pid_t spawn(const Launch& launch, const std::filesystem::path& log,
            const std::function<void()>& prepare);

/// A process that dies with this object, or with this process however that ends.
class Child {
 public:
  Child(const Launch& launch, std::filesystem::path log);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t pid() const { return pid_; }
  bool running();
  void kill();

  /// Whether it has exited with an error, as opposed to succeeding or being killed.
  bool gave_up();
  bool was_killed();

  /// Of one that gave up.
  int exit_code() const;

  /// Why it is no longer running: the signal, or else the likeliest cause in what it has logged.
  std::string last_words() const;

 private:
  std::filesystem::path log_;
  std::streamoff log_began_;
  pid_t pid_;
  std::optional<int> wait_status_;
};

/// The line of a failed command's output that says why. Bellows's own complaint comes first, and
/// then the last line. srun's lines follow any task's, so its first error counts only by itself.
std::optional<std::string> likeliest_cause(std::istream& output);

/// From now on SIGINT, SIGTERM and SIGHUP only set what stop_signal() gives, and a closed pipe
/// only fails the write.
void catch_stop_signals();
int stop_signal();
/// By SIGINT, from a user who will not wait for an orderly stop.
bool was_interrupted_twice();

}  // namespace bellows::cli
