#pragma once

#include <curl/curl.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "ledger/directory.hpp"
#include "ledger/login.hpp"
#include "net/credentials.hpp"

namespace bellows::ledger {

/// Where an etcd is, and how to prove who we are.
struct Access {
  /// Gives the members' URLs. Asked again after a failure.
  std::function<std::vector<std::string>()> endpoints;
  net::Credentials credentials;  ///< Any of the paths may be empty.
  bool own_authority = false;    ///< Trust no other, not even the system's.
  Login login = {};
};

/// gRPC's codes for a refusal, as far as they matter here. etcd's words for them differ between its
/// versions.
enum class Refusal : std::uint8_t {
  kNone = 0,
  kUnknown = 2,
  kInvalidArgument = 3,
  kPermissionDenied = 7,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kUnauthenticated = 16,
};

/// For a job's private etcd. Throws Error.
Access private_access(const std::filesystem::path& job);
Access private_access(net::Credentials credentials, std::shared_ptr<Directory> directory);

/// For a site's etcd, with the files that ETCDCTL_CACERT, ETCDCTL_CERT and ETCDCTL_KEY name.
Access site_access(std::vector<std::string> urls, Login login = {});

/// etcd's JSON gateway. It stays with one member for as long as that answers. It logs in when
/// it has to, and again whenever its token has expired.
class Gateway {
 public:
  explicit Gateway(Access access);

  /// Tries the members in turn for a few seconds, so a request must be safe to repeat. One that
  /// only waits for its disk is given longer.
  std::optional<nlohmann::json> call(const std::string& path, const nlohmann::json& request);

  /// From now on a call waits for no more than two members. The next call tries the others first.
  void hurry() { is_hurried_ = true; }

  /// Whether some member refused the last call in that way.
  bool was_refused(Refusal how) const { return refusals_.contains(how); }

  /// If etcd has outgrown its quota, drops all old revisions, and lifts the alarm that it would
  /// keep for ever. Only for an etcd of one's own. If it falls short, the next write raises that
  /// again.
  void make_room();

  /// Of the member that answered the last call.
  std::string endpoint() const;

  /// Has the next call look the members up again.
  void forget_endpoints() { endpoints_.clear(); }

  /// Why the last call gave nothing.
  const std::string& error() const { return error_; }

 private:
  std::optional<nlohmann::json> post_as_user(const std::string& endpoint, const std::string& path,
                                             const std::string& body);
  bool log_in(const std::string& endpoint);
  bool has_password_to_try();
  void set_token(std::optional<std::string> token);
  std::optional<nlohmann::json> post(const std::string& endpoint, const std::string& path,
                                     const std::string& body);
  CURLcode perform(bool may_wait_for_disk);
  bool is_only_slow();

  Access access_;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> transfers_;
  std::string last_endpoint_;
  std::string raft_term_;  ///< In its last answer.
  std::vector<std::string> endpoints_;
  std::size_t current_ = 0;
  bool is_hurried_ = false;
  std::optional<std::string> token_;       ///< Empty if etcd has said that it needs none.
  Seconds next_login_ = 0;                 ///< With a password that etcd has refused.
  std::string login_error_;                ///< What it said then.
  Refusal last_refusal_ = Refusal::kNone;  ///< Of the last post.
  std::set<Refusal> refusals_;             ///< Of the last call.
  std::string error_;
};

/// The gateway carries keys and values in Base64.
std::string to_base64(std::string_view bytes);
std::optional<Bytes> from_base64(std::string_view text);

}  // namespace bellows::ledger
