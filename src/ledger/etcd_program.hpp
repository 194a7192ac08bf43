#pragma once

#include <compare>
#include <istream>
#include <optional>
#include <string>

// What the etcd program says of itself: its version, and why it has stopped.
namespace bellows::ledger {

struct EtcdVersion {
  int major = 0;
  int minor = 0;
  int patch = 0;

  auto operator<=>(const EtcdVersion&) const = default;
};

/// Runs `program --version`. Nothing if that fails.
std::optional<EtcdVersion> version_of(const std::string& program);

struct EtcdFailure {
  std::string cause;
  bool is_crash = false;  ///< As opposed to an error that etcd expects, such as a port in use.
};

/// Finds the cause in the output of one run of etcd that has failed. Nothing if it gives none.
std::optional<EtcdFailure> failure_in(std::istream& output);

}  // namespace bellows::ledger
