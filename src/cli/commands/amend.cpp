#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.hpp"

#include "cli/client/coordinator_client.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/program.hpp"
#include "cli/show/text.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history.hpp"
#include "store/settings.hpp"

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
  const char* const advice = "export the job, and start a new one";
  if (jobs != had.end())
    throw Error("this program has {} where the job has {}; {}", *programs, *jobs, advice);
  for (int index = 0; index < before.schema().fields_size(); ++index) {
    const std::string then = before.schema().fields(index).ShortDebugString();
    const std::string now = after.schema().fields(index).ShortDebugString();
    if (now != then)
      throw Error("this program has {{{}}} where the job has {{{}}}; {}", now, then, advice);
  }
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

/// Gives the step that it will go on from.
Step keep_and_try(const Job& job, wire::Settings& amended) try {
  keep_program(job.path, amended);
  const store::Checkpoints checkpoints(job.disk);
  const auto [manifests, damage, failures] = checkpoints.list();
  if (!failures.empty()) throw Error("{}", failures.begin()->second);
  for (const wire::Manifest& manifest : manifests) {
    if (!checkpoints.is_whole(manifest.name())) continue;
    check_program(job.path, amended, &manifest.cursor());
    return manifest.cursor().step();
  }
  return 0;
} catch (const Error&) {
  drop_other_programs(job.path, job.settings);
  throw;
}

/// A job that had finished or failed is like one that a user has suspended.
void reopen(const Job& job, wire::JobStatus last, Step step) {
  last.set_state(wire::SUSPENDED);
  last.set_outcome(wire::kSuspendedOnRequest);
  last.set_checkpoint_step(step);
  last.clear_needs_mending();
  job.open_history()->write_final_status(last);
}

}  // namespace

void amend_job(const Job& job, const JobOptions& options) {
  CoordinatorClient coordinator(job);
  const Sighting sighting = look_at(job, coordinator);
  const wire::JobStatus& last = sighting.status;
  if (sighting.nodes_answer) throw Error("{0} is running; first `bellows suspend {0}`", job.name);
  if (last.state() == wire::FAILED && last.outcome() == wire::kCancelled)
    throw Error("{} was cancelled, which is final; export it, and start a new job", job.name);

  wire::Settings amended = job.settings;
  *amended.mutable_command() = options.settings.command();
  amended.mutable_unchecked()->MergeFrom(options.settings.unchecked());
  if (options.settings.portable_math()) amended.set_portable_math(true);
  amended.set_amendments(amended.amendments() + 1);
  adopt_program(amended, {});
  check_state_fits(job.settings, amended);
  *amended.mutable_schema() = job.settings.schema();

  amended.set_amended_step(keep_and_try(job, amended));

  wire::Event event;
  event.set_event("amended");
  event.set_step(amended.amended_step());
  event.set_text(fmt::format("{}", fmt::join(amended.command(), " ")));
  event.set_why(changes(job.settings, amended));
  // The history comes first: it must never be silent about a change that has taken effect.
  job.note_in_history(event);
  amended.set_bygone_term(job.last_term());
  store::write_settings(*job.disk, amended);
  if (has_ended(last)) reopen(job, last, event.step());
  drop_other_programs(job.path, amended);
  print_line(fmt::format("amended {} ({}); it goes on from step {} with {}", job.name, event.why(),
                         event.step(), job.resume_command()));
}

}  // namespace bellows::cli
