#include "ledger/directory.hpp"

#include <chrono>
#include <system_error>
#include <thread>

namespace bellows::ledger {
namespace {

constexpr std::chrono::seconds kPatience{3};

bool is_ready(const std::future<std::vector<Member>>& reading, std::chrono::seconds within) {
  return reading.wait_for(within) == std::future_status::ready;
}

}  // namespace

std::vector<Member> Directory::members() {
  if (!last_) return last_.emplace(read_members(job_));
  // At most one thread is ever stuck in the disk.
  if (overdue_.valid() && !is_ready(overdue_, {})) return *last_;
  std::packaged_task read([job = job_] { return read_members(job); });
  auto reading = read.get_future();
  try {
    std::thread(std::move(read)).detach();
  } catch (const std::system_error&) {
    return last_.emplace(read_members(job_));
  }
  if (is_ready(reading, kPatience)) return last_.emplace(reading.get());
  overdue_ = std::move(reading);
  return *last_;
}

}  // namespace bellows::ledger
