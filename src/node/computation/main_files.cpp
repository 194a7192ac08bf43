#include "node/computation/main_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/check.hpp"
#include "node/computation/children.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/pretences.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

// Every node hashes what is kept, each time that it starts.
constexpr std::uint64_t kMaxKeptBytes = std::uint64_t{256} << 20;
constexpr std::size_t kMaxFiles = 20'000;

/// A file that is open both ways, and untouched, may be a deck that kernels are to read, or a log.
/// It can be kept for the first case only if its writes can be sent to the original in the second.
bool may_be_read_later(const std::string& name, const FileUse& use) {
  return use.opened_both_ways && use.shows_writes && !use.is_written &&
         use.opened_both_ways->looks_like(version_of(name));
}

/// A file that is still open may yet be written to in earnest.
bool is_closed(const std::string& name) {
  std::error_code gone;
  const auto in_use = names_in_use();
  return in_use && !in_use->contains(fs::canonical(name, gone).filename());
}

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
  const bool has_changed = !then.looks_like(now) && !inputs.kept().is_rewritten(name);
  input.set_is_private(has_changed && is_kept && use.first_hash == input.hash() && is_closed(name));
  if (input.is_private()) return input;
  input.set_writable(use.is_mixed || (has_changed && use.opened_both_ways));
  if (has_changed) input.set_hash(~input.hash());  // So that it shows as a difference.
  return input;
}

/// Gives whether an earlier computation of the job has had it as an output.
bool describe_main_file(Inputs& inputs, const std::string& name, const FileUse& use,
                        wire::MainFiles& found) {
  if (!use.first_answer) return false;
  wire::MainFiles::File file;
  file.set_name(name);
  file.set_first_answer(*use.first_answer);
  file.set_is_begun(use.is_made || use.is_replaced);
  file.set_is_written(use.is_written);
  const bool is_one_writers = use.is_compressed || (use.is_written_by_library && use.is_made) ||
                              (use.is_mapped && file.is_begun());
  file.set_is_held_by_library(is_one_writers && !is_closed(name));
  const bool was_output = inputs.first_main().carry_on(file);
  const bool is_scratch = use.is_written && use.is_removed && !was_output;
  if (!is_scratch) *found.add_files() = file;
  return was_output;
}

void refuse_stale_files(Inputs& inputs, const FileUses& uses) {
  if (!inputs.first_main().is_amendment()) return;
  const std::set<std::string> withheld = children::withheld();
  std::set<std::string> stale;
  for (const auto& [name, use] : uses) {
    if (!use.read) continue;
    const std::string real = target_of(name);
    pretences::used(real);
    if (withheld.contains(real)) stale.insert(real);
  }
  for (const std::string& library : inputs.closed_libraries()) pretences::used(target_of(library));
  stale.merge(pretences::stale());
  if (stale.empty()) return;
  throw Error("main() or a command of main() would write over {}; remove that first if it may go",
              fmt::join(stale, ", "));
}

void describe_new_files(Inputs& inputs, const FileUses& uses, wire::Computation& found) {
  if (uses.size() > kMaxFiles)
    throw Error("the program uses over {} files before run(); put them into fewer", kMaxFiles);
  std::set<std::string> gone;
  for (const auto& [name, use] : uses) {
    if (use.read && version_of(name) == kAbsent) gone.insert(name);
  }
  inputs.commands().describe(*found.mutable_main_files(), gone);
  std::uint64_t room = kMaxKeptBytes;
  refuse_stale_files(inputs, uses);
  inputs.commands().refuse_new_recipes();
  for (const auto& [name, use] : uses) {
    const Version now = version_of(name);
    const bool was_output = describe_main_file(inputs, name, use, *found.mutable_main_files());
    if (now != kAbsent && (use.read || may_be_read_later(name, use))) {
      const bool is_kept = now.size <= std::min(room, kMaxKeptFileBytes);
      if (is_kept) room -= now.size;
      *found.add_ingredients() = describe_input(inputs, name, use, is_kept);
      if (!use.read) found.add_outputs(name);
    } else if (use.read && use.is_removed && !use.is_made &&
               use.read->modified_ns < inputs.began_ns()) {
      // It was no scratch file, and no node would find it.
      (*found.add_ingredients() = input_named(name)).set_writable(true);
    } else if (use.is_made || use.is_written || use.is_written_by_worker || use.is_removed ||
               was_output) {
      found.add_outputs(name);
    } else {
      if (use.opened_both_ways) found.add_outputs(name);
      if (!use.answers.empty()) found.add_asked(name);
    }
  }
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
    if (use.read) inputs.commands().refuse_scratch(name);
    // Unlike main(), a worker finds what the first one has made, such as a cache.
    const bool is_its_own = use.is_read_by_worker && std::ranges::count(job->outputs(), name) > 0;
    // And one that prints a traceback as it ends reads the sources of modules.
    const bool is_source = use.is_read_by_worker && name.ends_with(".py");
    if (use.read && !is_its_own && !is_source) is_kept[name] = false;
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
    const bool is_only_found = !use.is_written && !use.opened_both_ways && !use.answers.empty() &&
                               !use.answers.contains(kNotFound);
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
    if (kept.has(name) || use.read || use.is_written || use.is_removed) continue;
    std::error_code unknown;
    const std::string target = fs::canonical(name, unknown);
    const auto is_reached = [&](const auto& entry) {
      const std::string& input = entry.first;
      return kept.has(input) && !kept.is_rewritten(input) &&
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
    if (!std::ranges::all_of(use.answers, is_as_then) && !use.is_removed &&
        !inputs.outputs().has(name))
      names.push_back(name);
  }
  return names;
}

}  // namespace bellows::node
