#include "net/listener.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "base/check.hpp"

namespace bellows::net {
namespace {

// A silent stranger costs a descriptor. One that has begun a handshake costs 50 to 200 KiB.
constexpr std::size_t kMaxSilentStrangers = 512;
constexpr std::size_t kMaxSpeakingStrangers = 256;

// Few enough that handshakes keep pace, so that a crowd of real peers waits in the kernel's backlog
// and does not push its own members out.
constexpr int kAcceptsInATurn = 3;

constexpr Seconds kPauseAfterError = 0.05;

/// A node has up to two listeners, and must keep most of its descriptors for its peers and files.
std::size_t within_file_limit(std::size_t strangers) {
  constexpr rlim_t kFilesForAll = 5 * (kMaxSilentStrangers + kMaxSpeakingStrangers);
  rlimit files{.rlim_cur = kFilesForAll};
  getrlimit(RLIMIT_NOFILE, &files);
  return strangers * std::min(files.rlim_cur, kFilesForAll) / kFilesForAll;
}

}  // namespace

Listener::Listener(Station& station, const std::string& host)
    : station_(station),
      max_silent_(within_file_limit(kMaxSilentStrangers)),
      max_speaking_(within_file_limit(kMaxSpeakingStrangers)),
      acceptor_(station.reactor.io()),
      pause_(station.reactor.io()),
      expiry_(station.reactor.io()) {
  const asio::ip::address address = local_address(host);
  asio::error_code error;
  for (const std::uint16_t port : ports_to_try(station.options.ports)) {
    error = listen_at(acceptor_, {address, port});
    if (!error) break;
  }
  if (!error) acceptor_.non_blocking(true, error);
  if (error) throw Error("cannot listen on {}: {}", address.to_string(), error.message());
}

void Listener::start() {
  acceptor_.async_wait(asio::socket_base::wait_read, [this](asio::error_code) {
    station_.reactor.schedule(shared_from_this(), Priority::kHandshake);
  });
}

void Listener::serve() {
  for (int accepted = 0; accepted < kAcceptsInATurn; ++accepted) {
    asio::error_code error;
    asio::ip::tcp::socket socket = acceptor_.accept(error);
    if (error == asio::error::would_block) break;
    if (error) {
      // Out of descriptors, most likely. The socket stays ready, so trying at once would spin.
      pause_.expires_at(from_now(kPauseAfterError));
      pause_.async_wait([this](asio::error_code) { start(); });
      return;
    }
    strangers_.push_back({Connection::accept(station_, *this, std::move(socket)),
                          from_now(station_.options.failure_timeout)});
  }
  make_room();
  expire_strangers();
  start();
}

// The oldest go, so that a flood cannot lock the door; and the silent never push out the others.
void Listener::make_room() {
  const auto speaks = [](const Stranger& stranger) { return stranger.connection->has_spoken(); };
  auto speaking = static_cast<std::size_t>(std::ranges::count_if(strangers_, speaks));
  std::size_t silent = strangers_.size() - speaking;
  for (auto at = strangers_.begin(); speaking > max_speaking_ || silent > max_silent_;) {
    std::size_t& count = speaks(*at) ? speaking : silent;
    if (count > (speaks(*at) ? max_speaking_ : max_silent_)) {
      --count;
      at->connection->close();
      at = strangers_.erase(at);
    } else {
      ++at;
    }
  }
}

void Listener::expire_strangers() {
  while (!strangers_.empty() && strangers_.front().deadline <= Clock::now()) {
    strangers_.front().connection->close();
    strangers_.pop_front();
  }
  if (strangers_.empty() || std::exchange(expiry_set_, true)) return;
  expiry_.expires_at(strangers_.front().deadline);
  expiry_.async_wait([this](asio::error_code) {
    expiry_set_ = false;
    expire_strangers();
  });
}

void Listener::forget_stranger(const Connection& connection) {
  std::erase_if(strangers_,
                [&](const Stranger& stranger) { return stranger.connection.get() == &connection; });
}

void Listener::greeted(Connection& connection) {
  if (connection.carries_tiles()) return forget_stranger(connection);
  // The peer has given up on its older connection, whose stragglers must not follow newer messages.
  std::shared_ptr<Connection>& place = peers_[{connection.peer().id, connection.lane()}];
  if (place) place->close();
  place = connection.shared_from_this();
  forget_stranger(connection);
}

void Listener::ended(Connection& connection, Ending, const std::string&) {
  const auto found = peers_.find({connection.peer().id, connection.lane()});
  if (found != peers_.end() && found->second.get() == &connection) {
    peers_.erase(found);
  } else {
    forget_stranger(connection);
  }
}

void Listener::answer(NodeId client, const wire::Message& message) {
  const auto found = peers_.find({client, wire::Lane::kControl});
  if (found == peers_.end() || !found->second->peer().address.empty()) return;
  if (found->second->queued_bytes() <= kMaxFrameBytes) return found->second->send(message);
  found->second->close();  // It asks and does not listen.
  peers_.erase(found);
}

bool Listener::has_queued() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second->queued_bytes() > 0; });
}

}  // namespace bellows::net
