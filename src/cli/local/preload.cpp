#include "cli/local/preload.hpp"

#include <algorithm>
#include <filesystem>
#include <string>

#include "node/computation/libraries.hpp"

namespace bellows::cli {
namespace {

void append(Launch& launch, const std::string& name, const std::string& item) {
  const auto is_it = [&](const std::string& entry) { return entry.starts_with(name + "="); };
  const auto entry = std::ranges::find_if(launch.environment, is_it);
  const std::string before =
      entry == launch.environment.end() ? "" : entry->substr(name.size() + 1);
  launch.set(name, before.empty() ? item : before + ":" + item);
}

}  // namespace

// python/bellows/launch.py does the same for the first run.
void preload_runtime(Launch& launch, const wire::Computation& computation) {
  const auto& ingredients = computation.ingredients();
  const auto runtime =
      std::ranges::find(ingredients, node::kSharedRuntime, &wire::Ingredient::name);
  if (runtime == ingredients.end()) return;
  append(launch, "LD_PRELOAD", node::kSharedRuntime);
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

}  // namespace bellows::cli
