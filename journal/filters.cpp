// Compares two kinds of seccomp filter for watching a thread's file calls.
// g++ -O2 -std=c++20 filters.cpp -lseccomp && for kind in none trap notify; do ./a.out $kind; done

#include <fcntl.h>
#include <seccomp.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <string>
#include <thread>

constexpr long kPass = 0x5eccb1;  // In the sixth argument, which openat() does not use.

void on_trap(int, siginfo_t*, void* context) {
  auto* const r = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  r[REG_RAX] = syscall(SYS_openat, r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10], 0, kPass);
}

void serve(std::future<int> given) {
  const int listener = given.get();
  seccomp_notif* request = nullptr;
  seccomp_notif_resp* response = nullptr;
  seccomp_notify_alloc(&request, &response);
  for (; seccomp_notify_receive(listener, request) == 0; *request = {}) {
    *response = {request->id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    seccomp_notify_respond(listener, response);
  }
}

double microseconds(auto call) {
  const auto began = std::chrono::steady_clock::now();
  for (int count = 0; count < 20000; ++count) call();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count() * 50;
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  std::promise<int> listener;
  if (kind == "notify") std::thread(serve, listener.get_future()).detach();
  struct sigaction action{};
  action.sa_sigaction = on_trap;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSYS, &action, nullptr);
  void* const filter = seccomp_init(SCMP_ACT_ALLOW);
  const scmp_arg_cmp lacks_pass{5, SCMP_CMP_NE, kPass, 0};
  seccomp_rule_add_array(filter, kind == "trap" ? SCMP_ACT_TRAP : SCMP_ACT_NOTIFY, SYS_openat, 1,
                         &lacks_pass);
  if (kind != "none") seccomp_load(filter);
  listener.set_value(seccomp_notify_fd(filter));
  std::printf("%s: open_us=%.2f", argv[1], microseconds([] { close(open("/dev/null", 0)); }));
  std::printf(" other_us=%.3f", microseconds(getppid));
  std::printf(" system=%d", std::system("cat /dev/null"));
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  std::printf(" with_signals_blocked=%d\n", close(open("/dev/null", 0)));
}
