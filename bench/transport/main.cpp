// What the transport costs on loopback, with and without encryption. One thread drives both ends,
// so that the figures are the work of one core, and scheduling plays no part.

#include <fmt/core.h>
#include <malloc.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/check.hpp"
#include "net/tcp.hpp"

namespace bellows::net {
namespace {

Seconds cpu_seconds() {
  return static_cast<Seconds>(std::clock()) / CLOCKS_PER_SEC;
}

struct End {
  End(const Credentials& credentials, bool encrypt) {
    TcpOptions options = tcp_options(credentials, {});
    options.listen = "";
    options.encrypt = encrypt;
    transport = make_tcp_transport(options);
    peer = {options.id, transport->address()};
  }

  std::unique_ptr<Transport> transport;
  wire::Peer peer;
};

void carry(End& from, End& to, const wire::Message& message, std::size_t count) {
  for (std::size_t n = 0; n < count; ++n) from.transport->send(to.peer, wire::Lane::kBulk, message);
  for (std::size_t arrived = 0; arrived < count; arrived += to.transport->poll(0).size()) {
    BELLOWS_CHECK(from.transport->poll(0).empty());
  }
}

void measure_messages(const Credentials& credentials, std::size_t size, std::size_t batch) {
  fmt::print("{:>8} B x {:<3}", size, batch);
  wire::Message message;
  message.mutable_news()->mutable_packed()->assign(size, 'x');
  for (const bool encrypt : {false, true}) {
    End from(credentials, encrypt);
    End to(credentials, encrypt);
    carry(from, to, message, 1);
    const Seconds start = cpu_seconds();
    double count = 0;
    for (; cpu_seconds() < start + 1; count += 16.0 * static_cast<double>(batch)) {
      for (int round = 0; round < 16; ++round) carry(from, to, message, batch);
    }
    const Seconds each = (cpu_seconds() - start) / count;
    fmt::print("  {}: {:7.1f} us, {:5.2f} Gbit/s", encrypt ? "encrypted" : "plain", each * 1e6,
               static_cast<double>(size) * 8e-9 / each);
  }
  fmt::print("\n");
}

void measure_connections(const Credentials& credentials) {
  constexpr int kConnections = 100;
  End from(credentials, true);
  std::vector<End> ends;
  for (int n = 0; n <= kConnections; ++n) ends.emplace_back(credentials, true);
  carry(from, ends.back(), {}, 1);
  const Seconds start = cpu_seconds();
  const std::size_t bytes = mallinfo2().uordblks;
  for (int n = 0; n < kConnections; ++n) carry(from, ends[n], {}, 1);
  fmt::print("a connection: {:.2f} ms to open, {} KiB while idle\n",
             (cpu_seconds() - start) * 1e3 / kConnections,
             (mallinfo2().uordblks - bytes) / kConnections / 1024);
}

}  // namespace
}  // namespace bellows::net

int main() {
  namespace net = bellows::net;
  const auto job = std::filesystem::temp_directory_path() / fmt::format("transport-{}", getpid());
  const net::Credentials credentials = net::create_credentials(job);
  // As on a node with memory to spare.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  fmt::print("Processor time for a message, sender and receiver together:\n");
  net::measure_messages(credentials, 100, 1);
  net::measure_messages(credentials, 100, 64);
  net::measure_messages(credentials, 16 << 10, 1);
  net::measure_messages(credentials, 16 << 10, 16);
  net::measure_messages(credentials, 1 << 20, 1);
  net::measure_connections(credentials);
  std::filesystem::remove_all(job);
}
