#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <string>
#include <vector>

#include "ledger/private_etcd.hpp"

namespace bellows::ledger {

/// A real etcd, which is killed when this goes.
class RunningMember {
 public:
  explicit RunningMember(const MemberOptions& options) : launch_(prepare_member(options)) {
    const std::vector<char*> command = c_strings(launch_.command);
    const std::vector<char*> environment{nullptr};
    pid_ = fork();
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execve(command[0], command.data(), environment.data());
    _exit(127);
  }
  ~RunningMember() {
    signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  RunningMember(const RunningMember&) = delete;
  RunningMember& operator=(const RunningMember&) = delete;

  void signal(int number) const {
    if (pid_ > 0) kill(pid_, number);
  }
  std::uint64_t heap_bytes() const {
    std::ifstream status("/proc/" + std::to_string(pid_) + "/status");
    std::string word;
    while (status >> word && word != "RssAnon:") continue;
    std::uint64_t kib = 0;
    status >> kib;
    return kib << 10;
  }
  const std::string& endpoint() const { return launch_.endpoint; }

 private:
  static std::vector<char*> c_strings(std::vector<std::string>& words) {
    std::vector<char*> pointers;
    for (std::string& word : words) pointers.push_back(word.data());
    pointers.push_back(nullptr);
    return pointers;
  }

  MemberLaunch launch_;
  pid_t pid_ = 0;
};

}  // namespace bellows::ledger
