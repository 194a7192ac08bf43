#include "ledger/directory.hpp"

#include <algorithm>
#include <chrono>
#include <system_error>
#include <thread>
#include <utility>

namespace bellows::ledger {
namespace {

/// As long as etcd itself is given, in two attempts.
constexpr std::chrono::seconds kPatience{3};

bool is_ready(const std::future<std::vector<Member>>& reading, std::chrono::seconds within) {
  return reading.wait_for(within) == std::future_status::ready;
}

}  // namespace

std::vector<Member> KnownMembers::update(std::vector<Member> found) {
  const std::scoped_lock lock(mutex_);
  if (!found.empty()) members_ = std::move(found);
  return members_;
}

Directory::Directory(std::filesystem::path job, std::shared_ptr<KnownMembers> known)
    : job_(std::move(job)),
      known_(known ? std::move(known) : std::make_shared<KnownMembers>()),
      last_(known_->update({})) {
  if (last_.empty()) last_ = known_->update(read_members(job_));
}

std::vector<Member> Directory::read() {
  // At most one thread is ever stuck in the disk.
  if (reading_.valid() && !is_ready(reading_, {})) return {};
  std::packaged_task read([job = job_] { return read_members(job); });
  reading_ = read.get_future();
  try {
    std::thread(std::move(read)).detach();
  } catch (const std::system_error&) {
    return read_members(job_);
  }
  return is_ready(reading_, kPatience) ? reading_.get() : std::vector<Member>();
}

const std::vector<Member>& Directory::last_known() {
  last_ = known_->update(read());
  return last_;
}

bool Directory::may_move(const std::string& client_url) const {
  const auto member = std::ranges::find(last_, client_url, &Member::client_url);
  return member != last_.end() && member->may_move;
}

}  // namespace bellows::ledger
