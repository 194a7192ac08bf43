// Every kernel ends with a look at the large inputs that are open, so that look must not wait.

#include "node/computation/input_watch.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <seccomp.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "node/computation/fence.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/temp_folder.hpp"

#ifdef __x86_64__
namespace bellows::node {
namespace {

/// A node's watch, with one large input open.
class Watching {
 public:
  Watching() {
    inputs_.set_not_kept({{input_, version_of(input_)}});
    inputs_.end_main();
    wire::Settings settings;
    settings.mutable_computation()->set_folder("program");
    settings.set_directory(folder_.path());
    const auto job = store::posix_disk(folder_.path());
    FileIndex::write(*job, settings);
    watch_.emplace(inputs_, job, settings);
    run_kernel();  // The first has more to do.
  }
  ~Watching() { close(descriptor_); }

  void run_kernel() {
    const grid::InCall call({.tile = 0});
    watch_->begin();
    watch_->end();
  }

  const std::string& input() const { return input_; }

 private:
  const testing::TempFolder folder_;
  const std::string input_ = folder_.path() / "survey";
  const int descriptor_ = syscall(SYS_openat, AT_FDCWD, input_.c_str(), O_CREAT, 0600);
  Inputs& inputs_ = *Inputs::of_process();
  std::optional<InputWatch> watch_;
};

thread_local std::function<void(long sixth)> on_look;
thread_local const Watching* trapped = nullptr;
/// As a fifth argument, which the system ignores, it lets a stat() past the trap.
constexpr long kPass = 0x5a55'1234'5678;

long bare_stat(long folder, const char* path, void* status, long flags) {
  return syscall(SYS_newfstatat, folder, path, status, flags, kPass) == 0 ? 0 : -errno;
}

void on_trap(int /*signal*/, siginfo_t* /*info*/, void* context) {
  auto& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* const path = reinterpret_cast<const char*>(registers[REG_RSI]);
  if (path == trapped->input()) on_look(registers[REG_R9]);
  registers[REG_RAX] = bare_stat(registers[REG_RDI], path,
                                 reinterpret_cast<void*>(registers[REG_RDX]), registers[REG_R10]);
}

/// Runs a kernel on this thread, which cannot be used for anything else afterwards. `look` is
/// called from within each stat() of the input, with that system call's sixth argument.
void run_trapped_kernel(Watching& watching, std::function<void(long)> look) {
  on_look = std::move(look);
  trapped = &watching;
  struct sigaction action{};
  action.sa_sigaction = on_trap;
  action.sa_flags = SA_SIGINFO;
  BELLOWS_CHECK(sigaction(SIGSYS, &action, nullptr) == 0);
  void* const filter = seccomp_init(SCMP_ACT_ALLOW);
  const scmp_arg_cmp has_no_pass{.arg = 4, .op = SCMP_CMP_NE, .datum_a = kPass};
  seccomp_rule_add_array(filter, SCMP_ACT_TRAP, SYS_newfstatat, 1, &has_no_pass);
  BELLOWS_CHECK(seccomp_load(filter) == 0);
  seccomp_release(filter);
  watching.run_kernel();
}

/// Only a process that begins with that variable records its inputs.
void expect_in_a_node(bool (*holds)(Watching&)) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  setenv(kKeptInputsVariable, "", 1);
  const auto exit_code = [holds] {
    alarm(120);  // Ends a deadlock.
    Watching watching;
    return holds(watching) ? 0 : 1;
  };
  EXPECT_EXIT(_exit(exit_code()), ::testing::ExitedWithCode(0), "");
  unsetenv(kKeptInputsVariable);
}

TEST(InputWatch, AKernelCanEndWhileAnotherThreadIsLookingAtTheInput) {
  expect_in_a_node([](Watching& watching) {
    std::atomic<bool> is_looking = false;
    std::atomic<bool> has_other_ended = false;
    const std::jthread slow([&] {
      run_trapped_kernel(watching, [&](long /*sixth*/) {
        is_looking = true;
        while (!has_other_ended) sched_yield();
      });
    });
    while (!is_looking) sched_yield();
    watching.run_kernel();
    return has_other_ended = true;
  });
}

TEST(InputWatch, TheLookIsNoCallThatTheFenceTraps) {
  expect_in_a_node([](Watching& watching) {
    bool holds = false;
    std::jthread([&] {
      run_trapped_kernel(watching, [&](long sixth) { holds = sixth == fence::kPass; });
    }).join();
    return holds;
  });
}

}  // namespace
}  // namespace bellows::node
#endif
