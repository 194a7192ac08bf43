#include "cli/local/ledger.hpp"

#include "base/check.hpp"
#include "cli/client/job.hpp"

namespace bellows::cli {
namespace {

// Long enough for the other members of a ledger of three to be started by hand.
constexpr Seconds kStartPatience = 120;
constexpr Seconds kRestartGap = 2;

}  // namespace

LocalLedger::LocalLedger(ledger::MemberOptions options) : options_(std::move(options)) {
  start();
  try {
    ledger::wait_until_healthy(options_.job, kStartPatience,
                               [this] { return process_->running() && stop_signal() == 0; });
  } catch (const Error&) {
    if (!process_->running()) throw Error("etcd did not start: {}", process_->last_words());
    if (stop_signal() == 0) throw;
  }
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
  process_.emplace(Launch{member.command, member.environment},
                   options_.job / kLogFolder / fmt::format("ledger-{}.log", options_.name));
}

}  // namespace bellows::cli
