#include "net/link.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace bellows::net {
namespace {

using wire::Suspicion;

// A probe only refines a report that is due anyway, so it may not hold it up for long.
constexpr Seconds kProbeTimeout = 1;
constexpr Seconds kFirstBackoff = 0.001;
constexpr Seconds kLongestBackoff = 0.25;

// The kernel waits a whole second before it repeats a lost SYN, and full queues do lose them.
constexpr Seconds kFirstPatience = 0.1;

// A link that has healed must show it soon, or it is taken to be still bad. But an attempt must
// outlast any round trip at which a handshake fits in the failure timeout.
Seconds longest_patience(Seconds failure_timeout) {
  return std::max(0.8, failure_timeout / 5);
}

constexpr int kChecksInATimeout = 16;

}  // namespace

Link::Link(Station& station, wire::Peer peer, wire::Lane lane)
    : station_(station),
      peer_(std::move(peer)),
      lane_(lane),
      alarm_(station.reactor.io()),
      watchdog_(station.reactor.io()) {}

Link::~Link() {
  if (connection_) connection_->close();
}

void Link::connect() {
  used_lately_ = true;
  if (state_ == State::kUnused) begin_dialling(State::kDialling, station_.options.failure_timeout);
}

void Link::send(const wire::Message& message, std::span<const Slice> bytes) {
  if (queued_bytes() > station_.options.max_queued_bytes) {
    return fail(Suspicion::RESET, "too much is queued");
  }
  if (state_ == State::kOpen) {
    connection_->send(message, bytes);
    watch();
  } else {
    waiting_.push(message);
    for (const Slice& slice : bytes) waiting_.push(slice);
  }
  connect();
}

std::size_t Link::queued_bytes() const {
  return state_ == State::kOpen ? connection_->queued_bytes() : waiting_.bytes();
}

void Link::begin_dialling(State state, Seconds timeout) {
  state_ = state;
  deadline_ = from_now(timeout);
  backoff_ = kFirstBackoff;
  patience_ = kFirstPatience;
  dial();
}

void Link::dial() {
  const std::optional<Endpoint> endpoint = endpoint_of(peer_.address, lane_);
  if (!endpoint) return fail(Suspicion::GONE, "malformed address");
  connection_ = Connection::dial(station_, *this, peer_, lane_, *endpoint);
  set_alarm(std::min(from_now(patience_), deadline_), &Link::dial_again_if_unheard);
}

void Link::dial_again_if_unheard() {
  if (connection_->has_spoken() || Clock::now() >= deadline_) {
    return set_alarm(deadline_, &Link::give_up_waiting);
  }
  connection_->close();
  patience_ = std::min(patience_ * 2, longest_patience(station_.options.failure_timeout));
  dial();
}

// A dying process may still accept, and a flooded one may drop us among the strangers.
void Link::dial_again_soon() {
  const Clock::time_point when = from_now(backoff_);
  backoff_ = std::min(backoff_ * 2, kLongestBackoff);
  set_alarm(std::min(when, deadline_), when < deadline_ ? &Link::dial : &Link::give_up_waiting);
}

void Link::give_up_waiting() {
  if (state_ == State::kProbing) return fail(Suspicion::RESET, breakage_);
  fail(Suspicion::UNREACHABLE, "no answer in time");
}

void Link::greeted(Connection& connection) {
  if (state_ == State::kProbing) report(Suspicion::RESET, breakage_);
  state_ = State::kOpen;
  connection.send(std::exchange(waiting_, {}));
  acknowledged_ = 0;
  watch();
  used_lately_ = true;
  close_if_idle();
}

void Link::ended(Connection&, Ending ending, const std::string& why) {
  connection_.reset();
  if (ending == Ending::kRefused || ending == Ending::kStranger) return fail(Suspicion::GONE, why);
  if (ending == Ending::kTimedOut) return fail(Suspicion::UNREACHABLE, why);

  if (state_ == State::kDialling || state_ == State::kProbing) {
    dial_again_soon();
  } else if (state_ == State::kClosing && ending == Ending::kClosed) {
    hang_up();
    if (!waiting_.empty()) connect();
  } else {
    breakage_ = "the connection broke: " + why;
    begin_dialling(State::kProbing, std::min(kProbeTimeout, station_.options.failure_timeout));
  }
}

void Link::close_if_idle() {
  BELLOWS_CHECK(state_ == State::kOpen);
  if (std::exchange(used_lately_, false) || queued_bytes() > 0) {
    return set_alarm(from_now(station_.options.idle_timeout), &Link::close_if_idle);
  }
  state_ = State::kClosing;
  connection_->finish();
  set_alarm(from_now(station_.options.failure_timeout), &Link::give_up_waiting);
}

void Link::watch() {
  if (std::exchange(watching_, true)) return;
  watchdog_.expires_at(from_now(station_.options.failure_timeout / kChecksInATimeout));
  watchdog_.async_wait([weak = weak_from_this()](asio::error_code) {
    if (const std::shared_ptr<Link> link = weak.lock()) link->check_progress();
  });
}

// It counts checks, not seconds, so that a pause of our own is not held against the peer.
void Link::check_progress() {
  watching_ = false;
  const int stuck_for = std::exchange(checks_without_progress_, 0);
  if (state_ != State::kOpen) return;
  const auto [acknowledged, waiting] = connection_->progress();
  if (std::exchange(acknowledged_, acknowledged) == acknowledged && waiting > 0) {
    if (stuck_for + 1 == kChecksInATimeout) {
      return fail(Suspicion::UNREACHABLE, "nothing was acknowledged in time");
    }
    checks_without_progress_ = stuck_for + 1;
  }
  if (waiting > 0 || queued_bytes() > 0) watch();
}

void Link::report(Suspicion::Sign sign, const std::string& why) {
  waiting_ = {};
  station_.events.emplace_back(
      LinkFailure{peer_.id, lane_, sign, peer_.address + ": " + why, station_.landings != nullptr});
}

void Link::fail(Suspicion::Sign sign, const std::string& why) {
  hang_up();
  report(sign, why);
}

void Link::hang_up() {
  if (connection_) std::exchange(connection_, nullptr)->close();
  state_ = State::kUnused;
  ++alarms_set_;
  alarm_.cancel();
}

// An alarm that has fired cannot be cancelled, so each checks that it is still the latest.
void Link::set_alarm(Clock::time_point when, void (Link::*action)()) {
  alarm_.expires_at(when);
  alarm_.async_wait([weak = weak_from_this(), serial = ++alarms_set_, action](asio::error_code) {
    const std::shared_ptr<Link> link = weak.lock();
    if (link && link->alarms_set_ == serial) ((*link).*action)();
  });
}

}  // namespace bellows::net
