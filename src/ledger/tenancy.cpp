#include "ledger/tenancy.hpp"

#include "base/clock.hpp"
#include "base/hash.hpp"

namespace bellows::ledger {
namespace {

using nlohmann::json;

constexpr int kLeaseSeconds = 7 * 24 * 3600;
constexpr Seconds kRenewEvery = 3600;
constexpr std::uint64_t kWritesPerCompaction = 32;

json count_keys(const std::string& from, const std::string& to) {
  return {{"request_range",
           {{"key", to_base64(from)}, {"range_end", to_base64(to)}, {"count_only", true}}}};
}

}  // namespace

// Every node of the job derives the same lease, so there is only ever one. Its id must be positive.
Tenancy::Tenancy(Gateway& gateway, const std::string& job_id)
    : gateway_(gateway), lease_(std::to_string((hash_bytes(job_id) >> 1) | 1)) {}

bool Tenancy::hold_lease() {
  if (renewed_at_ && steady_seconds() < *renewed_at_ + kRenewEvery) return true;
  const auto renewal = gateway_.call("/v3/lease/keepalive", {{"ID", lease_}});
  if (!renewal) return false;
  const bool is_held = renewal->contains("TTL") ||
                       gateway_.call("/v3/lease/grant", {{"ID", lease_}, {"TTL", kLeaseSeconds}}) ||
                       gateway_.was_refused(Refusal::kFailedPrecondition);  // It exists by now.
  if (is_held) renewed_at_ = steady_seconds();
  return is_held;
}

void Tenancy::wrote(bool was_answered) {
  ++writes_;
  if (!was_answered) renewed_at_.reset();
}

void Tenancy::keep_house() {
  if (renewed_at_) hold_lease();
  if (writes_ >= kWritesPerCompaction) compact();
}

void Tenancy::end() {
  gateway_.call("/v3/lease/revoke", {{"ID", lease_}});
  renewed_at_.reset();
  compact();
}

// A site that will not let us count the other keys has other users.
void Tenancy::compact() {
  writes_ = 0;
  const std::string no_bound(1, '\0');
  const json around_ours = {count_keys(no_bound, "/bellows/"), count_keys("/bellows0", no_bound)};
  const auto answer = gateway_.call("/v3/kv/txn", {{"success", around_ours}});
  if (!answer || !answer->contains("responses")) return;
  for (const json& response : answer->at("responses")) {
    if (response.contains("/response_range/count"_json_pointer)) return;  // Zero is left out.
  }
  const auto revision = "/header/revision"_json_pointer;
  if (!answer->contains(revision)) return;
  gateway_.call("/v3/kv/compaction", {{"revision", answer->at(revision)}});
}

}  // namespace bellows::ledger
