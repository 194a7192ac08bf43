#include "node/computation/main_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/check.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/mapped_file.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

// Every node hashes what is kept, each time that it starts.
constexpr std::uint64_t kMaxKeptBytes = std::uint64_t{256} << 20;
constexpr std::size_t kMaxFiles = 20'000;

Ingredient describe_input(Inputs& inputs, const std::string& name, const FileUse& use,
                          bool is_kept) {
  const char* const place = inputs.kept().substitute(AT_FDCWD, name.c_str());
  const Version now = version_of(place);
  const Version then = use.read.value_or(now);
  Ingredient input = input_named(name);
  input.set_kept(is_kept);
  input.set_hash(hash_of_input(MappedFile(place).bytes(), is_kept));
  input.set_size(then.size);
  input.set_modified_ns(then.modified_ns);
  if (!then.looks_like(now)) input.set_hash(~input.hash());  // So that it shows as a difference.
  return input;
}

void describe_new_files(Inputs& inputs, const FileUses& uses, wire::Computation& found) {
  if (uses.size() > kMaxFiles)
    throw Error("the program uses over {} files before run(); put them into fewer", kMaxFiles);
  std::uint64_t room = kMaxKeptBytes;
  for (const auto& [name, use] : uses) {
    if (const Version now = version_of(name); now != kAbsent && use.read) {
      const bool is_kept = now.size <= std::min(room, kMaxKeptFileBytes);
      if (is_kept) room -= now.size;
      *found.add_ingredients() = describe_input(inputs, name, use, is_kept);
    } else if (!use.answers.empty()) {
      found.add_asked(name);
    }
  }
  inputs.listings().describe(found);
}

}  // namespace

const Ingredient* find_input(const std::string& name, const wire::Computation& job) {
  const auto found = std::ranges::find_if(job.ingredients(), [&](const Ingredient& one) {
    return one.kind() == Ingredient::INPUT && one.name() == name;
  });
  return found == job.ingredients().end() ? nullptr : &*found;
}

void describe_files(Inputs& inputs, const wire::Computation* job, wire::Computation& found) {
  inputs.end_main();
  const Inside inside;
  FileUses uses = inputs.uses_by_main();
  if (job == nullptr) return describe_new_files(inputs, uses, found);
  std::map<std::string, bool> is_kept;
  for (const auto& [name, use] : uses) {
    // A worker that prints a traceback as it ends reads the sources of modules.
    const bool is_source = use.is_read_by_worker && name.ends_with(".py");
    if (use.read && !is_source) is_kept[name] = false;
  }
  // Nodes run no preflights, which read some of these.
  for (const Ingredient& input : job->ingredients()) {
    if (input.kind() == Ingredient::INPUT) is_kept[input.name()] = input.kept();
  }
  std::map<std::string, Version> not_kept;
  for (const auto& [name, kept] : is_kept) {
    const Version now = version_of(inputs.kept().substitute(AT_FDCWD, name.c_str()));
    if (now == kAbsent) continue;
    *found.add_ingredients() = describe_input(inputs, name, uses[name], kept);
    if (!kept && find_input(name, *job) != nullptr) not_kept[name] = uses[name].read.value_or(now);
  }
  inputs.set_not_kept(std::move(not_kept));
}

std::vector<std::string> sought_by_main(Inputs& inputs) {
  std::vector<std::string> names;
  for (const auto& [name, use] : inputs.uses_by_main()) {
    const Inside inside;
    const bool is_only_found = !use.answers.empty() && !use.answers.contains(kNotFound);
    if (use.is_on_first_thread && (use.read || is_only_found) && answer_of(name) >= 0)
      names.push_back(name);
  }
  return names;
}

std::vector<std::string> missed_by_main(Inputs& inputs, const wire::Computation& job) {
  const FileUses uses = inputs.uses_by_main();
  std::vector<std::string> names;
  for (const std::string& name : job.sought()) {
    if (!uses.contains(name)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> followed_to_inputs(Inputs& inputs) {
  const Inside inside;
  FileUses uses = inputs.uses_by_main();
  const KeptInputs& kept = inputs.kept();
  std::vector<std::string> names;
  for (const std::string& name : inputs.followed_by_main()) {
    const FileUse& use = uses[name];
    if (kept.has(name) || use.read) continue;
    std::error_code unknown;
    const std::string target = fs::canonical(name, unknown);
    const auto is_reached = [&](const auto& entry) {
      const std::string& input = entry.first;
      return kept.has(input) &&
             (fs::canonical(input, unknown).native() + '/').starts_with(target + '/');
    };
    if (!unknown && target != name && std::ranges::any_of(uses, is_reached)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> other_answers(Inputs& inputs, const wire::Computation& job,
                                       store::Disk& disk) {
  const Inside inside;
  const FileIndex index(disk, job);
  FileUses uses = inputs.uses_by_main();
  std::vector<std::string> names;
  for (const std::string& name : job.asked()) {
    const FileUse& use = uses[name];
    const auto is_as_then = [&](Answer answer) {
      return agrees(answer, index.find(name).value_or(answer));
    };
    if (!std::ranges::all_of(use.answers, is_as_then)) names.push_back(name);
  }
  return names;
}

}  // namespace bellows::node
