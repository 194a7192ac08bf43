#include "cli/os/porter.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <list>
#include <memory>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/os/usher.hpp"
#include "net/address.hpp"
#include "net/ports.hpp"

namespace bellows::cli {
namespace {

using Socket = asio::generic::stream_protocol::socket;

constexpr std::chrono::milliseconds kGapAfterFailure{50};

/// A connection from outside, and ours to the server for it.
struct Guest {
  struct End {
    Socket socket;
    std::array<char, 4096> received;
  };

  void close() {
    asio::error_code ignored;
    for (End* end : {&outer, &inner}) end->socket.close(ignored);
  }

  End outer;
  End inner;
  bool has_spoken = false;
  Seconds heard_at = steady_seconds();
};

void pass_on(const std::shared_ptr<Guest>& guest, Guest::End& from, Guest::End& to) {
  const auto on_written = [guest, &from, &to](asio::error_code error, std::size_t) {
    error ? guest->close() : pass_on(guest, from, to);
  };
  const auto on_read = [guest, &from, &to, on_written](asio::error_code error, std::size_t size) {
    if (error) return guest->close();
    guest->has_spoken = true;
    guest->heard_at = steady_seconds();
    asio::async_write(to.socket, asio::buffer(from.received, size), on_written);
  };
  from.socket.async_read_some(asio::buffer(from.received), on_read);
}

class Door {
 public:
  Door(asio::io_context& io, const std::string& address, const std::string& file, std::size_t most)
      : io_(io), acceptor_(io), pause_(io), server_(file), most_(most) {
    const auto endpoint = net::endpoint_of(address, wire::Lane::kControl);
    if (!endpoint) throw Error("{} is not an address", address);
    if (const auto error = net::listen_at(acceptor_, *endpoint))
      throw Error("cannot listen on {}: {}", address, error.message());
    accept();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](asio::error_code error, asio::ip::tcp::socket socket) {
      if (!error) admit(std::move(socket));
      pause_.expires_after(error ? kGapAfterFailure : std::chrono::milliseconds(0));
      pause_.async_wait([this](asio::error_code) { accept(); });
    });
  }

  void admit(asio::ip::tcp::socket socket) {
    make_room();
    asio::error_code error;
    socket.set_option(asio::ip::tcp::no_delay(true), error);
    const auto guest =
        std::make_shared<Guest>(Guest{{Socket(std::move(socket)), {}}, {Socket(io_), {}}});
    guests_.push_back(guest);
    guest->inner.socket.async_connect(server_, [guest](asio::error_code failure) {
      if (failure) return guest->close();
      pass_on(guest, guest->outer, guest->inner);
      pass_on(guest, guest->inner, guest->outer);
    });
  }

  void make_room() {
    std::erase_if(guests_, [](const auto& guest) { return !guest->outer.socket.is_open(); });
    if (guests_.size() < most_) return;
    (*std::ranges::min_element(guests_, {}, [](const auto& guest) {
      return std::pair(guest->has_spoken, guest->heard_at);
    }))->close();
  }

  asio::io_context& io_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  const asio::local::stream_protocol::endpoint server_;
  const std::size_t most_;
  std::vector<std::shared_ptr<Guest>> guests_;
};

}  // namespace

void serve_as_porter(const std::vector<std::string>& doors) {
  std::signal(SIGPIPE, SIG_IGN);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  // A guest takes two descriptors here, and a third of them are left over.
  const std::size_t most =
      std::min<std::size_t>(files.rlim_cur / 3 / (doors.size() / 2), kMaxGuests);
  asio::io_context io(1);
  std::list<Door> open;
  for (std::size_t at = 0; at + 1 < doors.size(); at += 2)
    open.emplace_back(io, doors[at], doors[at + 1], most);
  io.run();
}

}  // namespace bellows::cli
