#include "ledger/gateway.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"

namespace bellows::ledger {
namespace {

// A request that reaches etcd during an election can hang long after the election is over, so it is
// better to give up early and ask again.
constexpr Seconds kPatience = 1.5;
// But without an election it waits for etcd's disk, and to ask again only adds a sync to the queue.
constexpr long kLongestAttemptMilliseconds = 30'000;
constexpr long kProbeMilliseconds = 500;
constexpr int kPollMilliseconds = 50;
constexpr Seconds kNoNewAttemptAfter = 2 * kPatience + 1;
constexpr std::size_t kMaxAnswerBytes = std::size_t{32} << 20;
constexpr const char* kAlarms = "/v3/maintenance/alarm";
constexpr const char* kAuthenticate = "/v3/auth/authenticate";
// To check a password is slow by design, and hundreds of nodes may have the same wrong one.
constexpr Seconds kBetweenRefusedLogins = 30;

std::size_t collect(char* data, std::size_t, std::size_t size, void* target) {
  std::string& answer = *static_cast<std::string*>(target);
  if (answer.size() + size > kMaxAnswerBytes) return 0;
  answer.append(data, size);
  return size;
}

bool is_write(const std::string& path) {
  return path == "/v3/kv/txn" || path == "/v3/kv/put";
}

/// Counts etcd's elections. Empty if this is no answer of etcd's.
std::string raft_term(const nlohmann::json& answer) {
  const nlohmann::json::json_pointer term("/header/raft_term");
  return answer.contains(term) ? answer.at(term).dump() : "";
}

/// The code and the reason in an answer that is no success.
std::pair<Refusal, std::string> refusal_in(const nlohmann::json& answer, const std::string& text,
                                           long http_status) try {
  // A stream wraps its error, and before etcd 3.6 has another name for the code.
  const bool is_wrapped = answer.contains("error") && answer.at("error").is_object();
  const nlohmann::json& error = is_wrapped ? answer.at("error") : answer;
  return {error.value("code", error.value("grpc_code", Refusal::kUnknown)), error.at("message")};
} catch (const nlohmann::json::exception&) {
  constexpr std::size_t kMostQuoted = 200;
  std::string quoted = text.substr(0, kMostQuoted);
  quoted.erase(std::ranges::find_if(quoted, [](char c) { return c < ' ' || c > '~'; }),
               quoted.end());
  return {Refusal::kNone, fmt::format("unexpected answer (HTTP {}) '{}'", http_status, quoted)};
}

/// A token that has expired is `unauthenticated`. One from before a change of users, or none where
/// one is needed, has a code that other errors have too.
bool may_need_login(Refusal refusal) {
  return refusal == Refusal::kUnauthenticated || refusal == Refusal::kInvalidArgument ||
         refusal == Refusal::kUnknown;
}

/// How many it has got through. Each takes a round trip, and so has a patience of its own.
int stages_of_connecting(CURL* curl) {
  int done = 0;
  for (const CURLINFO stage : {CURLINFO_CONNECT_TIME_T, CURLINFO_APPCONNECT_TIME_T}) {
    curl_off_t at = 0;
    if (curl_easy_getinfo(curl, stage, &at) == CURLE_OK && at > 0) ++done;
  }
  return done;
}

CURL* make_curl() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  return started == CURLE_OK ? curl_easy_init() : nullptr;
}

/// Given a path, curl reads the file for each new connection. The job's own credentials are on the
/// shared disk, which may hang, so they are held in memory. A site's may be renewed, and are not.
void set_file(CURL* curl, CURLoption by_path, CURLoption by_content, const net::Credentials& files,
              const std::filesystem::path& path) {
  if (path.empty()) return;
  std::string content = files.held.contains(path) ? files.text_of(path) : "";
  curl_blob blob{content.data(), content.size(), CURL_BLOB_COPY};
  if (content.empty() || curl_easy_setopt(curl, by_content, &blob) != CURLE_OK)
    curl_easy_setopt(curl, by_path, path.c_str());
}

}  // namespace

Access private_access(const std::filesystem::path& job) {
  return private_access(net::load_credentials(job), std::make_shared<Directory>(job));
}

Access private_access(net::Credentials credentials, std::shared_ptr<Directory> directory) {
  const auto endpoints = [directory = std::move(directory)] {
    std::vector<std::string> urls;
    for (const Member& member : directory->last_known()) urls.push_back(member.client_url);
    return urls;
  };
  return {endpoints, std::move(credentials), true};
}

Access site_access(std::vector<std::string> urls, Login login) {
  for (std::string& url : urls) {
    while (url.ends_with('/')) url.pop_back();
  }
  return {[urls = std::move(urls)] { return urls; },
          {variable("ETCDCTL_CACERT"), variable("ETCDCTL_CERT"), variable("ETCDCTL_KEY")},
          false,
          std::move(login)};
}

