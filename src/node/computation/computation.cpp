#include "node/computation/computation.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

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
#include "node/computation/mapped_file.hpp"
#include "node/computation/probe.hpp"

namespace bellows::node {
namespace {

using wire::Ingredient;

std::uint64_t binary_hash() {
  return hash_bytes(MappedFile("/proc/self/exe").bytes());
}

/// In the order in which one may explain a difference in the next.
wire::Computation take_stock(const grid::Definition& definition, const wire::Computation* job) {
  wire::Computation found;
  Inputs* const inputs = watched_inputs();
  if (inputs != nullptr) inputs->close(job, found);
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
  const Inputs* const inputs = watched_inputs();
  if (inputs == nullptr) return std::nullopt;
  for (const auto& [name, opened] : inputs->not_kept()) {
    if (!contents.is_as_at_first(name, opened))
      return explain(input_named(name), "has changed since the job was created");
  }
  return std::nullopt;
}

/// Whether main() has read something that may stand in for an input, such as a cache.
bool has_read_unchecked(Inputs& inputs, const wire::Settings& job) {
  return std::ranges::any_of(inputs.files_read(), [&](const std::string& name) {
    return is_exempt(input_named(name), job) &&
           std::ranges::count(job.computation().outputs(), name) == 0;
  });
}

/// The job cannot hold such a file fixed, though it may be a deck as well.
std::optional<std::string> find_output_read(Inputs& inputs, const wire::Settings& job) {
  for (const std::string& name : inputs.files_read()) {
    if (std::ranges::count(job.computation().outputs(), name) > 0) return name;
  }
  return std::nullopt;
}

/// Where main() has not heard the first answers, it has asked for a folder or for the program's own
/// output. That may rightly lead it to other files, and the probe decides whether it matters. But
/// if it leaves an input unread for no such reason, it has not found it.
std::optional<std::string> find_other_behaviour(const grid::Definition& definition,
                                                const wire::Settings& job,
                                                const Contents& contents) {
  Inputs* const inputs = watched_inputs();
  std::vector<std::string> files;
  if (inputs != nullptr) files = contents.other_answers(inputs->asked_by_main());
  std::erase_if(files, [&](const std::string& name) { return is_exempt(input_named(name), job); });
  if (!files.empty() && !inputs->has_first_answers()) {
    return explain(input_named(files.front()),
                   "has come or gone, and a wrapper has closed the descriptor, 47, through which "
                   "main() would hear what it first heard");
  }
  if (inputs != nullptr) {
    const bool has_reason = !files.empty() || has_read_unchecked(*inputs, job);
    for (const std::string& name : inputs->missed_by_main(job.computation())) {
      if (!has_reason && is_input(name, job.computation()))
        return explain(input_named(name),
                       "is no longer found by main(), which read it when the job was created");
      files.push_back(name);
    }
  }
  const std::optional<std::string> output =
      inputs != nullptr ? find_output_read(*inputs, job) : std::nullopt;
  const wire::Probe& probe = job.computation().probe();
  if (files.empty() && !output && is_machine_alike(probe)) return std::nullopt;
  const std::optional<Ingredient> result = find_other_result(definition, probe);
  if (!result || is_exempt(*result, job)) return std::nullopt;
  if (files.empty() && output)
    return explain(input_named(*output),
                   fmt::format("is written by the program too, so it is not kept, and {} differs",
                               result->name()));
  if (files.empty()) return explain(*result, "differs");
  return explain(input_named(files.front()),
                 fmt::format("has come or gone, and {} differs", result->name()));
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
  if (ingredient.kind() == Ingredient::DECLARATIONS) return false;
  const std::string& name =
      ingredient.kind() == Ingredient::ARITHMETIC ? ingredient.path() : ingredient.name();
  if (name.empty()) return false;
  const auto matches = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0 ||
           fnmatch(("*/" + pattern).c_str(), name.c_str(), 0) == 0;
  };
  return std::ranges::any_of(job.unchecked(), matches) ||
         std::ranges::count(job.computation().outputs(), name) > 0;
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
  const Contents contents(std::move(disk), job.computation());
  if (auto edit = find_edited_input(contents)) return edit;
  if (consequence) return consequence;
  return find_other_behaviour(definition, job, contents);
}

wire::Computation repeat(const grid::Definition& definition, const wire::Computation& first) {
  wire::Computation again;
  *again.mutable_probe() = repeat_probe(definition, first.probe());
  Inputs* const inputs = watched_inputs();
  const auto missed =
      inputs != nullptr ? inputs->missed_by_main(first) : std::vector<std::string>();
  for (const std::string& name : first.sought()) {
    if (std::ranges::count(missed, name) == 0) again.add_sought(name);
  }
  return again;
}

void note_what_main_found(const wire::Settings& job, std::shared_ptr<store::Disk> disk) {
  Inputs* const inputs = watched_inputs();
  if (inputs == nullptr) return;
  auto steady = inputs->steady_answers();
  std::erase_if(steady,
                [&](const auto& entry) { return is_exempt(input_named(entry.first), job); });
  FirstAnswers::write(*disk, job.computation().folder(), steady);
  auto followed = inputs->followed_to_inputs();
  std::erase_if(followed,
                [&](const std::string& name) { return is_exempt(input_named(name), job); });
  write_followed_names(*disk, job.computation().folder(), followed);
  Contents(std::move(disk), job.computation()).note_answers(inputs->asked_by_main());
}

}  // namespace bellows::node
