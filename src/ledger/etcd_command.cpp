#include "ledger/etcd_command.hpp"

#include <fstream>

#include "base/check.hpp"

namespace bellows::ledger {
namespace {

using nlohmann::json;

/// For a member that lags, etcd keeps 5,000 entries in memory, and each is a whole record of up to
/// a megabyte. One that lags further gets a snapshot, which is as small as a few records.
constexpr int kEntriesToCatchUp = 16;

/// A path need not be, and then cannot stand in a configuration file.
bool is_utf8(const json& flags) {
  return flags.dump(-1, ' ', false, json::error_handler_t::ignore) ==
         flags.dump(-1, ' ', false, json::error_handler_t::replace);
}

/// Version 3.4 has no flag for those entries. But its configuration file can set any field of its
/// configuration, and takes the place of all flags.
std::string write_configuration(json flags, const std::filesystem::path& folder) {
  flags["SnapshotCatchUpEntries"] = kEntriesToCatchUp;
  flags["PeerTLSInfo"]["SkipClientSANVerify"] = true;
  flags["enable-grpc-gateway"] = true;  // The default of the flag, but not of the file.
  for (const std::string name : {"client-cert-auth", "trusted-ca-file", "cert-file", "key-file"}) {
    flags["client-transport-security"][name] = flags.at(name);
    flags["peer-transport-security"][name] = flags.at("peer-" + name);
  }
  const std::filesystem::path path = folder / "etcd.yaml";
  std::ofstream file(path);
  if (!(file << flags.dump(1) << std::flush)) throw Error("cannot write {}", path.string());
  return path;
}

}  // namespace

// Peers' certificates are not held to an address: a machine with several interfaces may dial from
// another than it listens on. An etcd that cannot tell its version will not start, and says why.
std::vector<std::string> etcd_command(const std::string& program,
                                      std::optional<EtcdVersion> version, json flags,
                                      const std::filesystem::path& folder) {
  const std::string prefix = version >= EtcdVersion{3, 6} ? "" : "experimental-";
  flags[prefix + "peer-skip-client-san-verification"] = true;
  if (version >= EtcdVersion{3, 5, 14})
    flags[prefix + "snapshot-catchup-entries"] = kEntriesToCatchUp;
  std::vector<std::string> command{program};
  for (const auto& [name, value] : flags.items()) {
    command.push_back(
        fmt::format("--{}={}", name, value.is_string() ? value.get<std::string>() : value.dump()));
  }
  // The flags stay on the line, so that `ps` shows whose etcd this is.
  if (version && version < EtcdVersion{3, 5} && is_utf8(flags))
    command.push_back("--config-file=" + write_configuration(std::move(flags), folder));
  return command;
}

}  // namespace bellows::ledger
