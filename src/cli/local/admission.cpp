#include "cli/local/admission.hpp"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <regex>
#include <sstream>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/local/describe.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/entry.hpp"
#include "node/state/variables.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// The path of the runtime, for an interpreter that cannot be asked where that lies.
constexpr const char* kPreloadVariable = "BELLOWS_PRELOAD";

/// Given the arguments of the real command, Python answers with its own binary and its Preloads,
/// one on each line. The runtime would load the system's libstdc++, which may be too old for NumPy.
constexpr const char* kQuestionForPython = R"(
import sys
sys.path[:] = filter(None, sys.path)
import importlib.util, os, numpy
script = next((word for word in sys.argv[1:] if not word.startswith("-")), "")
sys.path.insert(0, os.path.dirname(os.path.realpath(script)) if os.path.isfile(script) else "")
package = importlib.util.find_spec("bellows")
if package is None or package.origin is None:
    sys.exit(f"{sys.executable} does not find the module bellows; install it, or set PYTHONPATH")
with open("/proc/self/maps") as maps:
    loaded = {line.split(maxsplit=5)[-1].rstrip("\n") for line in maps}
paths = [sys.executable, os.path.join(os.path.dirname(package.origin), "libbellows.so")]
for name in "libstdc++.so.6", "libgcc_s.so.1":
    paths += [os.path.join(os.path.dirname(path), name) for path in loaded if f"/{name}" in path]
os.write(3, os.fsencode("\n".join(map(os.path.abspath, paths))))
)";

bool is_python(const fs::path& program) {
  return std::regex_match(program.filename().native(), std::regex("python[0-9.]*[dmt]?"));
}

bool is_binary(std::string_view bytes) {
  return bytes.starts_with("\177ELF");
}

/// Every release of the runtime has the name of that variable in it, even when it is stripped.
bool has_runtime(const fs::path& program) {
  const node::MappedFile file(program);
  const std::string_view bytes = file.bytes();
  return is_binary(bytes) &&
         (bytes.find(node::kDescribeVariable) != std::string_view::npos ||
          std::ranges::count(node::read_linkage(bytes).needed, node::kSharedRuntime) > 0);
}

/// The interpreter that a script names, with its options. Nothing for another file.
std::vector<std::string> interpreter_of(const fs::path& script) {
  std::ifstream file(script);
  std::string line;
  if (file.get() != '#' || file.get() != '!' || !std::getline(file, line)) return {};
  std::istringstream rest(line);
  std::vector<std::string> words(std::istream_iterator<std::string>(rest), {});
  if (words.size() > 1 && fs::path(words[0]).filename() == "env")
    words.erase(words.begin(), words.begin() + (words[1] == "-S" ? 2 : 1));
  return words;
}

Preloads ask_python(std::vector<std::string>& command) {
  Launch launch{command, environment_with("PYTHONDONTWRITEBYTECODE", "1")};
  launch.command.insert(launch.command.begin() + 1, {"-c", kQuestionForPython});
  std::istringstream answer(ask_program(launch));
  Preloads paths;
  for (std::string line; std::getline(answer, line);) paths.emplace_back(line);
  if (paths.size() < 2) throw Error("{} does not answer as Python does", command[0]);
  // As for pyenv, whose `python3` is a script.
  if (!interpreter_of(command[0]).empty()) command[0] = paths.front();
  return {paths.begin() + 1, paths.end()};
}

}  // namespace

Preloads admit_command(wire::Settings& settings) {
  if (settings.command().empty()) throw Error("no program: end with `-- PROGRAM ARGS...`");
  const std::string given = settings.command(0);
  settings.set_command(0, find_program(given));
  if (has_runtime(settings.command(0))) return {};

  std::vector<std::string> command(settings.command().begin(), settings.command().end());
  if (!is_python(command[0])) {
    const std::vector<std::string> interpreter = interpreter_of(command[0]);
    command.insert(command.begin(), interpreter.begin(), interpreter.end());
  }
  const std::string runtime = variable(kPreloadVariable);
  if (runtime.empty() && !is_python(command[0])) {
    throw Error(
        "{} is not a Bellows program; name the program itself, run any set-up before `bellows`, "
        "and give a tool that is to start each node to --wrap",
        given);
  }
  command[0] = find_program(command[0]);
  const Preloads preloads = runtime.empty() ? ask_python(command) : Preloads{fs::absolute(runtime)};
  // The loader would only warn, and run the script without it.
  if (preloads[0].filename() != node::kSharedRuntime || !fs::exists(preloads[0]))
    throw Error("{} is not Bellows' {}", preloads[0].string(), node::kSharedRuntime);
  settings.mutable_command()->Assign(command.begin(), command.end());
  return preloads;
}

void refuse_launch_script(const fs::path& binary, const wire::Settings& settings) {
  if (has_runtime(binary)) return;
  const Preloads preloads = preloads_of(settings.computation());
  if (is_python(settings.command(0)) && is_binary(node::MappedFile(binary).bytes()) &&
      !preloads.empty() && fs::exists(preloads[0]))
    return;
  throw Error("it was started by {}, which is not run again", settings.command(0));
}

Preloads preloads_of(const wire::Computation& computation) {
  Preloads paths;
  for (const std::string name : {node::kSharedRuntime, "libstdc++.so.6", "libgcc_s.so.1"}) {
    const auto library =
        std::ranges::find(computation.ingredients(), name, &wire::Ingredient::name);
    if (library != computation.ingredients().end()) paths.emplace_back(library->path());
    if (paths.empty()) break;
  }
  return paths;
}

// The runtime goes by its bare name, so that the job's copy of it is found first.
void preload(Launch& launch, const Preloads& preloads) {
  if (preloads.empty()) return;
  const auto append = [&](const char* name, const std::string& item) {
    const std::string before = launch.get(name);
    launch.set(name, before.empty() ? item : before + ":" + item);
  };
  append("LD_PRELOAD", node::kSharedRuntime);
  for (std::size_t at = 1; at < preloads.size(); ++at) append("LD_PRELOAD", preloads[at]);
  // An environment that has its own C++ library may have its own OpenSSL, newer than the system's.
  for (const char* name : {"libcrypto.so.3", "libssl.so.3"}) {
    const fs::path own = preloads.back().parent_path() / name;
    if (preloads.size() > 1 && !node::is_of_system(own.c_str()) && fs::exists(own))
      append("LD_PRELOAD", own);
  }
  append("LD_LIBRARY_PATH", preloads[0].parent_path());
  launch.set("PYTHONDONTWRITEBYTECODE", "1");
  launch.set("PYTHONUNBUFFERED", "1");  // A node ends without returning to the interpreter.
  launch.set("PYTHONHASHSEED", "0");    // The order of a set of strings depends on it.
  launch.set("NUMBA_NUM_THREADS", "1");
}

}  // namespace bellows::cli
