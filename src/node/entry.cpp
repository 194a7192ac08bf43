#include "node/entry.hpp"

#include <link.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <optional>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "base/explain.hpp"
#include "base/fiber.hpp"
#include "grid/call.hpp"
#include "grid/float_mode.hpp"
#include "grid/loop/takeover.hpp"
#include "grid/program.hpp"
#include "node/amended_deposits.hpp"
#include "node/before_libraries.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/main_files.hpp"
#include "node/computation/premise.hpp"
#include "node/computation/probe.hpp"
#include "node/computation/sandbox.hpp"
#include "node/computation/teams.hpp"
#include "node/drafts.hpp"
#include "node/main_thread.hpp"
#include "node/options.hpp"
#include "node/process.hpp"
#include "node/solo.hpp"
#include "node/state/guard.hpp"
#include "node/state/stream_formats.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/settings.hpp"

namespace bellows::node {
namespace {

/// What main() computes must not depend on the cores either. `bellows` sets the variables for a
/// node, but a program that runs by itself has to give the same answer.
[[gnu::constructor(101)]] void forbid_teams_before_main() {
  for (const char* name : kTeamSizeVariables) setenv(name, "1", 1);
  grid::forbid_teams_of_threads();
  link_before_libraries();
}

std::terminate_handler usual_terminate = nullptr;

void report_uncaught_error() {
  try {
    if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const Error& error) {
    std::fflush(stdout);
    fmt::print(stderr, "bellows: {}\n", message_for(error));
    std::_Exit(EXIT_FAILURE);
  } catch (...) {  // NOLINT(bugprone-empty-catch): the usual handler says what it was.
  }
  usual_terminate();
}

/// Until main() calls run(), an Error that it does not catch ends the program as one in run() does.
[[gnu::constructor(101)]] void report_uncaught_errors_of_main() {
  usual_terminate = std::set_terminate(report_uncaught_error);
}

std::size_t thread_local_bytes() {
  const auto add = [](dl_phdr_info* module, std::size_t, void* sum) {
    for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      if (part.p_type == PT_TLS) *static_cast<std::size_t*>(sum) += part.p_memsz;
    }
    return 0;
  };
  std::size_t sum = 0;
  dl_iterate_phdr(add, &sum);
  return sum;
}

/// glibc gives a thread as much stack as main() may have, but only 2 MiB if that has no limit. And
/// it takes the thread's own variables out of that.
void give_threads_large_stacks() {
  rlimit limit{};
  pthread_attr_t defaults;
  getrlimit(RLIMIT_STACK, &limit);
  if (pthread_getattr_default_np(&defaults) != 0) return;
  std::size_t bytes = stack_bytes();
  if (limit.rlim_cur != RLIM_INFINITY) pthread_attr_getstacksize(&defaults, &bytes);
  pthread_attr_setstacksize(&defaults, bytes + thread_local_bytes());
  pthread_setattr_default_np(&defaults);
  pthread_attr_destroy(&defaults);
}

// The variable is removed, so that a program which this one starts does not take it for its own.
std::optional<std::string> take_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) return std::nullopt;
  std::string taken = value;
  unsetenv(name);
  return taken;
}

// A complaint goes out bare, because `bellows` passes it on as its own.
int describe_self(const grid::Definition& definition, const std::string& tile) try {
  wire::Settings answer;
  answer.set_format(store::kFormat);
  // Before the preflights, which no node runs.
  Inputs* const inputs = watched_inputs();
  const auto sought = inputs != nullptr ? sought_by_main(*inputs) : std::vector<std::string>();
  *answer.mutable_schema() = cut_into_tiles(definition, tile);
  describe_computation(definition, answer);
  answer.mutable_computation()->mutable_sought()->Assign(sought.begin(), sought.end());
  return answer.SerializeToFileDescriptor(kDescriptionDescriptor) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return EXIT_FAILURE;
}

int answer_with(const wire::Computation& found) {
  if (!found.SerializeToFileDescriptor(kDescriptionDescriptor))
    throw Error("cannot answer `bellows`");
  return EXIT_SUCCESS;
}

int repeat_self(const grid::Definition& definition, const wire::Candidacy& asked,
                const std::string& folder) {
  if (asked.is_plain()) {
    grid::run_preflights(definition);
  } else {
    wire::Settings job = asked.settings();
    job.mutable_computation()->clear_sought();  // No node is held to them yet.
    if (const auto difference = find_difference(definition, job, store::posix_disk(folder)))
      throw Error("{}", *difference);
    note_what_main_found(job, store::posix_disk(folder));
    write_premise(*store::posix_disk(folder), job.computation().folder(), definition.premise);
  }
  return answer_with(repeat(definition, asked.settings().computation()));
}