Gateway::Gateway(Access access)
    : access_(std::move(access)),
      headers_(nullptr, curl_slist_free_all),
      curl_(make_curl(), curl_easy_cleanup),
      transfers_(curl_multi_init(), curl_multi_cleanup) {
  if (!curl_ || !transfers_) throw Error("cannot set up a connection to the ledger: out of memory");
  set_token(std::nullopt);
  CURL* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, kLongestAttemptMilliseconds);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, collect);

  const net::Credentials& files = access_.credentials;
  if (access_.own_authority) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  set_file(curl, CURLOPT_CAINFO, CURLOPT_CAINFO_BLOB, files, files.authority);
  set_file(curl, CURLOPT_SSLCERT, CURLOPT_SSLCERT_BLOB, files, files.certificate);
  set_file(curl, CURLOPT_SSLKEY, CURLOPT_SSLKEY_BLOB, files, files.key);
}

std::optional<nlohmann::json> Gateway::call(const std::string& path,
                                            const nlohmann::json& request) {
  if (endpoints_.empty()) endpoints_ = access_.endpoints();
  if (endpoints_.empty()) error_ = "the job has no ledger; start one with `bellows ledger`";

  refusals_.clear();
  const std::string body = request.dump();
  const Seconds give_up = steady_seconds() + kNoNewAttemptAfter - (is_hurried_ ? kPatience : 0);
  for (std::size_t tried = 0; tried < endpoints_.size(); ++tried) {
    if (auto answer = post_as_user(endpoint(), path, body)) return answer;
    ++current_;
    if (steady_seconds() > give_up) break;
  }
  endpoints_.clear();
  return std::nullopt;
}

void Gateway::make_room() try {
  const auto raised = call(kAlarms, {{"action", "GET"}});
  if (!raised) return;
  auto alarms = raised->value("alarms", std::vector<nlohmann::json>());
  std::erase_if(alarms, [](const auto& alarm) { return alarm.at("alarm") != "NOSPACE"; });
  const auto now = alarms.empty() ? std::nullopt : call("/v3/kv/range", {{"key", to_base64("/")}});
  if (!now) return;
  call("/v3/kv/compaction", {{"revision", now->at("header").at("revision")}, {"physical", true}});
  // The quota is for each member's file, which only this makes smaller.
  for (const std::string& member : access_.endpoints())
    post(member, "/v3/maintenance/defragment", "{}");
  for (nlohmann::json& alarm : alarms) {
    alarm["action"] = "DEACTIVATE";
    call(kAlarms, alarm);
  }
} catch (const nlohmann::json::exception&) {
  return;
}

std::string Gateway::endpoint() const {
  return endpoints_.empty() ? "" : endpoints_[current_ % endpoints_.size()];
}

std::optional<nlohmann::json> Gateway::post_as_user(const std::string& endpoint,
                                                    const std::string& path,
                                                    const std::string& body) {
  if (access_.login.user.empty()) return post(endpoint, path, body);
  if (token_) {
    auto answer = post(endpoint, path, body);
    if (answer || !may_need_login(last_refusal_)) return answer;
  }
  return log_in(endpoint) ? post(endpoint, path, body) : std::nullopt;
}

bool Gateway::log_in(const std::string& endpoint) {
  set_token(std::nullopt);
  if (!has_password_to_try()) return false;
  const Login& login = access_.login;
  const nlohmann::json request = {{"name", login.user}, {"password", login.password}};
  auto answer = post(endpoint, kAuthenticate, request.dump());
  if (answer && (*answer)["token"].is_string()) {
    set_token((*answer)["token"].get<std::string>());
  } else if (last_refusal_ == Refusal::kFailedPrecondition) {
    set_token("");  // The site has turned authentication off.
  } else if (last_refusal_ == Refusal::kInvalidArgument) {
    next_login_ = steady_seconds() + kBetweenRefusedLogins;
    login_error_ = error_;
  }
  if (token_) login_error_.clear();
  return token_.has_value();
}

/// The password's file is on the shared disk, which may hang. So it is read only for want of a
/// password that works.
bool Gateway::has_password_to_try() try {
  Login& login = access_.login;
  if (!login.password.empty() && login_error_.empty()) return true;
  const std::string refused = std::exchange(login.password, read_kept_password(login.file));
  if (login.password != refused) login_error_.clear();
  if (login_error_.empty() || steady_seconds() >= next_login_) return true;
  error_ = login_error_;
  return false;
} catch (const Error& error) {
  error_ = error.what();
  return false;
}

