#include "node/machine.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "node/address_space.hpp"
#include "node/cgroup.hpp"
#include "node/resources.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// Containers may share both a host name and a pid, so in one the name tells of the container too.
std::string default_name() {
  constexpr const char* kMachinesOwnPids = "pid:[4026531836]";  // Fixed in the kernel.
  std::error_code unknown;
  std::string name = fmt::format("{}-{}", host_name(), getpid());
  if (fs::read_symlink("/proc/self/ns/pid", unknown) == kMachinesOwnPids) return name;
  return fmt::format("{}-{:08x}", name, static_cast<std::uint32_t>(pid_space()));
}

}  // namespace

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string boot_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
}

std::uint32_t usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(1U, std::thread::hardware_concurrency());
}

std::uint32_t granted_cores() {
  return std::min(usable_cores(), cgroup_limits().cores);
}

Options with_defaults(Options options) {
  if (options.name.empty()) options.name = default_name();
  if (options.threads == 0) options.threads = granted_cores();
  if (options.lanes == 0) options.lanes = std::min(options.threads, kMostLanes);
  const std::uint64_t limit = cgroup_limits().memory_bytes;
  std::uint64_t& allowance = options.memory_allowance_bytes;
  if (allowance == 0) allowance = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  allowance = std::min(allowance, limit);
  options.memory_bytes =
      options.memory_bytes == 0 ? allowance : std::min(options.memory_bytes, limit);
  // Each process has this one to itself, so it is no part of the allowance that nodes share.
  if (const auto space = space_limit()) {
    options.memory_bytes =
        std::min(options.memory_bytes, memory_within(*space, options.threads + options.lanes));
  }
  if (options.scratch.empty()) options.scratch = default_scratch();
  return options;
}

Seconds process_age() {
  constexpr int kFieldsBeforeStart = 19;  // After the name, which may itself hold spaces.
  std::string line;
  std::getline(std::ifstream("/proc/self/stat") >> std::ws, line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeStart; ++field) fields >> skipped;
  double start_ticks = 0;
  Seconds uptime = 0;
  if (!(fields >> start_ticks) || !(std::ifstream("/proc/uptime") >> uptime)) return 0;
  return std::max(0.0, uptime - start_ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

std::uint64_t resident_bytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
}

std::uint64_t pid_space() {
  static const std::uint64_t kSpace = [] {
    std::error_code unknown;
    const fs::path pids = fs::read_symlink("/proc/self/ns/pid", unknown);
    if (unknown || boot_id().empty()) return 0UL;
    return hash_bytes(boot_id() + pids.string());
  }();
  return kSpace;
}

bool has_exited(std::uint32_t pid) {
  pollfd process{.fd = static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), .events = POLLIN};
  if (process.fd < 0) return kill(static_cast<pid_t>(pid), 0) != 0 && errno == ESRCH;
  const bool is_over = poll(&process, 1, 0) == 1;
  close(process.fd);
  return is_over;
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace bellows::node
