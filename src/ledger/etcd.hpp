#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "ledger/login.hpp"
#include "ledger/seal.hpp"
#include "protocol/world.hpp"
#include "wire/job.pb.h"

namespace bellows::ledger {

using Entry = protocol::LedgerEntry;

class Directory;
class Gateway;
class KnownMembers;
class Tenancy;
struct Stored;

/// All that it takes from JOB to use the ledger, but for where a private one is.
struct Secrets {
  Seal seal;
  Login login = {};
  net::Credentials credentials = {};  ///< For a private one.
};

/// Throws Error.
Secrets load_secrets(const std::filesystem::path& job, const wire::Settings& settings,
                     const net::Credentials& credentials);

/// A job's entry in etcd: the site's if the settings name one, or else the job's private one, whose
/// members are looked up in JOB/ledger again after every failure.
///
/// In a site's etcd the value is sealed. An entry that is not the job's own reads as no entry at
/// all, stamp included, so all that a forger achieves is a ledger that was wiped.
///
/// Calls block, and give nothing within a few seconds if no member answered. For one thread at a
/// time.
class Etcd {
 public:
  /// Makes no connection yet. Throws Error if the job's credentials cannot be read.
  Etcd(const std::filesystem::path& job, const wire::Settings& settings);
  /// The same. For a site's etcd, it touches JOB only if the password is refused. For a private
  /// one, it goes by `known` while JOB fails.
  Etcd(const std::filesystem::path& job, const wire::Settings& settings, const Secrets& secrets,
       std::shared_ptr<KnownMembers> known = nullptr);
  ~Etcd();

  /// Linearizable. The stamp is empty if nothing has been written.
  std::optional<Entry> read();

  /// Writes `next` if the stamp is `expected_stamp`, and gives what the ledger holds afterwards.
  /// A swap that gave nothing may still take effect.
  std::optional<Entry> swap(const std::string& expected_stamp, const Entry& next);

  /// As in protocol::World. The first returns whether etcd answered.
  bool put_beacon(const std::string& name, const Bytes& beacon);
  std::optional<std::vector<Bytes>> get_beacons();

  /// Whether etcd answers, and would let the job read and write. It changes nothing.
  bool try_access();

  /// Deletes the entry from a site's etcd, as far as that answers. For a job that is over.
  void erase();

  /// As Gateway::hurry().
  void hurry();

  /// Whether the last call gave nothing because etcd does not let the job in, or at its keys.
  bool was_denied() const;

  /// Why the last call gave nothing, in one line.
  const std::string& error() const { return error_; }

 private:
  std::optional<Stored> write(const nlohmann::json& condition, const Entry& next);
  std::optional<Entry> swap_sealed(const std::string& expected_stamp, const Entry& next);
  Entry unsealed(const Entry& entry) const;
  std::optional<Entry> unless_replaced(std::optional<Stored> answer);

  std::shared_ptr<Directory> directory_;  ///< Null for a site's etcd.
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<Tenancy> tenancy_;  ///< Null for a private etcd.
  std::string prefix_;                ///< Of all the job's keys.
  Seal seal_;
  std::string error_;
};

/// The folder of a site's etcd in which the job's user must be allowed to read and write.
std::string key_folder(const wire::Settings& settings);

}  // namespace bellows::ledger
