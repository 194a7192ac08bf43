#pragma once

#include <asio/steady_timer.hpp>
#include <cstdint>
#include <memory>
#include <string>

#include "net/connection.hpp"

namespace bellows::net {

/// The way to one peer on one lane. It dials when there is something to send, hangs up when there
/// has long been nothing, and turns what befalls its connection into a LinkFailure.
class Link final : public Connection::Owner, public std::enable_shared_from_this<Link> {
 public:
  Link(Station& station, wire::Peer peer, wire::Lane lane);
  ~Link();

  void connect();
  void send(const wire::Message& message, std::span<const Slice> bytes = {});

  /// It has no connection and nothing to send, so it may as well not exist.
  bool unused() const { return state_ == State::kUnused; }
  std::size_t queued_bytes() const;

 private:
  enum class State : std::uint8_t {
    kUnused,
    kDialling,  ///< Nothing has been sent, so a broken attempt is just made again.
    kOpen,
    kProbing,  ///< The connection broke. Dialling again tells whether the peer is gone.
    kClosing,  ///< New messages wait for the peer to read the old ones, so that none overtakes.
  };

  void greeted(Connection& connection) override;
  void ended(Connection& connection, Ending ending, const std::string& why) override;

  void begin_dialling(State state, Seconds timeout);
  void dial();
  void dial_again_if_unheard();
  void dial_again_soon();
  void give_up_waiting();
  void close_if_idle();
  void watch();
  void check_progress();

  void report(wire::Suspicion::Sign sign, const std::string& why);
  void fail(wire::Suspicion::Sign sign, const std::string& why);
  void hang_up();
  void set_alarm(Clock::time_point when, void (Link::*action)());

  Station& station_;
  const wire::Peer peer_;
  const wire::Lane lane_;
  State state_ = State::kUnused;
  std::shared_ptr<Connection> connection_;
  FrameQueue waiting_;    // For the connection to open.
  std::string breakage_;  // What is reported if the probe finds the peer alive.

  asio::steady_timer alarm_;
  std::uint64_t alarms_set_ = 0;
  Clock::time_point deadline_;  // Of dialling or probing.
  Seconds patience_ = 0;        // For an answer to this attempt's SYN.
  Seconds backoff_ = 0;         // Before the next attempt, if this one breaks.
  bool used_lately_ = false;

  asio::steady_timer watchdog_;  // Runs while anything sent is unacknowledged.
  bool watching_ = false;
  std::uint64_t acknowledged_ = 0;
  int checks_without_progress_ = 0;
};

}  // namespace bellows::net
