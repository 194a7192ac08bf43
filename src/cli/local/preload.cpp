#include "cli/local/preload.hpp"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/client/home.hpp"
#include "node/computation/closing_work.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/outputs.hpp"
#include "node/computation/wrapper.hpp"
#include "node/computation/wrapper_marks.hpp"
#include "store/settings.hpp"

__asm__(".pushsection .rodata\nkGuardBegin: .incbin \"" BELLOWS_GUARD_FILE
        "\"\nkGuardEnd:\n.popsection");
extern "C" const char kGuardBegin[], kGuardEnd[];  // NOLINT(modernize-avoid-c-arrays)

namespace bellows::cli {
namespace {

void append(Launch& launch, const std::string& name, const std::string& item) {
  const auto is_it = [&](const std::string& entry) { return entry.starts_with(name + "="); };
  const auto entry = std::ranges::find_if(launch.environment, is_it);
  const std::string before =
      entry == launch.environment.end() ? "" : entry->substr(name.size() + 1);
  launch.set(name, before.empty() ? item : before + ":" + item);
}

/// Becomes the command in its later arguments. Only the interpreter knows where its module lies. If
/// the script finds that by itself, the first argument says where the job has had it so far.
constexpr const char* kPythonStarter = R"(
import os, sys
sys.orig_argv = None
sys.path[:] = filter(None, sys.path)
earlier = sys.argv.pop(1)
sys.path += filter(None, [earlier])
try:
    import bellows.launch
except ImportError as error:
    if earlier:
        sys.exit(f"bellows: {error}; set PYTHONPATH, or the script might undo the job's work")
os.execv(sys.argv[1], sys.argv[1:])
)";

bool is_python(const std::filesystem::path& program) {
  return program.filename().native().starts_with("python");
}

/// The words that start the Python which `program` is, or names in its first line. Or none.
std::vector<std::string> python_of(const std::string& program) {
  std::ifstream file(program);
  if (file.get() != '#' || file.get() != '!')
    return is_python(program) ? std::vector{program} : std::vector<std::string>();
  std::string line;
  std::getline(file, line);
  std::istringstream rest(line);
  std::vector<std::string> words;
  while (rest >> words.emplace_back()) {
    if (is_python(words.back())) return words;
  }
  return {};
}

/// Whether `command` starts the same program, or the same script, as the job has so far.
bool starts_the_same(const std::vector<std::string>& command, const wire::Computation& earlier) {
  const auto is_script = [](const std::string& word) {
    return !is_python(word) && !word.starts_with('-');
  };
  return std::ranges::mismatch(command, earlier.arguments()).in1 >
         std::ranges::find_if(command, is_script);
}

/// The folder from which the job has imported the module. Empty if it has not.
std::string module_folder(const wire::Computation& computation) {
  for (const wire::Ingredient& library : computation.ingredients()) {
    const auto package = std::filesystem::path(library.path()).parent_path();
    if (library.name() == node::kSharedRuntime && package.filename() == "bellows")
      return package.parent_path();
  }
  return "";
}

/// After an upgrade, the module that the program imports brings another.
bool has_usable_runtime(const wire::Settings& job) {
  const std::filesystem::path folder = module_folder(job.computation());
  std::error_code gone;
  return folder.empty() ||
         (job.format() == store::kFormat &&
          std::filesystem::exists(folder / "bellows" / node::kSharedRuntime, gone));
}

/// The runtime needs libseccomp. A program that is taken for a wrapper comes to no harm.
bool has_runtime(const std::filesystem::path& program) try {
  const auto is_a_sign = [](const std::string& name) {
    return name.starts_with("libseccomp.") || name.starts_with(node::kSharedRuntime);
  };
  const node::MappedFile file(program);
  return file.bytes().starts_with("\177ELF") &&
         std::ranges::any_of(node::read_linkage(file.bytes()).needed, is_a_sign);
} catch (const Error&) {
  return false;
}

}  // namespace

void guard_wrapper(Launch& launch, const std::filesystem::path& program,
                   const std::filesystem::path& folder,
                   const std::filesystem::path& programs_folder) {
  // This command may itself be part of another job's wrapper.
  std::erase_if(launch.environment, [](const std::string& entry) {
    return entry.starts_with(node::kGuardRunVariable);
  });
  if (has_runtime(program)) return;
  const std::filesystem::path marks = programs_folder / node::Outputs::kLastingFolder;
  launch.set(node::kGuardRunVariable, marks / unique_name());
  // That makes a later main() of the wrapper itself.
  const auto preloads_runtime = [](const std::string& entry) {
    return entry.starts_with("LD_PRELOAD=") &&
           entry.find(node::kSharedRuntime) != std::string::npos;
  };
  if (std::ranges::any_of(launch.environment, preloads_runtime)) return;
  const Heirloom guard = Heirloom::in_memory({kGuardBegin, kGuardEnd}, node::kGuardDescriptor);
  append(launch, "LD_PRELOAD", launch.heirlooms.emplace_back(guard).way());
  append(launch, "ASAN_OPTIONS", "verify_asan_link_order=0");
  launch.set(node::kGuardVariable, marks);
  std::error_code absent;
  launch.set(node::kGuardHomeVariable, std::filesystem::canonical(launch.directory, absent));
  const bool has_ended = std::filesystem::exists(node::ClosingWork(folder).end_note(), absent);
  launch.set(node::kGuardUntilVariable,
             has_ended ? "" : node::ClosingWork(programs_folder).end_note());
}

// python/bellows/launch.py does the same for the first run.
void preload_runtime(Launch& launch, const wire::Computation& computation) {
  const auto& ingredients = computation.ingredients();
  const auto runtime =
      std::ranges::find(ingredients, node::kSharedRuntime, &wire::Ingredient::name);
  if (runtime == ingredients.end()) return;
  append(launch, "LD_PRELOAD", node::kSharedRuntime);
  if (computation.is_wrapped()) launch.set(node::kWrapperVariable, "");
  // The runtime would load the system's, which may be too old for the program's other libraries.
  for (const wire::Ingredient& library : ingredients) {
    if (library.name() == "libstdc++.so.6" || library.name() == "libgcc_s.so.1")
      append(launch, "LD_PRELOAD", library.path());
  }
  append(launch, "LD_LIBRARY_PATH", std::filesystem::path(runtime->path()).parent_path());
  launch.set("PYTHONDONTWRITEBYTECODE", "1");
  launch.set("PYTHONHASHSEED", "0");  // The order of a set of strings depends on it.
  launch.set("NUMBA_NUM_THREADS", "1");
}

void preload_runtime_at_first(Launch& launch, const wire::Settings& job) {
  const wire::Computation& earlier = job.computation();
  std::vector<std::string> starter = python_of(launch.program());
  if (starter.empty()) {
    if (const std::string asked = variable(node::kPreloadVariable); !asked.empty()) {
      launch.set("LD_PRELOAD", asked);
    } else if (starts_the_same(launch.command, earlier) && has_usable_runtime(job)) {
      preload_runtime(launch, earlier);
    }
    launch.set(node::kWrapperVariable, "0");  // It may now become the program.
    return;
  }
  if (earlier.is_wrapped() && starts_the_same(launch.command, earlier))
    launch.set(node::kWrapperVariable, "");
  starter.insert(starter.end(), {"-c", kPythonStarter, module_folder(earlier)});
  launch.command.insert(launch.command.begin(), starter.begin(), starter.end());
}

}  // namespace bellows::cli
