// What this machine can carry when nothing is in the way: the limit that `./run bench bulk` holds
// Bellows against. Each stream is one TLS connection on loopback, with a thread at each end, that
// hashes and copies between two blocks of memory far larger than the cache.
//
//   bulk-limit STREAMS

#include <fmt/core.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <asio/ip/tcp.hpp>
#include <ctime>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "net/credentials.hpp"
#include "net/openssl.hpp"

namespace bellows::net {
namespace {

using asio::ip::tcp;

constexpr std::size_t kPieceBytes = 256 << 10;
constexpr std::size_t kBlockBytes = 512 << 20;
constexpr int kPasses = 6;

Owned<SSL_CTX, SSL_CTX_free> make_context() {
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("limit-{}", getpid());
  const Credentials credentials = create_credentials(folder);
  Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  SSL_CTX_use_certificate_file(context.get(), credentials.certificate.c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_use_PrivateKey_file(context.get(), credentials.key.c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context.get(), 0);
  // Many records for each system call, in both directions.
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kPieceBytes);
  std::filesystem::remove_all(folder);
  return context;
}

/// One end of a stream.
struct End {
  tcp::socket socket;
  bool sends;
  Bytes block = Bytes(kBlockBytes, '\0');
  std::uint64_t hash = 0;

  void run(SSL_CTX* context) {
    const Owned<SSL, SSL_free> ssl(SSL_new(context));
    BIO* out = BIO_push(BIO_new(BIO_f_buffer()), BIO_new_socket(socket.native_handle(), 0));
    BIO_set_write_buffer_size(out, 2 * kPieceBytes);
    SSL_set_bio(ssl.get(), BIO_new_socket(socket.native_handle(), 0), out);
    BELLOWS_CHECK((sends ? SSL_connect : SSL_accept)(ssl.get()) == 1);
    for (std::size_t at = 0; at < kPasses * kBlockBytes; at += kPieceBytes) {
      char* piece = block.data() + at % kBlockBytes;
      for (std::size_t done = 0, moved = 0; done < kPieceBytes; done += moved) {
        BELLOWS_CHECK((sends ? SSL_write_ex(ssl.get(), piece + done, kPieceBytes - done, &moved)
                             : SSL_read_ex(ssl.get(), piece + done, kPieceBytes - done, &moved)) ==
                      1);
      }
      if (sends) BIO_flush(out);
      hash = hash_bytes({piece, kPieceBytes}, hash);
    }
  }
};

/// The streams' memory has been touched before they start. A newcomer's has not.
double fresh_core_s_per_gb() {
  const std::clock_t processor = std::clock();
  const Buffer fresh = Buffer::zeroed(2 * kBlockBytes);
  const Seconds took = static_cast<double>(std::clock() - processor) / CLOCKS_PER_SEC;
  return took / (1e-9 * static_cast<double>(fresh.size()));
}

void measure(int streams) {
  const auto context = make_context();
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  std::vector<End> ends;
  for (int stream = 0; stream < streams; ++stream) {
    End& sender = ends.emplace_back(End{tcp::socket(io), true});
    for (std::size_t i = 0; i < kBlockBytes; i += 59) sender.block[i] = static_cast<char>(i / 59);
    sender.socket.connect(acceptor.local_endpoint());
    ends.push_back({acceptor.accept(), false});
  }
  const std::clock_t processor = std::clock();
  const Seconds began = steady_seconds();
  std::vector<std::jthread> threads;
  threads.reserve(ends.size());
  for (End& end : ends) threads.emplace_back([&] { end.run(context.get()); });
  threads.clear();
  const double gigabytes = 1e-9 * kBlockBytes * kPasses * streams;
  const double gbit_per_s = 8 * gigabytes / (steady_seconds() - began);
  const double core_s = static_cast<double>(std::clock() - processor) / CLOCKS_PER_SEC;
  fmt::print("{{\"gbit_per_s\": {:.2f}, \"core_s_per_gb\": {:.3f}, \"fresh\": {:.3f}}}\n",
             gbit_per_s, core_s / gigabytes, fresh_core_s_per_gb());
  for (std::size_t i = 0; i < ends.size(); i += 2) BELLOWS_CHECK(ends[i].hash == ends[i + 1].hash);
}

}  // namespace
}  // namespace bellows::net

int main(int argc, char** argv) {
  bellows::net::measure(argc > 1 ? std::stoi(argv[1]) : 1);
}
