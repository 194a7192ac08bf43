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
  if (last_.empty()) return keep(read_members(job_));
  // At most one thread is ever stuck in the disk.
  if (overdue_.valid()) return is_ready(overdue_, {}) ? keep(overdue_.get()) : last_;
  std::packaged_task read([job = job_] { return read_members(job); });
  auto reading = read.get_future();
  try {
    std::thread(std::move(read)).detach();
  } catch (const std::system_error&) {
    return keep(read_members(job_));
  }
  if (is_ready(reading, kPatience)) return keep(reading.get());
  overdue_ = std::move(reading);
  return last_;
}

/// A disk that fails gives an empty list.
const std::vector<Member>& Directory::keep(std::vector<Member> members) {
  if (!members.empty()) last_ = std::move(members);
  return last_;
}

}  // namespace bellows::ledger
