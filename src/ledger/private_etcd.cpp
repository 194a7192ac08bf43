#include "ledger/private_etcd.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <cctype>
#include <cerrno>
#include <cstring>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/owners.hpp"
#include "ledger/etcd_command.hpp"
#include "ledger/etcd_program.hpp"
#include "ledger/founding.hpp"
#include "ledger/gateway.hpp"
#include "ledger/membership.hpp"
#include "net/address.hpp"

namespace bellows::ledger {
namespace {

namespace fs = std::filesystem;

// Below the ports that the kernel hands out by itself, so that no outgoing connection takes one
// before etcd binds it, or while etcd is down.
constexpr net::PortRange kUsualPorts{20000, 32000};
constexpr Seconds kPollGap = 0.02;
constexpr Seconds kPromotionGap = 0.25;
constexpr std::string_view kScheme = "https://";
// etcd wants the name of a socket's file to look like an address.
constexpr const char* kClientFile = "client:0";
constexpr const char* kPeerFile = "peer:0";

/// Members that start together take turns, so that only one founds the ledger.
class FolderLock {
 public:
  explicit FolderLock(const fs::path& folder) {
    std::error_code ignored;  // open will say.
    // Later the owner may let colleagues in.
    if (fs::create_directories(folder, ignored)) keep_to_owner(folder);
    file_ = open((folder / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file_ < 0) throw Error("cannot write in {}: {}", folder.string(), std::strerror(errno));
  }
  /// Some shared file systems have no locks, and must do without.
  void take() const { flock(file_, LOCK_EX); }
  ~FolderLock() { close(file_); }
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;

 private:
  int file_;
};

std::string find_etcd() {
  // A package may bring its own, beside this program.
  for (const fs::path& folder :
       {fs::read_symlink("/proc/self/exe").parent_path(), fs::path("/usr/bin")}) {
    if (const auto program = find_on_path("etcd", folder)) return *program;
  }
  throw Error("etcd is not on the PATH: install etcd-server, or name a site's etcd with --etcd");
}

void check_name(const std::string& name) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_'; };
  if (name.empty() || name == "lock" || !std::ranges::all_of(name, plain)) {
    throw Error("'{}' cannot name a ledger member: use letters, digits, '-' and '_'", name);
  }
}

// Keeps the port of `earlier_url` if it can, and never gives `taken_url`.
std::string choose_url(const asio::ip::address& address, net::PortRange range,
                       std::string_view earlier_url, std::string_view taken_url) {
  std::vector<std::uint16_t> ports = net::ports_to_try(range);
  if (earlier_url.starts_with(kScheme)) earlier_url.remove_prefix(kScheme.size());
  if (const auto earlier = net::endpoint_of(earlier_url, wire::Lane::kControl)) {
    ports.insert(ports.begin(), earlier->port());
  }
  asio::io_context io;
  asio::ip::tcp::acceptor trial(io);
  asio::error_code error;
  for (const std::uint16_t port : ports) {
    std::string url = std::string(kScheme) + net::format_endpoint({address, port});
    error = url == taken_url ? asio::error::address_in_use : net::listen_at(trial, {address, port});
    if (!error) return url;
  }
  throw Error("cannot listen on {}: {}", address.to_string(), error.message());
}

Access access_to(const fs::path& job, const std::string& endpoint) {
  Access access = private_access(job);
  access.endpoints = [endpoint] { return std::vector{endpoint}; };
  return access;
}

bool is_running(const fs::path& job, const Member& member) {
  Gateway gateway(access_to(job, member.client_url));
  return gateway.call("/v3/cluster/member/list", nlohmann::json::object()).has_value();
}

std::optional<EtcdVersion> usable_version_of(const std::string& program) {
  const auto version = version_of(program);
  if (version && version < EtcdVersion{3, 4}) {
    throw Error("{} is version {}.{}; put etcd 3.4 or later on the PATH", program, version->major,
                version->minor);
  }
  return version;
}

nlohmann::json usual_flags(const Member& member, const fs::path& data,
                           const net::Credentials& files, const MemberOptions& options) {
  const auto listening = [&](const std::string& url, const std::string& file) {
    return options.listens_on_files ? "unixs://" + file : url;
  };
  nlohmann::json flags = {
      {"name", member.name},
      {"data-dir", data.string()},
      {"listen-client-urls", listening(member.client_url, kClientFile)},
      {"advertise-client-urls", member.client_url},
      {"listen-peer-urls", listening(member.peer_url, kPeerFile)},
      {"initial-advertise-peer-urls", member.peer_url},
      {"heartbeat-interval", 50},
      {"election-timeout", 500},
      {"pre-vote", true},
      // Only the newest record matters, so keep few of them on disk and in memory.
      {"auto-compaction-mode", "revision"},
      {"auto-compaction-retention", "16"},
      {"snapshot-count", 100},
      {"quota-backend-bytes", options.quota_bytes},
      {"logger", "zap"},
      {"log-level", "error"},
  };
  for (const std::string prefix : {"", "peer-"}) {
    flags[prefix + "client-cert-auth"] = true;
    flags[prefix + "trusted-ca-file"] = files.authority.string();
    flags[prefix + "cert-file"] = files.certificate.string();
    flags[prefix + "key-file"] = files.key.string();
  }
  return flags;
}

bool has_data(const fs::path& job, const fs::path& data) {
  return fs::exists(data / "member" / "wal") && !is_bygone(job, data);
}

/// The token keeps a member of an earlier founding from taking part in this one.
nlohmann::json first_start_flags(const Member& member, const Enrolment& enrolment) {
  if (enrolment.cluster)
    return {{"initial-cluster", *enrolment.cluster}, {"initial-cluster-state", "existing"}};
  return {{"initial-cluster", member.name + "=" + member.peer_url},
          {"initial-cluster-token", fmt::format("founding-{}", enrolment.founding)}};
}

}  // namespace

fs::path data_folder(const MemberOptions& options) {
  const fs::path usual = ledger_folder(fs::absolute(options.job)) / options.name;
  return (options.folder.empty() ? usual : options.folder) / "data";
}

void check_may_start(const MemberOptions& options) {
  check_name(options.name);
  for (const Member& member : read_members(options.job)) {
    if (member.name != options.name || (member.may_move && options.may_move)) continue;
    if (!is_running(options.job, member)) continue;
    throw Error("the ledger's member '{}' is running already, at {}", member.name,
                member.client_url);
  }
}

void move_data(const MemberOptions& options, const fs::path& to) {
  const fs::path from = data_folder(options);
  const fs::path draft = fs::path(to).concat(".new");
  std::error_code error;
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  if (!fs::exists(from, ignored)) return;
  fs::copy(from, draft, fs::copy_options::recursive, error);
  // Over NFS a folder cannot be removed while another machine has a file in it open.
  const fs::path old = fs::path(from).concat(".old");
  fs::remove_all(old, ignored);
  fs::rename(from, old, ignored);
  for (const fs::path& folder : {old, from}) fs::remove_all(folder, ignored);
  if (!error) fs::rename(draft, to, error);
  fs::remove_all(draft, ignored);
}

MemberLaunch prepare_member(const MemberOptions& options) try {
  const std::string program = find_etcd();
  const fs::path job = fs::absolute(options.job);
  net::load_credentials(job);
  const asio::ip::address address = net::local_address(options.listen);
  if (address.is_v6() && address.to_v6().is_link_local()) {
    throw Error("etcd cannot serve at {}, which is link-local; give --listen another address",
                address.to_string());
  }
  const fs::path data = data_folder(options);
  const FolderLock lock(ledger_folder(job));
  // One that has its data takes no turn: whoever has the lock may be waiting for it.
  const bool is_sound = has_data(job, data);
  if (const auto all = read_members(job);
      all.size() > 1 && std::ranges::count(all, options.name, &Member::name) > 0) {
    if (!is_sound) check_may_start(options);
    set_wiped(job, options.name, !is_sound);
  }
  if (!is_sound) lock.take();

  check_may_start(options);
  const std::vector<Member> members = read_members(job);
  const auto found = std::ranges::find(members, options.name, &Member::name);
  const bool known = found != members.end();
  const bool alone = members.size() == (known ? 1 : 0);
  Member member = known ? *found : Member{options.name};
  member.may_move = options.may_move;
  const net::PortRange ports = options.ports.value_or(kUsualPorts);
  member.peer_url = choose_url(address, ports, member.peer_url, member.client_url);
  member.client_url = choose_url(address, ports, member.client_url, member.peer_url);

  const fs::path folder = data.parent_path();
  nlohmann::json flags =
      usual_flags(member, data, net::issue_credentials(job, address.to_string(), folder), options);
  const auto version = usable_version_of(program);
  MemberLaunch launch{etcd_command(program, version, flags, folder), member.client_url};
  if (options.listens_on_files) {
    launch.doors = {member.client_url.substr(kScheme.size()), kClientFile,
                    member.peer_url.substr(kScheme.size()), kPeerFile};
  }
  if (is_sound || has_data(job, data)) {
    publish_member(job, member);
    if (!alone) update_peer_urls(job);
    return launch;
  }
  fs::remove_all(data);
  if (!alone) update_peer_urls(job);
  const Enrolment enrolment =
      alone ? Enrolment{last_founding(job), std::nullopt} : enrol(job, member);
  set_wiped(job, options.name, false);
  note_founding(data, enrolment.founding);
  flags.update(first_start_flags(member, enrolment));
  launch.command = etcd_command(program, version, flags, folder);
  publish_member(job, member);
  return launch;
} catch (const fs::filesystem_error& error) {
  // Whoever serves the ledger may run nodes too, and must outlive a mount that has gone stale.
  throw Error("cannot use {}: {}", error.path1().string(), error.code().message());
}

void wait_until_healthy(const fs::path& job, const std::string& endpoint, Seconds timeout,
                        const std::function<bool()>& keep_waiting) {
  Gateway gateway(access_to(job, endpoint));
  const Seconds give_up = steady_seconds() + timeout;
  bool has_vote = false;
  Seconds next_promotion = steady_seconds() + kPromotionGap;
  while (!gateway.call("/v3/kv/range", {{"key", to_base64("/bellows")}})) {
    if (!keep_waiting() || steady_seconds() >= give_up) {
      throw Error("the ledger did not start ({})", gateway.error());
    }
    if (!has_vote && steady_seconds() >= next_promotion) {
      has_vote = try_to_promote(job, endpoint);
      next_promotion = steady_seconds() + kPromotionGap;
    }
    sleep_for(kPollGap);
  }
}

}  // namespace bellows::ledger
