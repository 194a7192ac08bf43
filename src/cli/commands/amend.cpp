#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.hpp"

#include "cli/client/coordinator_client.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/program.hpp"
#include "cli/show/text.hpp"
#include "store/history/history.hpp"

namespace bellows::cli {
namespace {

using wire::Ingredient;

std::string field_text(const wire::FieldSchema& field) {
  std::string layout = field.width_last() ? ", width last" : "";
  if (!field.staggered().empty())
    layout += fmt::format(", staggered: {}", fmt::join(field.staggered(), ", "));
  return fmt::format("the {} '{}' ({}, {} bytes{})", field.per_tile() ? "list" : "field",
                     field.name(), field.type(), field.element_bytes(), layout);
}

std::string grid_text(const wire::Schema& schema) {
  return fmt::format("a grid of {} (periodic: {})", fmt::join(schema.extent(), " x "),
                     fmt::join(schema.periodic(), ", "));
}

/// What a checkpoint holds, one line for each part, in order.
std::vector<std::string> state_of(const wire::Settings& settings) {
  std::vector<std::string> parts{grid_text(settings.schema())};
  for (const Ingredient& ingredient : settings.computation().ingredients()) {
    if (ingredient.kind() == Ingredient::DECLARATIONS)
      parts.push_back(fmt::format("globals of {} bytes", ingredient.size()));
  }
  for (const wire::FieldSchema& field : settings.schema().fields())
    parts.push_back(field_text(field));
  parts.emplace_back("no further field");
  return parts;
}

void check_state_fits(const wire::Settings& before, const wire::Settings& after) {
  const std::vector<std::string> had = state_of(before);
  const std::vector<std::string> has = state_of(after);
  const auto [jobs, programs] = std::ranges::mismatch(had, has);
  if (jobs == had.end()) return;
  throw Error("this program has {} where the job has {}; export the job, and start a new one",
              *programs, *jobs);
}

std::string changes(const wire::Settings& before, const wire::Settings& after) {
  std::vector<std::string> changed;
  if (before.binary_hash() != after.binary_hash()) changed.emplace_back("the binary");
  if (!std::ranges::equal(before.command() | std::views::drop(1),
                          after.command() | std::views::drop(1))) {
    changed.emplace_back("the arguments");
  }
  for (const Ingredient& now : after.computation().ingredients()) {
    const auto is_same = [&](const Ingredient& then) {
      return then.name() == now.name() && then.hash() == now.hash() &&
             (now.kept() || then.modified_ns() == now.modified_ns());
    };
    if (!now.name().empty() && std::ranges::none_of(before.computation().ingredients(), is_same))
      changed.push_back(now.name());
  }
  return changed.empty() ? "nothing is new" : fmt::format("new: {}", fmt::join(changed, ", "));
}

}  // namespace

void amend_job(const Job& job, const JobOptions& options) {
  CoordinatorClient coordinator(job);
  const Sighting sighting = look_at(job, coordinator);
  if (sighting.nodes_answer) throw Error("{0} is running; first `bellows suspend {0}`", job.name);
  if (is_over(sighting.status)) throw Error("{}", job.explain_end(sighting.status));

  wire::Settings amended = job.settings;
  *amended.mutable_command() = options.settings.command();
  amended.mutable_unchecked()->MergeFrom(options.settings.unchecked());
  if (options.settings.portable_math()) amended.set_portable_math(true);
  amended.set_amendments(amended.amendments() + 1);
  adopt_program(amended, {});
  check_state_fits(job.settings, amended);
  *amended.mutable_schema() = job.settings.schema();
  keep_program(job.path, amended);

  // The history comes first: it must never be silent about a change that has taken effect.
  wire::Event event;
  event.set_event("amended");
  event.set_step(sighting.status.checkpoint_step());
  event.set_text(fmt::format("{}", fmt::join(amended.command(), " ")));
  event.set_why(changes(job.settings, amended));
  job.note_in_history(event);
  save_settings(*job.disk, amended);
  drop_earlier_programs(job.path, amended);
  print_line(fmt::format("amended {} ({}); it goes on from step {} with {}", job.name, event.why(),
                         event.step(), job.resume_command()));
}

}  // namespace bellows::cli
