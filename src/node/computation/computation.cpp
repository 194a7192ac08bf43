#include "node/computation/computation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <system_error>
#include <tuple>

#include "base/hash.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/declarations.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/main_files.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/own_program.hpp"
#include "node/computation/probe.hpp"
#include "store/history/history.hpp"

namespace bellows::node {
namespace {

using wire::Ingredient;

std::uint64_t binary_hash() {
  return hash_bytes(MappedFile(kOwnProgram).bytes());
}

/// In the order in which one may explain a difference in the next.
wire::Computation take_stock(const grid::Definition& definition, const wire::Computation* job) {
  wire::Computation found;
  Inputs* const inputs = watched_inputs();
  if (inputs != nullptr) describe_files(*inputs, job, found);
  const auto add = [&](const std::vector<Ingredient>& more) {
    found.mutable_ingredients()->Add(more.begin(), more.end());
  };
  const Libraries libraries =
      find_libraries(inputs != nullptr ? inputs->closed_libraries() : std::vector<std::string>());
  add(libraries.counted);
  add(probe_arithmetic());
  if (libraries.calls_long_double) add({probe_long_double()});
  add(probe_choices(libraries));
  add({declarations_of(definition)});
  return found;
}

bool are_same(const Ingredient& ours, const Ingredient& jobs) {
  return ours.hash() == jobs.hash() && ours.size() == jobs.size() &&
         (jobs.kept() || ours.modified_ns() == jobs.modified_ns());
}

/// Its size, its time and a sample of it are the job's.
std::optional<std::string> find_edited_input(const Contents& contents) {
  Inputs* const inputs = watched_inputs();
  if (inputs == nullptr) return std::nullopt;
  for (const auto& [name, opened] : inputs->not_kept()) {
    if (!contents.is_as_at_first(name, opened))
      return explain(input_named(name), "has changed since the job was created");
  }
  return std::nullopt;
}

/// Whether main() has read something that may stand in for an input, such as a cache.
bool has_read_unchecked(Inputs& inputs, const wire::Settings& job) {
  return std::ranges::any_of(inputs.uses_by_main(), [&](const auto& entry) {
    return entry.second.read && is_exempt(input_named(entry.first), job);
  });
}

std::optional<std::string> find_other_use(Inputs& inputs, const wire::Settings& job,
                                          store::Disk& disk) {
  const std::vector<std::string> others = other_answers(inputs, job.computation(), disk);
  if (!others.empty()) {
    return fmt::format(
        "{0} has come or gone, or changed its size, since main() asked for it when the job was "
        "created; undo that, or use `bellows amend`, with `--unchecked {0}` if no result depends "
        "on it",
        others.front());
  }
  for (const auto& [name, use] : inputs.uses_by_main()) {
    if (use.is_listed && use.is_on_first_thread && inputs.listings().lacks(name) &&
        !is_exempt(input_named(name + '/'), job) && !is_exempt(input_named(name), job)) {
      return fmt::format(
          "main() lists {}, and does not find what it did when the job was created; undo that, or "
          "adopt it with `bellows amend`",
          name);
    }
  }
  for (const std::string& name : missed_by_main(inputs, job.computation())) {
    if (find_input(name, job.computation()) != nullptr && !has_read_unchecked(inputs, job))
      return explain(input_named(name),
                     "is no longer found by main(), which read it when the job was created");
  }
  return std::nullopt;
}

/// Any trouble with JOB is for the protocol to report.
bool has_stopped(store::Disk& job) try {
  return store::read_final_status(job).has_value();
} catch (const Error&) {
  return false;
}

/// A node that joins a running job is compared with the others. One that resumes it has only the
/// probe to be compared with, and may well come from another shell.
std::optional<std::string> find_other_arithmetic(const grid::Definition& definition,
                                                 const wire::Settings& job, store::Disk& disk) {
  const wire::Probe& probe = job.computation().probe();
  const bool is_alike = is_machine_alike(probe);
  if (is_alike && !has_stopped(disk)) return std::nullopt;
  const std::optional<Ingredient> result = find_other_result(definition, probe);
  if (!result || is_exempt(*result, job)) return std::nullopt;
  if (!is_alike) return explain(*result, "differs");
  return fmt::format(
      "the program computes otherwise than when the job was created, in {}; if it reads "
      "environment "
      "variables, set them as they were, or adopt these with `bellows amend`",
      result->name());
}

}  // namespace

std::string explain(const Ingredient& ingredient, std::string_view how) {
  switch (ingredient.kind()) {
    case Ingredient::LIBRARY:
      return fmt::format(
          "the library {} {}; give every node the same libraries, or adopt these with `bellows "
          "amend`",
          ingredient.path(), how);
    case Ingredient::INPUT:
      return fmt::format("the input file {} {}; undo that, or adopt it with `bellows amend`",
                         ingredient.name(), how);
    case Ingredient::ARITHMETIC:
      if (!ingredient.path().empty()) {
        return fmt::format(
            "this node's arithmetic differs from the job's, in {}; create or amend the job on a "
            "node of the kind that is to run it",
            ingredient.name());
      }
      return fmt::format(
          "this node's arithmetic differs from the job's, in {}; leave such nodes out, or for old "
          "processors use --portable-math",
          ingredient.name());
    default:
      return "main() declares other globals, edges or phases than when the job was created; it "
             "must depend only on its arguments and files";
  }
}

bool is_exempt(const Ingredient& ingredient, const wire::Settings& job) {
  // A check goes by its very name, so that a pattern for files cannot turn it off.
  const auto names_it = [&](const std::string& word) {
    return ingredient.kind() == Ingredient::ARITHMETIC ? !word.empty() && word == ingredient.path()
                                                       : fence::matches(word, ingredient.name());
  };
  return ingredient.kind() != Ingredient::DECLARATIONS &&
         std::ranges::any_of(job.unchecked(), names_it);
}

std::optional<std::string> find_unreadable_file(Inputs& inputs, const wire::Settings& job) {
  for (const auto& [name, error] : inputs.unreadable()) {
    if (is_exempt(input_named(name), job)) continue;
    return fmt::format("the input file {} could not be read on this node: {}", name,
                       std::generic_category().message(error));
  }
  return std::nullopt;
}

std::uint64_t hash_of(const wire::Schema& schema) {
  return hash_bytes(schema.SerializeAsString());
}

std::optional<std::string> find_edited_schema(const wire::Settings& job) {
  const wire::Computation& computation = job.computation();
  if (!computation.has_schema_hash() || computation.schema_hash() == hash_of(job.schema()))
    return std::nullopt;
  return "the grid, fields or tiles in settings.json have been edited; undo that, or for other "
         "tiles export the job, and start a new one";
}

void describe_computation(const grid::Definition& definition, wire::Settings& settings) {
  *settings.mutable_computation() = take_stock(definition, nullptr);
  settings.mutable_computation()->set_hwcaps(hwcaps_to_match(false));
  *settings.mutable_computation()->mutable_probe() =
      run_probe(definition, settings.schema().tiles());
  settings.set_binary_hash(binary_hash());
}

std::optional<std::string> find_difference(const grid::Definition& definition,
                                           const wire::Settings& job,
                                           std::shared_ptr<store::Disk> disk) {
  const wire::Computation found = take_stock(definition, &job.computation());
  if (binary_hash() != job.binary_hash()) {
    return "this is not the binary that the job was created with; put that one back, or adopt "
           "this one with `bellows amend`";
  }
  if (!std::ranges::equal(job.command(), job.computation().arguments())) {
    return "the program's arguments in settings.json have been edited; undo that, and change them "
           "with `bellows amend`";
  }
  if (auto edit = find_edited_schema(job)) return edit;
  if (Inputs* const inputs = watched_inputs()) {
    if (auto trouble = find_unreadable_file(*inputs, job)) return trouble;
  }
  // Two libraries may have one name. They are then matched in the order of loading.
  std::multimap<std::tuple<int, std::string>, const Ingredient*> expected;
  for (const Ingredient& jobs : job.computation().ingredients()) {
    if (!is_exempt(jobs, job)) expected.emplace(std::tuple(jobs.kind(), jobs.name()), &jobs);
  }
  std::optional<std::string> consequence;
  for (const Ingredient& ours : found.ingredients()) {
    if (is_exempt(ours, job)) continue;
    const auto [jobs, end] = expected.equal_range({ours.kind(), ours.name()});
    if (jobs == end) return explain(ours, "is in use here, and was not when the job was created");
    if (!are_same(ours, *jobs->second)) {
      const std::string why = explain(ours, "has changed since the job was created");
      if (ours.kind() != Ingredient::DECLARATIONS) return why;
      consequence = why;
    }
    expected.erase(jobs);
  }
  if (!expected.empty()) return explain(*expected.begin()->second, "is missing on this node");
  const Contents contents(disk, job.computation());
  if (auto edit = find_edited_input(contents)) return edit;
  if (Inputs* const inputs = watched_inputs()) {
    if (auto use = find_other_use(*inputs, job, *disk)) return use;
  }
  if (consequence) return consequence;
  return find_other_arithmetic(definition, job, *disk);
}

wire::Computation repeat(const grid::Definition& definition, const wire::Computation& first) {
  wire::Computation again;
  *again.mutable_probe() = repeat_probe(definition, first.probe());
  Inputs* const inputs = watched_inputs();
  const auto missed =
      inputs != nullptr ? missed_by_main(*inputs, first) : std::vector<std::string>();
  for (const std::string& name : first.sought()) {
    if (std::ranges::count(missed, name) == 0) again.add_sought(name);
  }
  return again;
}

void note_what_main_found(const wire::Settings& job, std::shared_ptr<store::Disk> disk) {
  Inputs* const inputs = watched_inputs();
  if (inputs == nullptr) return;
  auto followed = followed_to_inputs(*inputs);
  std::erase_if(followed,
                [&](const std::string& name) { return is_exempt(input_named(name), job); });
  write_followed_names(*disk, job.computation().folder(), followed);
}

}  // namespace bellows::node
