#include "ledger/etcd.hpp"

#include "ledger/gateway.hpp"

namespace bellows::ledger {
namespace {

using nlohmann::json;

Access access_for(const std::filesystem::path& job, const wire::Settings& settings) {
  if (settings.etcd().empty()) return private_access(job);
  return site_access({settings.etcd().begin(), settings.etcd().end()});
}

// Both keys in one range, so that they are of one revision.
json range_request(const std::string& stamp_key, const std::string& value_key) {
  return {{"key", to_base64(stamp_key)}, {"range_end", to_base64(value_key + '\0')}};
}

json put_request(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}

json stamp_is(const std::string& key, const std::string& stamp) {
  if (stamp.empty()) return {{"key", to_base64(key)}, {"target", "VERSION"}, {"version", 0}};
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"value", to_base64(stamp)}};
}

// The gateway leaves out whatever is empty, zero or false.
std::optional<Entry> entry_in(const json& range, const std::string& stamp_key,
                              const std::string& value_key) {
  Entry entry;
  for (const json& pair : range.value("kvs", json::array())) {
    const std::optional<Bytes> key = from_base64(pair.value("key", ""));
    const std::optional<Bytes> value = from_base64(pair.value("value", ""));
    if (!key || !value) return std::nullopt;
    if (key == stamp_key) entry.stamp = *value;
    if (key == value_key) entry.value = *value;
  }
  return entry;
}

// Calls the gateway, and has `interpret` find the entry in the answer.
template <class Interpret>
std::optional<Entry> ask(Gateway& gateway, const std::string& path, const json& request,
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

Etcd::Etcd(const std::filesystem::path& job, const wire::Settings& settings)
    : gateway_(std::make_unique<Gateway>(access_for(job, settings))),
      stamp_key_("/bellows/" + settings.job_id() + "/stamp"),
      value_key_("/bellows/" + settings.job_id() + "/value") {}

Etcd::~Etcd() = default;

std::optional<Entry> Etcd::read() {
  return ask(*gateway_, "/v3/kv/range", range_request(stamp_key_, value_key_), error_,
             [&](const json& answer) { return entry_in(answer, stamp_key_, value_key_); });
}

// If the gateway repeats a swap that did take effect, the comparison fails and the range shows our
// own stamp, which is the right answer.
std::optional<Entry> Etcd::swap(const std::string& expected_stamp, const Entry& next) {
  const json request = {
      {"compare", json::array({stamp_is(stamp_key_, expected_stamp)})},
      {"success",
       json::array({put_request(stamp_key_, next.stamp), put_request(value_key_, next.value)})},
      {"failure", json::array({{{"request_range", range_request(stamp_key_, value_key_)}}})}};
  return ask(*gateway_, "/v3/kv/txn", request, error_, [&](const json& answer) {
    if (answer.value("succeeded", false)) return std::optional(next);
    return entry_in(answer.at("responses").at(0).at("response_range"), stamp_key_, value_key_);
  });
}

}  // namespace bellows::ledger
