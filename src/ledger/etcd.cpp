#include "ledger/etcd.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/hash.hpp"
#include "ledger/gateway.hpp"
#include "ledger/members.hpp"
#include "ledger/tenancy.hpp"

// A job has the keys `stamp` and `value`. What of a value is too long for one request is put first,
// in pieces under `tail/HASH/`, where it means nothing until the swap writes that folder's name
// into `tail`. All these sort from `stamp` to `value`, so one range gives them at one revision.
// Beacons lie outside it, under `beacon/`.
namespace bellows::ledger {

/// An entry as etcd has it, whoever wrote it.
struct Stored {
  Entry entry;
  std::string revision = "0";  ///< At which its stamp was written, if it was read and has one.
};

namespace {

using nlohmann::json;

// etcd refuses a request of more than 1.5 MiB, unless the site has said otherwise.
constexpr std::size_t kPieceBytes = 1 << 20;

json range(const std::string& from, const std::string& to) {
  return {{"key", to_base64(from)}, {"range_end", to_base64(to)}};
}

json all_keys(const std::string& prefix) {
  return range(prefix + "stamp", prefix + "value" + '\0');
}

json pair(const std::string& key, std::string_view value, const std::string& lease) {
  return {{"key", to_base64(key)}, {"value", to_base64(value)}, {"lease", lease}};
}

json stamp_is(const std::string& key, const std::string& stamp) {
  if (stamp.empty()) return {{"key", to_base64(key)}, {"target", "VERSION"}, {"version", 0}};
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"value", to_base64(stamp)}};
}

json revision_is(const std::string& key, const std::string& revision) {
  return {{"key", to_base64(key)}, {"target", "MOD"}, {"mod_revision", revision}};
}

json exists(const std::string& key) {
  return {{"key", to_base64(key)}, {"target", "VERSION"}, {"result", "GREATER"}, {"version", 0}};
}

/// Also deletes every other tail: the last value's, and any that a failed swap left behind.
json replace_entry(const std::string& prefix, const Entry& next, const std::string& tail,
                   const std::string& lease) {
  const auto head = std::string_view(next.value).substr(0, kPieceBytes);
  return json::array({{{"request_put", pair(prefix + "stamp", next.stamp, lease)}},
                      {{"request_put", pair(prefix + "tail", tail, lease)}},
                      {{"request_put", pair(prefix + "value", head, lease)}},
                      {{"request_delete_range", range(prefix + "tail/", tail)}},
                      {{"request_delete_range", range(tail + '~', prefix + "tail/~")}}});
}

// The gateway leaves out whatever is empty, zero or false.
std::optional<Stored> entry_in(const json& range, const std::string& prefix) {
  std::map<std::string, Bytes> values;
  std::string revision = "0";
  for (const json& pair : range.value("kvs", json::array())) {
    const std::optional<Bytes> key = from_base64(pair.value("key", ""));
    std::optional<Bytes> value = from_base64(pair.value("value", ""));
    if (!key || !value) return std::nullopt;
    if (*key == prefix + "stamp") revision = pair.value("mod_revision", "0");
    values[*key] = std::move(*value);
  }
  Entry entry{values[prefix + "stamp"], std::move(values[prefix + "value"])};
  const std::string tail = values[prefix + "tail"];
  for (const auto& [key, piece] : values) {
    if (!tail.empty() && key.starts_with(tail)) entry.value += piece;
  }
  return Stored{std::move(entry), revision};
}

