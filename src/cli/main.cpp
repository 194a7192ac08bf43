#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string_view>
#include <tuple>

#include "base/explain.hpp"
#include "cli/parse/command_line.hpp"

namespace {

/// A node may be asked back as soon as it is started, and must then exit with 0. So the signal is
/// made to wait from the first moment at which any code of ours can run.
[[gnu::no_sanitize("address", "thread", "undefined")]] void hold_signals_for_node(
    int argc, char** argv, char** /*environment*/) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  const bool is_slurms = command == "slurm" && std::string_view(argv[argc - 1]).ends_with("-node");
  if (command != "node" && command != "wrapped-node" && !is_slurms) return;
  sigset_t held;
  sigemptyset(&held);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&held, number);
  sigprocmask(SIG_BLOCK, &held, nullptr);
}

[[gnu::section(".preinit_array"), gnu::used]] const auto kFirstOfAll = &hold_signals_for_node;

/// This command has the runtime in it, and the constructors of a second one would abort.
[[gnu::no_sanitize("address", "thread", "undefined")]] void refuse_second_runtime(
    int /*argc*/, char** /*argv*/, char** environment) {
  constexpr std::string_view kLine =
      "bellows: take libbellows.so out of LD_PRELOAD, and give its path in BELLOWS_PRELOAD\n";
  for (; *environment != nullptr; ++environment) {
    const std::string_view entry = *environment;
    if (!entry.starts_with("LD_PRELOAD=") || entry.find("libbellows.so") == entry.npos) continue;
    std::ignore = write(STDERR_FILENO, kLine.data(), kLine.size());
    _exit(EXIT_FAILURE);
  }
}

[[gnu::section(".preinit_array"), gnu::used]] const auto kBeforeLibraries = &refuse_second_runtime;

/// Or a file of the job's would get the number of one that is closed, and be printed into. To write
/// to them still fails.
void occupy_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

}  // namespace

int main(int argc, char** argv) {
  occupy_standard_descriptors();
  bellows::explain_uncaught_shortages();
  return bellows::cli::run_command_line(argc, argv);
}