int verify_self(const std::shared_ptr<const grid::Definition>& definition,
                const std::string& folder) try {
  wire::Candidacy asked;
  if (!asked.ParseFromFileDescriptor(kDescriptionDescriptor)) throw Error("no job was described");
  const wire::Settings& job = asked.settings();
  if (take_variable(kPremiseVariable)) {
    write_premise(*store::posix_disk(folder), job.computation().folder(), definition->premise);
    return EXIT_SUCCESS;
  }
  if (asked.wants_repeat()) return repeat_self(*definition, asked, folder);
  if (const auto difference = find_difference(*definition, job, store::posix_disk(folder)))
    throw Error("{}", *difference);
  // A trial is a repeat that never ends, so not even what it leaves open reaches a file.
  if (Inputs* const inputs = watched_inputs()) {
    inputs->turns().watch([](const std::string&) { return false; });
    inputs->turns().begin_repeat(/*is_unwinding=*/false);
  }
  auto amended = std::make_shared<grid::Definition>(*definition);
  amended->takeover = grid::takeover_of(job.computation());
  const auto engine = grid::make_engine(std::move(amended), job.schema());
  const wire::Cursor& cursor = asked.cursor();
  if (asked.has_cursor())
    engine->take_over(cursor.step(), cursor.globals(), cursor.trail(),
                      grid::chapters_in(cursor.chapters()));
  Turns::remove_folders_of_repeat();
  if (take_variable(kJudgeVariable)) {
    wire::Computation found;
    found.set_agrees_with_deposits(
        agrees_with_deposits(*engine, *store::posix_disk(folder), job.amendments()));
    return answer_with(found);
  }
  if (const auto path = take_variable(kHandOnVariable)) {
    hand_on_deposit(*engine, store::posix_disk(folder), *path, asked,
                    take_variable(kAlikeVariable).has_value());
  }
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return EXIT_FAILURE;
}

/// The code after run() may use what that has left in the program's variables.
void replay_last_iteration(const grid::Definition& definition, const wire::Settings& job,
                           const std::shared_ptr<store::Disk>& disk) {
  const auto manifests = store::Checkpoints(disk).list().manifests;
  const auto last = std::ranges::find_if(manifests, [&](const wire::Manifest& manifest) {
    return !store::is_disowned(manifest, job);
  });
  Inputs* const inputs = watched_inputs();
  if (inputs == nullptr || last == manifests.end() || !last->cursor().finished())
    throw Error("the code after run() cannot be run again without the job's final checkpoint");
  auto own = std::make_shared<grid::Definition>(definition);
  own->takeover = grid::takeover_of(job.computation());
  const auto engine = grid::make_engine(std::move(own), job.schema());
  const wire::Cursor& end = last->cursor();
  stream_formats::keep();
  inputs->turns().watch([](const std::string&) { return false; });
  inputs->turns().begin_repeat(/*is_unwinding=*/false);
  engine->take_over(end.step(), end.globals(), end.trail(), grid::chapters_in(end.chapters()));
  inputs->turns().drop_repeat();
}

Ending close_job(const grid::Definition& definition, const std::string& folder) {
  const auto disk = store::posix_disk(folder);
  const std::optional<wire::Settings> job = store::read_settings(*disk);
  if (!job) throw Error("{} holds no job", folder);
  if (const auto difference = find_difference(definition, *job, disk))
    throw Error("{}", *difference);
  replay_last_iteration(definition, *job, disk);
  return {EXIT_SUCCESS, [] {}};
}

Ending play_part(const std::shared_ptr<const grid::Definition>& definition, Inputs* inputs,
                 const void* frame) try {
  if (const auto tile = take_variable(kDescribeVariable))
    return {describe_self(*definition, *tile)};
  if (inputs != nullptr) inputs->end_main();
  if (const auto job = take_variable(kVerifyVariable)) return {verify_self(definition, *job)};
  if (const auto job = take_variable(kCloseVariable)) return close_job(*definition, *job);
  if (const auto options = take_variable(kNodeVariable)) {
    const auto guard = std::make_shared<StateGuard>(definition, frame);
    Ending ending;
    const auto node = [&] {
      ending = run_node(definition, guard, decode_options(*options));
      return ending.exit_code;
    };
    ending.exit_code = guard->has_main_set_thread_locals() ? spare_main_thread(node) : node();
    if (inputs != nullptr) inputs->kept().leave_private_copies();
    return ending;
  }
  run_solo(definition, frame);
  return {EXIT_SUCCESS};
} catch (const std::exception& error) {
  fmt::print(stderr, "bellows: {}\n", message_for(error));
  return {EXIT_FAILURE};
}

}  // namespace

// The argument lies among the caller's variables, which are watched, so it is not moved from.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
int run_program(std::shared_ptr<const grid::Definition> definition) {
  if (std::get_terminate() == report_uncaught_error) std::set_terminate(usual_terminate);
  grid::set_traps_aside();
  give_threads_large_stacks();
  lend_drafts();
  Inputs* const inputs = watched_inputs();
  unsetenv(kKeptInputsVariable);
  unsetenv(kEarlierFolderVariable);
  Ending ending = play_part(definition, inputs, __builtin_frame_address(0));
  if (inputs != nullptr) inputs->end_run(ending.exit_code, std::move(ending.wait_for_others));
  return ending.exit_code;
}

}  // namespace bellows::node
