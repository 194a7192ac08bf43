#include "node/computation/fence.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <exception>
#include <optional>

#include "base/own_data.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence_filter.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/inherited.hpp"
#include "node/computation/inputs.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/scratch_claims.hpp"
#include "node/computation/trapped_call.hpp"

// What a handler returns to. Debuggers and unwinders know a signal's frame by these very bytes.
extern "C" void bellows_return_from_trap();
__asm__(
    ".pushsection .text\n nop\n .type bellows_return_from_trap, @function\n"
    "bellows_return_from_trap:\n movq $15, %rax\n syscall\n.popsection");

namespace bellows::node::fence {
namespace {

using Line = std::array<char, 2048>;

/// In memory that the program's children share.
struct Refusal {
  std::atomic<bool> is_begun = false;
  std::atomic<bool> is_whole = false;
  Line line{};
};

struct State {
  pid_t process = 0;  ///< Zero until the fence is first raised.
  bool is_alone = false;
  bool is_wanted = false;
  std::atomic<bool> is_closed = false;
  std::atomic<bool> is_for_all_threads = false;
  Refusal* of_child = nullptr;
  std::atomic<void (*)(const char*)> report = nullptr;
  void (*end_copy)(const char*) = nullptr;
};
[[BELLOWS_OWN_DATA]] constinit State state;

thread_local bool has_filter = false;
thread_local bool has_filter_for_reads = false;
thread_local bool is_in_run = false;
thread_local bool may_only_read = false;

/// With neither, the call is made.
struct Verdict {
  int error = 0;  ///< It fails so, and the program goes on.
  std::string refusal = {};
  bool existed = false;
};

Verdict judge(const Trapped& trapped, const ChangingCall& call) {
  const Change change = trapped.change(call, call.name);
  if (change.folder == AT_FDCWD && *change.path == '\0') return {};
  const Inside inside;
  struct stat file{};
  const bool exists = fstatat(change.folder, change.path, &file, AT_EMPTY_PATH) == 0;
  if (exists && call.deed == Deed::kMakeFolder) return {EEXIST};

  std::string refusal;
  if (call.source.path != ChangingCall::kNone)
    refusal = refusal_of(trapped.change(call, call.source));
  if (refusal.empty()) refusal = refusal_of(change);
  if (refusal.empty()) return {.existed = exists};
  const bool has_second_try = may_only_read && (change.flags & O_ACCMODE) == O_RDWR &&
                              (change.flags & (O_TRUNC | O_EXCL)) == 0;
  if (has_second_try && exists) return {EROFS};
  if (has_second_try && (change.flags & O_CREAT) == 0) return {ENOENT};
  return {0, refusal};
}

long make_change(const Trapped& trapped, const ChangingCall& call) {
  const Inside inside;
  return private_files::change(trapped, call,
                               name_of(trapped.folder(call.name), trapped.path(call.name)));
}

long change_file(const Trapped& trapped, const ChangingCall& call) {
  const Change change = trapped.change(call, call.name);
  if (is_sanitizers(change.path)) return trapped.make();
  const Verdict verdict = judge(trapped, call);
  if (verdict.error != 0) return -verdict.error;
  if (!verdict.refusal.empty()) refuse(verdict.refusal.c_str());
  const long outcome = make_change(trapped, call);
  Inputs* const inputs = outcome < 0 ? nullptr : Inputs::of_process();
  if (inputs == nullptr) return outcome;
  if (call.source.path == ChangingCall::kNone) {
    inputs->changed(change, verdict.existed, outcome);
  } else {
    inputs->named_anew(trapped.change(call, call.source), change);
  }
  return outcome;
}

long read_file(const Trapped& trapped, const ReadingCall& call) {
  const long outcome = trapped.make();
  const std::string_view path = trapped.path(call.name);
  // An allocator reads these with its lock held.
  if (path.starts_with("/proc/") || path.starts_with("/sys/")) return outcome;
  if (path.empty() && call.kind != ReadingCall::Kind::kList) return outcome;  // As for fstat().
  if (Inputs* const inputs = Inputs::of_process())
    inputs->caught(call.kind, trapped.folder(call.name), trapped.path(call.name));
  return outcome;
}

long use_descriptor(Trapped& trapped, const DescriptorCall& call) {
  trapped.keep_sixth();
  if (!state.is_closed) return trapped.make();
  const auto descriptor = static_cast<int>(trapped.arguments[call.descriptor]);
  const bool is_inherited = holds_here() && inherited::is_reached_by(descriptor);
  if (is_inherited && call.changes_file()) {
    const Inside inside;
    const std::string refusal = refusal_of({Deed::kOpen, true, descriptor, "", O_WRONLY});
    if (!refusal.empty()) refuse(refusal.c_str());
  }
  return private_files::use(trapped, call, is_inherited);
}

scratch_claims::Use use_of(const Trapped& trapped, const ChangingCall& call) {
  using enum scratch_claims::Use;
  if (call.number == SYS_rmdir ||
      (call.number == SYS_unlinkat && (trapped.arguments[2] & AT_REMOVEDIR) != 0))
    return kRemoveFolder;
  if (call.deed == Deed::kMakeFolder) return kMakeFolder;
  return call.deed == Deed::kAlter ? kLook : kChange;
}

/// Leads the call past other calls' scratch. The result holds the paths that it is to be made on.
std::array<std::string, 2> keep_apart(Trapped& trapped) {
  using scratch_claims::Use;
  std::array<std::string, 2> places;
  const auto lead = [&](const ChangingCall::Name& name, Use use, std::string& place) {
    place = scratch_claims::place_of(trapped.folder(name), trapped.path(name), use);
    if (!place.empty()) trapped.lead(name, place.c_str());
  };
  if (const ChangingCall* const changing = trapped.changing()) {
    lead(changing->name, use_of(trapped, *changing), places[0]);
    lead(changing->source, changing->deed == Deed::kRename ? Use::kChange : Use::kLook, places[1]);
  } else if (const ReadingCall* const reading = find_reading_call(trapped.number)) {
    lead(reading->name, Use::kLook, places[0]);
  }
  return places;
}

long answer(Trapped trapped) {
  if (const auto* const call = find_descriptor_call(trapped.number))
    return use_descriptor(trapped, *call);
  const std::array<std::string, 2> places = keep_apart(trapped);
  const ChangingCall* const changing = trapped.changing();
  // An interpreter that runs alone starts threads that are not known to be the program's.
  if (!holds_here()) {
    const bool is_on_draft = changing != nullptr && state.is_closed && !Inside::flag() &&
                             is_draft(trapped.path(changing->name));
    return is_on_draft ? make_change(trapped, *changing) : trapped.make();
  }
  if (changing != nullptr) return change_file(trapped, *changing);
  if (const auto* const call = find_reading_call(trapped.number)) return read_file(trapped, *call);
  const int path = trapped.number == SYS_execve ? 0 : 1;
  return -refuse_command(trapped.at<const char*>(path), trapped.at<const char* const*>(path + 1));
}

/// The program's own call has caused it, so unlike other handlers this may use the heap.
void on_trap(int /*signal*/, siginfo_t* trap, void* context) {
  const int error = errno;
  if (trap->si_code > 0) {
    const long outcome = answer(Trapped(*trap, context));
    static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] = outcome;
  } else if (state.report == nullptr) {
    heed_children();
  }
  errno = error;
}

void take_traps() {
  divert(on_trap, SA_NODEFER | SA_RESTART);
  sigset_t trap;
  sigemptyset(&trap);
  sigaddset(&trap, SIGSYS);
  pthread_sigmask(SIG_UNBLOCK, &trap, nullptr);
}

void copy_as_one_line(const char* text, Line& line) {
  std::strncpy(line.data(), text, line.size() - 1);
  std::ranges::replace(line, '\n', ' ');
}

}  // namespace