// Calls the gateway, and has `interpret` find the entry in the answer.
template <class Interpret>
std::optional<Stored> ask(Gateway& gateway, const std::string& path, const json& request,
                          std::string& error, Interpret interpret) {
  const std::optional<json> answer = gateway.call(path, request);
  error = answer ? "etcd's answer is malformed" : gateway.error();
  if (!answer) return std::nullopt;
  try {
    return interpret(*answer);
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

std::string key_folder(const wire::Settings& settings) {
  return settings.etcd_user().empty() ? "/bellows/" : "/bellows/" + settings.etcd_user() + "/";
}

Secrets load_secrets(const std::filesystem::path& job, const wire::Settings& settings,
                     const net::Credentials& credentials) {
  return {Seal(credentials, settings.job_id()), load_login(job, settings), credentials};
}

Etcd::Etcd(const std::filesystem::path& job, const wire::Settings& settings)
    : Etcd(job, settings, load_secrets(job, settings, net::load_credentials(job))) {}

Etcd::Etcd(const std::filesystem::path& job, const wire::Settings& settings, const Secrets& secrets,
           std::shared_ptr<KnownMembers> known)
    : prefix_(key_folder(settings) + settings.job_id() + "/"), seal_(secrets.seal) {
  if (settings.etcd().empty()) {
    directory_ = std::make_shared<Directory>(job, std::move(known));
    gateway_ = std::make_unique<Gateway>(private_access(secrets.credentials, directory_));
  } else {
    gateway_ = std::make_unique<Gateway>(
        site_access({settings.etcd().begin(), settings.etcd().end()}, secrets.login));
    tenancy_ = std::make_unique<Tenancy>(*gateway_, settings.job_id());
  }
}

Etcd::~Etcd() = default;

void Etcd::hurry() {
  gateway_->hurry();
}

// etcd checks the rights for both branches of a transaction, and this one takes the first.
bool Etcd::try_access() {
  const json request = {{"success", json::array({{{"request_range", all_keys(prefix_)}}})},
                        {"failure", json::array({{{"request_delete_range", all_keys(prefix_)}}})}};
  const bool is_allowed = gateway_->call("/v3/kv/txn", request).has_value();
  error_ = gateway_->error();
  return is_allowed;
}

bool Etcd::was_denied() const {
  return gateway_->was_refused(Refusal::kInvalidArgument) ||
         gateway_->was_refused(Refusal::kPermissionDenied);
}

std::optional<Entry> Etcd::read() {
  auto stored = ask(*gateway_, "/v3/kv/range", all_keys(prefix_), error_,
                    [&](const json& answer) { return entry_in(answer, prefix_); });
  if (!tenancy_) return unless_replaced(std::move(stored));
  if (!stored) return std::nullopt;
  tenancy_->keep_house();
  return unsealed(stored->entry);
}

std::optional<Entry> Etcd::swap(const std::string& expected_stamp, const Entry& next) {
  if (!tenancy_) {
    auto stored = write(stamp_is(prefix_ + "stamp", expected_stamp), next);
    // For the caller's next try.
    if (gateway_->was_refused(Refusal::kResourceExhausted)) gateway_->make_room();
    return unless_replaced(std::move(stored));
  }
  if (!tenancy_->hold_lease()) {
    error_ = gateway_->error();
    return std::nullopt;
  }
  auto entry = swap_sealed(expected_stamp, next);
  tenancy_->wrote(entry.has_value());
  return entry;
}

std::optional<Entry> Etcd::swap_sealed(const std::string& expected_stamp, const Entry& next) {
  const Entry sealed{next.stamp, seal_.close(next.stamp, next.value)};
  auto stored = write(stamp_is(prefix_ + "stamp", expected_stamp), sealed);
  // The caller expects no entry, and a forgery counts as none. Still only one rival replaces it.
  if (stored && expected_stamp.empty() && unsealed(stored->entry).stamp.empty())
    stored = write(revision_is(prefix_ + "stamp", stored->revision), sealed);
  return stored ? std::optional(unsealed(stored->entry)) : std::nullopt;
}

Entry Etcd::unsealed(const Entry& entry) const {
  std::optional<Bytes> value = seal_.open(entry.stamp, entry.value);
  return value ? Entry{entry.stamp, std::move(*value)} : Entry{};
}

bool Etcd::put_beacon(const std::string& name, const Bytes& beacon) {
  const std::string key = fmt::format("{}beacon/{:016x}", prefix_, hash_bytes(name));
  bool is_done = false;
  if (beacon.empty()) {
    is_done = gateway_->call("/v3/kv/deleterange", {{"key", to_base64(key)}}).has_value();
  } else if (!tenancy_ || tenancy_->hold_lease()) {
    const std::string lease = tenancy_ ? tenancy_->lease() : "0";
    is_done = gateway_->call("/v3/kv/put", pair(key, seal_.close(key, beacon), lease)).has_value();
  }
  error_ = gateway_->error();
  if (tenancy_) tenancy_->wrote(is_done);
  if (!tenancy_ && gateway_->was_refused(Refusal::kResourceExhausted)) gateway_->make_room();
  return is_done;
}

std::optional<std::vector<Bytes>> Etcd::get_beacons() {
  std::vector<Bytes> beacons;
  const auto collect = [&](const json& answer) {
    for (const json& found : answer.value("kvs", json::array())) {
      auto beacon = seal_.open(from_base64(found.value("key", "")).value_or(""),
                               from_base64(found.value("value", "")).value_or(""));
      if (beacon) beacons.push_back(std::move(*beacon));
    }
    return std::optional(Stored{});
  };
  if (!ask(*gateway_, "/v3/kv/range", range(prefix_ + "beacon/", prefix_ + "beacon0"), error_,
           collect))
    return std::nullopt;
  return beacons;
}

void Etcd::erase() {
  if (tenancy_) tenancy_->end();
}

/// A member that was taken over may only have been paused, and then there are two ledgers. An
/// answer counts only if JOB still names its sender afterwards. That makes the two look like one
/// ledger that went back to an older state at the takeover, which the protocol copes with.
std::optional<Entry> Etcd::unless_replaced(std::optional<Stored> answer) {
  if (!answer) return std::nullopt;
  const std::string sender = gateway_->endpoint();
  if (!directory_->may_move(sender)) return std::move(answer->entry);
  const std::vector<Member> members = directory_->read();
  if (std::ranges::count(members, sender, &Member::client_url) > 0) return std::move(answer->entry);
  error_ = fmt::format("etcd at {} {}", sender,
                       members.empty() ? "may have been replaced: the job's folder cannot be read"
                                       : "has been replaced by another");
  gateway_->forget_endpoints();
  return std::nullopt;
}

// If the gateway repeats a swap that did take effect, the comparison fails and the range shows our
// own stamp, which is the right answer.
std::optional<Stored> Etcd::write(const json& condition, const Entry& next) {
  const std::string lease = tenancy_ ? tenancy_->lease() : "0";
  json conditions = json::array({condition});
  const std::string_view value = next.value;
  const std::string tail = fmt::format("{}tail/{:016x}/", prefix_, hash_bytes(value));
  for (std::size_t at = kPieceBytes; at < value.size(); at += kPieceBytes) {
    const std::string key = fmt::format("{}{:04}", tail, at / kPieceBytes);
    if (!gateway_->call("/v3/kv/put", pair(key, value.substr(at, kPieceBytes), lease))) {
      error_ = gateway_->error();
      return std::nullopt;
    }
    conditions.push_back(exists(key));
  }
  const json request = {{"compare", conditions},
                        {"success", replace_entry(prefix_, next, tail, lease)},
                        {"failure", json::array({{{"request_range", all_keys(prefix_)}}})}};
  return ask(*gateway_, "/v3/kv/txn", request, error_, [&](const json& answer) {
    if (answer.value("succeeded", false)) return std::optional(Stored{next});
    return entry_in(answer.at("responses").at(0).at("response_range"), prefix_);
  });
}

}  // namespace bellows::ledger