void Gateway::set_token(std::optional<std::string> token) {
  token_ = std::move(token);
  // The second makes a member that is cut off say so at once; the third saves a round trip.
  std::vector<std::string> headers{"Content-Type: application/json",
                                   "Grpc-Metadata-hasleader: true", "Expect:"};
  if (token_ && !token_->empty()) headers.push_back("Authorization: " + *token_);
  headers_.reset();
  for (const std::string& header : headers)
    headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
  curl_easy_setopt(curl_.get(), CURLOPT_HTTPHEADER, headers_.get());
}

std::optional<nlohmann::json> Gateway::post(const std::string& endpoint, const std::string& path,
                                            const std::string& body) {
  CURL* curl = curl_.get();
  std::string text;
  curl_easy_setopt(curl, CURLOPT_URL, (endpoint + path).c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.data());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &text);
  if (endpoint != last_endpoint_) raft_term_.clear();
  last_endpoint_ = endpoint;
  last_refusal_ = Refusal::kNone;
  // Whoever only looks, and has never heard from this member, is better served by the next.
  // A login may be queued behind those of all other nodes.
  const bool may_wait =
      is_write(path) || ((!raft_term_.empty() || path == kAuthenticate) && !is_hurried_);
  if (const CURLcode code = perform(may_wait); code != CURLE_OK) {
    raft_term_.clear();
    error_ = fmt::format("etcd at {}: {}", endpoint, curl_easy_strerror(code));
    return std::nullopt;
  }
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  nlohmann::json answer = nlohmann::json::parse(text, nullptr, false);
  if (answer.contains("result")) answer = nlohmann::json(answer["result"]);  // From a stream.
  raft_term_ = raft_term(answer);
  // Every answer about keys has a header. Without one, silence about a key must not be believed.
  if (status == 200 && (answer.contains("header") || path == kAlarms)) return answer;
  const auto [refusal, why] = refusal_in(answer, text, status);
  last_refusal_ = refusal;
  refusals_.insert(refusal);
  error_ = fmt::format("etcd at {}: {}", endpoint, why);
  return std::nullopt;
}

CURLcode Gateway::perform(bool may_wait_for_disk) {
  CURLM* transfers = transfers_.get();
  if (curl_multi_add_handle(transfers, curl_.get()) != CURLM_OK) return CURLE_OUT_OF_MEMORY;
  Seconds give_up = steady_seconds() + kPatience;
  int running = 0;
  int stages = 0;
  while (curl_multi_perform(transfers, &running) == CURLM_OK && running > 0) {
    if (const int done = stages_of_connecting(curl_.get()); std::exchange(stages, done) < done)
      give_up = steady_seconds() + kPatience;
    if (steady_seconds() >= give_up) {
      if (!may_wait_for_disk || !is_only_slow()) break;
      give_up = steady_seconds() + kPatience;
    }
    curl_multi_poll(transfers, nullptr, 0, kPollMilliseconds, nullptr);
  }
  const CURLMsg* done = curl_multi_info_read(transfers, &running);
  const CURLcode code = done != nullptr ? done->data.result : CURLE_OPERATION_TIMEDOUT;
  curl_multi_remove_handle(transfers, curl_.get());
  return code;
}

/// The member lives, and has the leader that it had. It can tell that without its disk.
bool Gateway::is_only_slow() {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> probe(curl_easy_duphandle(curl_.get()),
                                                                  curl_easy_cleanup);
  if (!probe) return false;
  std::string text;
  curl_easy_setopt(probe.get(), CURLOPT_URL, (last_endpoint_ + "/v3/maintenance/status").c_str());
  curl_easy_setopt(probe.get(), CURLOPT_POSTFIELDS, "{}");
  curl_easy_setopt(probe.get(), CURLOPT_POSTFIELDSIZE, 2L);
  curl_easy_setopt(probe.get(), CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(probe.get(), CURLOPT_TIMEOUT_MS, kProbeMilliseconds);
  if (curl_easy_perform(probe.get()) != CURLE_OK) return false;
  const auto status = nlohmann::json::parse(text, nullptr, false);
  // etcd asks who we are only after it has found that it has a leader.
  if (may_need_login(refusal_in(status, text, 0).first)) return true;
  if (raft_term_.empty()) raft_term_ = raft_term(status);
  return status.contains("leader") && raft_term(status) == raft_term_;
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::optional<Bytes> from_base64(std::string_view text) {
  if (text.size() % 4 != 0) return std::nullopt;
  Bytes bytes(text.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : (text.ends_with('=') ? 1 : 0);
  if (size < padding) return std::nullopt;
  bytes.resize(size - padding);
  return bytes;
}

}  // namespace bellows::ledger