void raise() {
  const Inside inside;
  if (state.process == 0) {
    state.process = getpid();
    state.is_alone = std::getenv(kKeptInputsVariable) == nullptr;
    state.is_wanted = read_rules(state.is_alone);
    void* const shared =
        mmap(nullptr, sizeof(Refusal), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) refuse("there is no memory for the program to start");
    state.of_child = new (shared) Refusal;
    inherited::note_descriptors();
    if (state.is_wanted) private_files::prepare(state.is_alone);
  }
  if (!state.is_wanted) return;
  if (!state.is_closed) enter_private_folder();
  state.is_closed = true;
  if (std::exchange(has_filter, true)) return;
  take_traps();
  const auto install_for = [](int one) {
    return install_filter_for({one, one + 1}, state.is_alone);
  };
  if (!install_filter(state.is_alone) ||
      !std::ranges::all_of(inherited::descriptors(), install_for)) {
    refuse(
        "this system refuses a seccomp filter, without which the program's files are not safe; "
        "allow seccomp, or run it alone with BELLOWS_UNCHECKED=fence");
  }
}

void hold_for_copy(const std::string& original, const std::string& own) {
  allow(own);
  set_reason("this job is a copy of " + original +
             ", and could spoil that one's files; write under $BELLOWS_FILES, or `bellows amend` "
             "the copy, in another folder or with other names for its outputs");
  state.is_for_all_threads = true;
}

