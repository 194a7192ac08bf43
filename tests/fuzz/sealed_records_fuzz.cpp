// A stream of records that someone has tampered with. Whatever opens must be what was sealed, from
// its start and in its order, however the stream is cut up. An untouched one must open whole.

#include "fuzz/target.hpp"
#include "net/records.hpp"

namespace bellows::fuzz {
namespace {

net::RecordKeys keys(bool is_fastest) {
  constexpr std::uint64_t kBlocksPerKey = 8;
  return net::RecordKeys({7}, kBlocksPerKey,
                         is_fastest ? net::Gcm::fastest() : net::Gcm::Library::kOpenSsl);
}

const std::vector<Bytes> kSent{"a", Bytes(16, 'b'), Bytes(100, 'c'), Bytes(17, 'd'),
                               Bytes(900, 'e')};

/// The stream up to the end of each record.
std::vector<Bytes> genuine_streams() {
  net::RecordSealer sealer(keys(false));
  std::vector<Bytes> streams{""};
  for (const Bytes& plain : kSent) {
    Bytes record(plain.size() + net::kRecordOverhead, '\0');
    sealer.seal(plain, record);
    streams.push_back(streams.back() + record);
  }
  return streams;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> streams = genuine_streams();
  for (Bytes& stream : streams) stream.insert(0, "\x03\x01");
  return streams;
}

void decode(std::string_view input) {
  static const std::vector<Bytes> genuine = genuine_streams();
  static std::vector<char> room(net::kMaxRecordBytes);
  const std::size_t piece = 1 + 8 * take_byte(input);
  net::RecordOpener opener(keys(take_byte(input) % 2 == 1));
  std::size_t opened = 0;
  bool is_refused = false;
  for (std::size_t at = 0; at < input.size(); at += piece) {
    const bool goes_on = opener.feed(input.substr(at, piece), room, [&](std::string_view plain) {
      BELLOWS_CHECK(opened < kSent.size() && plain == kSent[opened]);
      ++opened;
      return true;
    });
    BELLOWS_CHECK(!(is_refused && goes_on));
    is_refused = !goes_on;
  }
  BELLOWS_CHECK(input.starts_with(genuine[opened]));
  BELLOWS_CHECK(opened == kSent.size() || !input.starts_with(genuine[opened + 1]));
}

}  // namespace bellows::fuzz
