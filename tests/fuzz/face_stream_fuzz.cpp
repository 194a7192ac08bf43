// A channel's stream: the same faces must come out however it is cut up, and be written as they
// were.

#include "fuzz/target.hpp"
#include "net/face_stream.hpp"

namespace bellows::fuzz {
namespace {

Bytes stream_of(const std::vector<net::CarriedFace>& faces) {
  net::FaceWriter writer;
  for (const net::CarriedFace& face : faces) writer.push(net::FaceWriter::item_for(face, 0));
  Bytes stream;
  for (std::vector<std::string_view> parts; !writer.empty();) {
    const std::size_t before = stream.size();
    writer.peek(50, parts);
    for (const std::string_view part : parts) stream += part;
    writer.consume(stream.size() - before);
  }
  return stream;
}

std::pair<bool, Bytes> rewritten(std::string_view stream, std::size_t piece) {
  net::FaceReader reader;
  std::vector<net::CarriedFace> faces;
  bool makes_sense = true;
  for (std::size_t at = 0; at < stream.size() && makes_sense; at += piece)
    makes_sense = reader.feed(stream.substr(at, piece), faces);
  return {makes_sense, stream_of(faces)};
}

}  // namespace

std::vector<Bytes> seeds() {
  return {"\x03" + stream_of({{1, {2, 3, 4, share("cells")}}, {1, {5, 0, 4, share("")}}})};
}

void decode(std::string_view input) {
  const std::size_t piece = 1 + take_byte(input);
  const auto result = rewritten(input, input.size());
  BELLOWS_CHECK(result == rewritten(input, piece));
  BELLOWS_CHECK(rewritten(result.second, piece) == std::pair(true, result.second));
}

}  // namespace bellows::fuzz
