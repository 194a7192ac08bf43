#pragma once

#include <optional>
#include <string>

#include "base/types.hpp"
#include "cli/os/process.hpp"
#include "ledger/private_etcd.hpp"

namespace bellows::cli {

/// A member of the job's private etcd, as a child of this process.
class LocalLedger {
 public:
  /// Returns once the ledger answers, or a stop signal has been caught. Throws Error.
  explicit LocalLedger(ledger::MemberOptions options);

  const std::string& endpoint() const { return endpoint_; }
  Child& process() { return *process_; }

  /// Starts the member again if it has died, without waiting for it. Gives a line for the user if
  /// it did anything.
  std::optional<std::string> revive();

 private:
  void start();
  bool start_and_wait();

  ledger::MemberOptions options_;
  std::string endpoint_;
  std::optional<Child> process_;
  Seconds started_at_ = 0;
};

}  // namespace bellows::cli
