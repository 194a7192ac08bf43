#include "net/standstill.hpp"

#include <algorithm>
#include <asio/io_context.hpp>
#include <chrono>
#include <list>
#include <string_view>

#include "net/address.hpp"

namespace bellows::net {
namespace {

constexpr std::string_view kNoHandshake = "is anybody there?\r\n\r\n";

struct Call {
  std::string address;
  asio::ip::tcp::socket socket;
  bool is_ignored = false;
  char answer = 0;
};

void place(Call& call, const Endpoint& endpoint) {
  call.socket.async_connect(endpoint, [&call](asio::error_code error) {
    if (!error) call.socket.write_some(asio::buffer(kNoHandshake), error);
    if (error) return;
    call.is_ignored = true;
    call.socket.async_read_some(
        asio::buffer(&call.answer, 1),
        [&call](asio::error_code, std::size_t) { call.is_ignored = false; });
  });
}

}  // namespace

std::optional<std::string> find_standstill(const std::vector<std::string>& addresses,
                                           Seconds patience) {
  asio::io_context io;
  std::list<Call> calls;
  for (const std::string& address : addresses) {
    if (const auto endpoint = endpoint_of(address, wire::Lane::kControl))
      place(calls.emplace_back(Call{format_endpoint(*endpoint), asio::ip::tcp::socket(io)}),
            *endpoint);
  }
  io.run_for(
      std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<Seconds>(patience)));
  const auto ignored = std::ranges::find_if(calls, &Call::is_ignored);
  return ignored == calls.end() ? std::nullopt : std::optional(ignored->address);
}

}  // namespace bellows::net
