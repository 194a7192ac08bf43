#include "node/entry.hpp"

#include <alloca.h>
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
#include "base/environment.hpp"
#include "base/explain.hpp"
#include "base/fiber.hpp"
#include "base/protection_keys.hpp"
#include "grid/call.hpp"
#include "grid/check/tripwire.hpp"
#include "grid/float_mode.hpp"
#include "grid/loop/takeover.hpp"
#include "grid/program.hpp"
#include "node/amended_deposits.hpp"
#include "node/before_libraries.hpp"
#include "node/closing.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/inherited.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/main_files.hpp"
#include "node/computation/premise.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/probe.hpp"
#include "node/computation/sandbox.hpp"
#include "node/computation/teams.hpp"
#include "node/computation/watched_call.hpp"
#include "node/drafts.hpp"
#include "node/options.hpp"
#include "node/process.hpp"
#include "node/solo.hpp"
#include "node/state/freeze.hpp"
#include "node/state/guard.hpp"
#include "node/state/heap.hpp"
#include "node/state/vouching.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/settings.hpp"

namespace bellows::node {
namespace {

/// What main() computes must not depend on the cores either. `bellows` sets the variables for a
/// node, but a program that runs by itself has to give the same answer.
[[gnu::constructor(101)]] void forbid_teams_before_main() {
  for (const char* name : kTeamSizeVariables) setenv(name, "1", 1);
  grid::forbid_teams_of_threads();
}

[[gnu::constructor(101)]] void claim_keys_before_any_thread() {
  claim_protection_keys();
}

/// An interpreter that is in no job says itself where its program begins.
[[gnu::constructor(102)]] void raise_fence_before_main() {
  if (is_linked_into_program() || std::getenv(kKeptInputsVariable) != nullptr) raise_fence();
}

/// A tool that a site preloads into its nodes may open its log as it is loaded. There the fence
/// comes after the libraries, which `create` has held to it.
void raise_fence_before_libraries() {
  [[BELLOWS_OWN_DATA]] static bool is_done = false;
  if (environ == nullptr || std::exchange(is_done, true)) return;
  inherited::note_descriptors();
  const std::string preloaded = variable("LD_PRELOAD");
  const bool has_tool = !preloaded.empty() && !preloaded.starts_with(kSharedRuntime);
  if (!has_tool || variable(kNodeVariable).empty()) raise_fence_before_main();
}

std::terminate_handler usual_terminate = nullptr;

void report_uncaught_error() {
  try {
    if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const Error& error) {
    std::fflush(stdout);
    fmt::print(stderr, "bellows: {}\n", message_for(error));
    remove_private_folder();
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
  for (const std::string& name : unchecked_environment())
    answer.add_unchecked(std::string(kDeclared) + name);
  for (const std::string& word : words_for_variables(fence::unchecked_words())) {
    if (!unchecked_environment().contains(word))
      answer.add_unchecked(std::string(kOfVariable) + word);
  }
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
    const std::vector<std::string> unchecked(job.unchecked().begin(), job.unchecked().end());
    try_freeze(unchecked, trials_of(definition, job.schema().tiles()));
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
  auto amended = std::make_shared<grid::Definition>(*definition);
  amended->takeover = grid::takeover_of(job.computation());
  const auto engine = grid::make_engine(std::move(amended), job.schema());
  const wire::Cursor& cursor = asked.cursor();
  if (asked.has_cursor())
    engine->take_over(cursor.step(), cursor.globals(), cursor.trail(),
                      grid::chapters_in(cursor.chapters()));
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

int be_node(const std::shared_ptr<const grid::Definition>& definition, const Options& options) {
  if (options.closing_attempt > 0) return run_closing_process(options, options.closing_attempt);
  return run_node(definition, std::make_shared<StateGuard>(definition), options);
}

/// Gives the final globals. Of a job's processes, it returns only in the closing one.
[[gnu::noinline]] std::string play_part(const std::shared_ptr<const grid::Definition>& definition) {
  if (const auto tile = take_variable(kDescribeVariable))
    exit_without_returning(describe_self(*definition, *tile));
  Inputs* const inputs = watched_inputs();
  if (inputs != nullptr) inputs->end_main();
  if (const auto job = take_variable(kVerifyVariable))
    exit_without_returning(verify_self(definition, *job));
  if (const auto options = take_variable(kNodeVariable))
    exit_without_returning(be_node(definition, decode_options(*options)));
  if (const auto options = take_variable(kCloseVariable)) {
    std::string globals = begin_closing(*definition, decode_options(*options));
    Inputs::switch_off();
    const std::string original = take_variable(kOriginalVariable).value_or("");
    original.empty() ? restore_variables()
                     : fence::hold_for_copy(original, variable(kFilesVariable));
    return globals;
  }
  const fence::Alone alone;
  return run_solo(definition);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
// Every library but the C library calls this just before its constructors. Unlike a .preinit_array,
// it serves the shared runtime too, and the environment is ready. gprof defines its own,
extern "C" [[gnu::weak]] void __gmon_start__() {
  raise_fence_before_libraries();
}
// which calls this.
BELLOWS_STANDS_IN(__monstartup, void, std::uintptr_t begin, std::uintptr_t end) {
  next___monstartup()(begin, end);
  is_profiled = true;
  raise_fence_before_libraries();
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

std::set<std::string>& unchecked_environment() {
  static std::set<std::string> names;
  return names;
}

void raise_fence() {
  prepare_for_closing();
  const bool is_free = !variable(kCloseVariable).empty() && variable(kOriginalVariable).empty();
  is_free ? enter_private_folder() : fence::raise();
  set_own_work(Work::kProgram);
}

// The argument lies among the caller's variables, which are watched, so it is not moved from.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
int run_program(std::shared_ptr<grid::Definition> definition,
                std::optional<std::string>& final_globals) {
  if (std::get_terminate() == report_uncaught_error) std::set_terminate(usual_terminate);
  grid::set_traps_aside();
  grid::declare_corners_without_wires(*definition);
  give_threads_large_stacks();
  lend_drafts();
  fence::heed_children();
  watched_inputs();  // It reads that variable.
  const bool is_of_job = take_variable(kKeptInputsVariable).has_value();
  // The freeze protects the whole page on which this frame begins, so no live one may lie there.
  const void* volatile gap = alloca(kPageBytes);
  static_cast<void>(gap);
  try {
    // The runtime's own follow the program's.
    final_globals = play_part(end_main(definition, __builtin_frame_address(0)))
                        .substr(0, definition->first_globals.size());
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "bellows: {}\n", message_for(error));
    if (is_of_job) exit_without_returning(EXIT_FAILURE);
    return EXIT_FAILURE;
  }
}

}  // namespace bellows::node
