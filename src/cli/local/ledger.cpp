#include "cli/local/ledger.hpp"

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/job.hpp"

namespace bellows::cli {
namespace {

// Long enough for the other members of a ledger of three to be started by hand.
constexpr Seconds kStartPatience = 120;
constexpr Seconds kRestartGap = 2;

}  // namespace

LocalLedger::LocalLedger(ledger::MemberOptions options) : options_(std::move(options)) {
  // Another process can take a port between our choosing it and etcd's listening on it.
  constexpr int kAttempts = 4;
  for (int attempt = 1; !start_and_wait(); ++attempt) {
    const std::string why = process_->last_words();
    if (attempt == kAttempts || why.find("address already in use") == std::string::npos)
      throw Error("etcd did not start: {}", why);
  }
}

/// Returns false if etcd has exited.
bool LocalLedger::start_and_wait() {
  start();
  try {
    ledger::wait_until_healthy(options_.job, kStartPatience,
                               [this] { return process_->running() && stop_signal() == 0; });
  } catch (const Error&) {
    if (!process_->running()) return false;
    if (stop_signal() == 0) throw;
  }
  return true;
}

std::optional<std::string> LocalLedger::revive() {
  if (process_->running() || steady_seconds() < started_at_ + kRestartGap) return std::nullopt;
  const std::string why = process_->last_words();
  try {
    start();
    return fmt::format("the ledger stopped ({}), and was started again", why);
  } catch (const Error& error) {
    return fmt::format("the ledger stopped, and cannot be started again: {}", error.what());
  }
}

void LocalLedger::start() {
  started_at_ = steady_seconds();
  const ledger::MemberLaunch member = ledger::prepare_member(options_);
  endpoint_ = member.endpoint;
  process_.emplace(Launch{member.command},
                   options_.job / kLogFolder / fmt::format("ledger-{}.log", options_.name));
}

}  // namespace bellows::cli
