// A stream from a socket: the same frames must come out however it is cut up.

#include "fuzz/target.hpp"
#include "net/frames.hpp"
#include "net/packing.hpp"
#include "wire/hello.pb.h"
#include "wire/message.pb.h"

namespace bellows::fuzz {
namespace {

constexpr std::size_t kMaxBytes = 1000;

std::pair<bool, std::vector<Bytes>> frames_of(std::string_view stream, std::size_t piece) {
  net::FrameReader reader;
  std::vector<Bytes> frames;
  for (std::size_t at = 0; at < stream.size(); at += piece) {
    const bool accepted = reader.feed(stream.substr(at, piece), kMaxBytes, [&](auto frame) {
      frames.emplace_back(frame);
      return true;
    });
    BELLOWS_CHECK(reader.held_bytes() <= 2 * (kMaxBytes + 4));
    if (!accepted) return {false, frames};
  }
  return {true, frames};
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> streams;
  const auto* kinds = wire::Message::descriptor()->FindOneofByName("kind");
  for (int i = 0; i < kinds->field_count(); ++i) {
    wire::Hello hello;
    hello.set_address("127.0.0.1:1");
    wire::Message message;
    message.set_era(1);
    wire::Message::GetReflection()->MutableMessage(&message, kinds->field(i));
    Bytes& stream = streams.emplace_back("\x03");
    net::append_frame(hello, stream);
    net::append_frame(message, stream);
  }
  return streams;
}

void decode(std::string_view input) {
  const std::size_t piece = 1 + take_byte(input);
  const auto result = frames_of(input, input.size());
  BELLOWS_CHECK(result == frames_of(input, piece));
  net::Packing packing;
  for (const Bytes& frame : result.second) {
    if (net::Packing::is_packed(frame)) packing.unpack(frame);
    wire::Hello().ParseFromString(frame);
    wire::Message message;
    if (!message.ParseFromString(frame)) continue;
    Bytes relayed;
    net::append_frame(message, relayed);
    BELLOWS_CHECK(message.ParseFromString(relayed.substr(4)));
  }
}

}  // namespace bellows::fuzz
