#include "node/computation/remakes.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/version.hpp"

namespace bellows::node {
namespace {

constexpr Outputs::Mark kRemade = Outputs::Mark::kRemade;
constexpr std::uint64_t kInTheMaking = 0;

/// Of the file or the link to it. Unlike the time of modification, it shows a renaming.
std::int64_t placed_ns(const std::string& name) {
  struct stat file{};
  struct stat link{};
  if (stat(name.c_str(), &file) != 0 || lstat(name.c_str(), &link) != 0 || !S_ISREG(file.st_mode))
    return -1;
  const auto ns = [](const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  return std::max(ns(file.st_ctim), ns(link.st_ctim));
}

}  // namespace

Remakes::Remakes(std::string folder, std::int64_t recorded_ns, FirstMain& main, Outputs& outputs)
    : folder_(std::move(folder)),
      recorded_ns_(recorded_ns),
      began_ns_(file_time_ns()),
      main_(main),
      outputs_(outputs) {}

bool Remakes::has_new_source(const Command& command, const std::set<std::string>& sources) {
  std::set<std::string> made;
  for (const std::string& path : command.made()) made.insert(name_of(AT_FDCWD, path.c_str()));
  bool has_one = false;
  for (const std::string& name : sources) {
    if (made.contains(name) || is_the_machines(name) || is_installed(name) ||
        placed_ns(name) <= recorded_ns_)
      continue;
    has_one = true;
    if (const std::int64_t at_ns = version_of(name).modified_ns; at_ns < began_ns_)
      last_edit_ns_ = std::max<std::int64_t>(last_edit_ns_, at_ns);
  }
  return has_one;
}

std::set<std::string> Remakes::inputs_of(const Command& command) const {
  std::set<std::string> names;
  for (const std::string& path : command.made()) {
    std::string name = name_of(AT_FDCWD, path.c_str());
    if (main_.was_input(name)) names.insert(std::move(name));
  }
  return names;
}

bool Remakes::is_remade(const std::string& name) const {
  const std::int64_t at_ns = version_of(name).modified_ns;
  const auto noted = outputs_.number_of(name, kRemade);
  return at_ns > recorded_ns_ && noted && (*noted == kInTheMaking || std::cmp_equal(*noted, at_ns));
}

bool Remakes::is_as_kept(const std::string& name) const try {
  const std::string copy =
      folder_ + "/inputs" + moved(name, variable(kMovedToVariable), variable(kMovedFromVariable));
  return answer_of(copy) == answer_of(name) && hash_of_file(copy) == hash_of_file(name);
} catch (const Error&) {
  return false;
}

bool Remakes::is_undone(const Command& command) const {
  return std::ranges::any_of(inputs_of(command), [&](const auto& name) {
    return is_remade(name) || version_of(name).modified_ns >= began_ns_;
  });
}

bool Remakes::is_overruled(const Command& command) const {
  bool is_so = false;
  for (const std::string& name : inputs_of(command)) {
    const std::int64_t at_ns = version_of(name).modified_ns;
    if (at_ns <= recorded_ns_ || at_ns >= began_ns_ || is_remade(name) || is_as_kept(name))
      continue;
    is_so = true;
    if (at_ns < last_edit_ns_) {
      fmt::print(stderr,
                 "bellows: {} has been edited, and after it a file from which `{}` makes it; "
                 "remove it to have it made anew, or `touch` it to keep it\n",
                 name, command.text());
      std::_Exit(EXIT_FAILURE);
    }
  }
  return is_so;
}

void Remakes::begin(const std::set<std::string>& inputs) const {
  for (const std::string& name : inputs) outputs_.mark(name, kRemade, kInTheMaking);
}

void Remakes::end(const std::set<std::string>& inputs) const {
  for (const std::string& name : inputs) outputs_.mark(name, kRemade, version_of(name).modified_ns);
}

}  // namespace bellows::node
