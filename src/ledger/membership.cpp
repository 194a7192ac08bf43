#include "ledger/membership.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "ledger/founding.hpp"
#include "ledger/gateway.hpp"

namespace bellows::ledger {
namespace {

using nlohmann::json;

// etcd refuses a change of members until those that it has have been in touch for five seconds.
constexpr Seconds kPatience = 60;
constexpr Seconds kRetryAfter = 0.2;
// A member that is listed may have no vote, so the ledger must also have been silent so long.
constexpr Seconds kSilenceBeforeFounding = 10;

/// A member as etcd itself knows it.
struct Enrolled {
  json id;
  std::string name;  ///< Empty until it has started.
  std::string peer_url;
  bool is_learner = false;  ///< It has no vote yet.
};

std::optional<std::vector<Enrolled>> list_enrolled(Gateway& gateway) {
  const auto answer = gateway.call("/v3/cluster/member/list", json::object());
  if (!answer) return std::nullopt;
  std::vector<Enrolled> enrolled;
  for (const json& entry : answer->at("members")) {
    enrolled.push_back({entry.at("ID"), entry.value("name", ""), entry.at("peerURLs").at(0),
                        entry.value("isLearner", false)});
  }
  return enrolled;
}

// etcd wants a name for each member, but learns the real ones from the members themselves.
std::string initial_cluster(const std::vector<Enrolled>& enrolled, const Member& member) {
  std::string cluster = member.name + "=" + member.peer_url;
  for (const Enrolled& other : enrolled) {
    if (other.peer_url == member.peer_url) continue;
    cluster += fmt::format(",{}={}", other.id.get<std::string>(), other.peer_url);
  }
  return cluster;
}

// Takes the next step toward enrolment, and gives the cluster once there is none left. Each step is
// chosen from what etcd says, so one that got no answer does no harm.
std::optional<std::string> try_to_enrol(Gateway& gateway, const Member& member,
                                        std::map<json, Seconds>& learners_since) {
  const auto enrolled = list_enrolled(gateway);
  if (!enrolled) return std::nullopt;
  const auto found = std::ranges::find_if(*enrolled, [&](const Enrolled& entry) {
    return entry.name == member.name || entry.peer_url == member.peer_url;
  });
  const auto learner = std::ranges::find_if(*enrolled, &Enrolled::is_learner);
  if (found == enrolled->end() && learner != enrolled->end()) {
    // etcd takes one at a time, and that one may have failed to start.
    const Seconds since = learners_since.try_emplace(learner->id, steady_seconds()).first->second;
    if (steady_seconds() > since + kPatience / 2)
      gateway.call("/v3/cluster/member/remove", {{"ID", learner->id}});
  } else if (found == enrolled->end()) {
    gateway.call("/v3/cluster/member/add",
                 {{"peerURLs", json::array({member.peer_url})}, {"isLearner", true}});
  } else if (!found->name.empty()) {
    gateway.call("/v3/cluster/member/remove", {{"ID", found->id}});
  } else {
    return initial_cluster(*enrolled, member);
  }
  return std::nullopt;
}

/// Tells which foundings a member was enrolled in, as its data does, but outlasts that data.
std::filesystem::path enrolments_of(const std::filesystem::path& job, const Member& member) {
  return ledger_folder(job) / (member.name + ".enrolled");
}

void note_enrolment(const std::filesystem::path& job, const Member& member,
                    std::uint64_t founding) try {
  note_founding(enrolments_of(job, member), founding);
} catch (const std::exception&) {
  return;  // A full disk must not keep it out of the ledger.
}

bool is_half_wiped(const std::filesystem::path& job, const std::vector<Member>& members) {
  const auto wiped = std::ranges::count_if(
      members, [&](const Member& member) { return is_wiped(job, member.name); });
  return wiped > 0 && 2 * wiped >= std::ssize(members);
}

/// JOB says who the members are, since one that has restarted without a quorum answers no client.
/// One that the last founding never had cannot vote. It can still help to replace a founder that
/// has died before it enrolled anybody.
bool has_lost_its_majority(Gateway& gateway, const std::filesystem::path& job) {
  const std::vector<Member> listed = read_members(job);
  std::vector<Member> enrolled = listed;
  std::erase_if(enrolled, [&](const Member& it) { return is_bygone(job, enrolments_of(job, it)); });
  return (is_half_wiped(job, listed) || is_half_wiped(job, enrolled)) &&
         !gateway.call("/v3/kv/range", {{"key", to_base64("/bellows")}});
}

}  // namespace

Enrolment enrol(const std::filesystem::path& job, const Member& member) {
  Gateway gateway(private_access(job));
  const Seconds give_up = steady_seconds() + kPatience;
  std::map<json, Seconds> learners_since;
  Seconds had_hope_at = steady_seconds();
  for (std::uint64_t founding = 0; steady_seconds() < give_up;) {
    const std::uint64_t earlier = std::exchange(founding, last_founding(job));
    if (auto cluster = try_to_enrol(gateway, member, learners_since)) {
      note_enrolment(job, member, founding);
      return {founding, std::move(cluster)};
    }
    if (founding != earlier || !has_lost_its_majority(gateway, job)) had_hope_at = steady_seconds();
    if (steady_seconds() > had_hope_at + kSilenceBeforeFounding &&
        claim_founding(job, founding + 1)) {
      note_enrolment(job, member, founding + 1);
      return {founding + 1, std::nullopt};
    }
    sleep_for(kRetryAfter);
  }
  throw Error(
      "cannot add '{}' to the ledger ({}); start its other members first, or if they are "
      "gone delete JOB/ledger",
      member.name, gateway.error());
}

bool try_to_promote(const std::filesystem::path& job, const std::string& endpoint) {
  const std::vector<Member> published = read_members(job);
  const auto member = std::ranges::find(published, endpoint, &Member::client_url);
  if (published.size() < 2 || member == published.end()) return true;
  Gateway gateway(private_access(job));
  for (const Enrolled& entry : list_enrolled(gateway).value_or(std::vector<Enrolled>())) {
    if (entry.name != member->name) continue;
    return !entry.is_learner || gateway.call("/v3/cluster/member/promote", {{"ID", entry.id}});
  }
  return false;
}

void update_peer_urls(const std::filesystem::path& job) {
  Gateway gateway(private_access(job));
  const std::vector<Member> published = read_members(job);
  for (const Enrolled& entry : list_enrolled(gateway).value_or(std::vector<Enrolled>())) {
    const auto member = std::ranges::find(published, entry.name, &Member::name);
    if (member == published.end() || member->peer_url == entry.peer_url) continue;
    gateway.call("/v3/cluster/member/update",
                 {{"ID", entry.id}, {"peerURLs", json::array({member->peer_url})}});
  }
}

}  // namespace bellows::ledger