Alone::Alone() : was_closed_(state.is_closed) {
  raise();
  state.process = getpid();  // A pool's worker may run a program of its own.
  private_files::adopt();
  is_in_run = true;
  set_own_work(Work::kRuntime);
}

Alone::~Alone() {
  heed_children();
  is_in_run = false;
  set_own_work(Work::kProgram);
  if (was_closed_ && std::uncaught_exceptions() > exceptions_) return;
  state.is_closed = false;
  restore_variables();
  if (state.is_wanted) keep_commands_clear_of_filter();
}

void watch_reads(bool inherits) {
  if (has_filter_for_reads || !state.is_closed || getpid() != state.process) return;
  has_filter_for_reads = true;
  const Inside inside;
  if (!inherits) install_filter_for_reads();
}

bool watches_reads() {
  return has_filter_for_reads;
}

std::optional<struct stat> status_of(const std::string& path) {
  struct stat status{};
  if (syscall(SYS_newfstatat, AT_FDCWD, path.c_str(), &status, 0, 0L, kPass) != 0)
    return std::nullopt;
  return status;
}

bool holds_here() {
  return state.is_closed && !Inside::flag() &&
         (own_work() == Work::kProgram || state.is_for_all_threads ||
          (state.is_alone && !is_in_run));
}

bool has_filter_after_run() {
  return state.is_alone && state.is_wanted && !state.is_closed;
}

void end_process(int exit_code) {
  for (;;) syscall(SYS_exit_group, exit_code);
}

void refuse(const char* line) {
  if (state.end_copy != nullptr) state.end_copy(line);
  if (getpid() != state.process) {
    if (!state.of_child->is_begun.exchange(true)) {
      copy_as_one_line(line, state.of_child->line);
      state.of_child->is_whole = true;
    }
    if (state.report == nullptr) kill(state.process, SIGSYS);
    end_process(EXIT_FAILURE);
  }
  Line whole{};
  copy_as_one_line(line, whole);
  [[BELLOWS_OWN_DATA]] static std::atomic<pid_t> first_thread = 0;
  pid_t first = 0;
  if (const auto report = state.report.load()) {
    report(whole.data());
  } else if (first_thread.compare_exchange_strong(first, gettid()) || first == gettid()) {
    // A child's signal may come as this thread is already here.
    if (first == 0) dprintf(STDERR_FILENO, "bellows: %s\n", whole.data());
    if (ftrylockfile(stdout) == 0) fflush_unlocked(stdout);
    remove_private_folder();
    end_process(EXIT_FAILURE);
  }
  for (;;) pause();
}

int refuse_command(const char* path, const char* const* words) {
  if (is_inquiry(words)) return EACCES;
  Line line;
  explain_command(path, words, line.data(), line.size());
  refuse(line.data());
}

void report_to(void (*report)(const char* line)) {
  state.report = report;
}

void heed_children() {
  if (state.of_child != nullptr && state.of_child->is_whole) refuse(state.of_child->line.data());
}

MayOnlyRead::MayOnlyRead(bool is_so) : was_(std::exchange(may_only_read, is_so)) {}

MayOnlyRead::~MayOnlyRead() {
  may_only_read = was_;
}

bool MayOnlyRead::is_so() {
  return may_only_read;
}

// By a bare call, which also keeps a sanitizer from putting the handler off.
void divert(void (*handler)(int, siginfo_t*, void*), int flags) {
  constexpr std::uint64_t kHasRestorer = 0x04000000;
  const struct {
    void (*handler)(int, siginfo_t*, void*);
    std::uint64_t flags;
    void (*restorer)();
    std::uint64_t mask;
  } action{handler, flags | SA_SIGINFO | kHasRestorer, bellows_return_from_trap, 0};
  syscall(SYS_rt_sigaction, SIGSYS, &action, nullptr, sizeof action.mask, 0L, kPass);
}

void end_copy_by(void (*end)(const char* line)) {
  state.end_copy = end;
}

std::string refusal_for(const siginfo_t& trap, const void* context) {
  if (!holds_here()) return "";
  const Trapped trapped(trap, context);
  const ChangingCall* const call = trapped.changing();
  return call == nullptr ? "" : judge(trapped, *call).refusal;
}

}  // namespace bellows::node::fence
