#include "node/state/byte_trace.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "node/state/local_statics.hpp"
#include "node/state/stream_formats.hpp"

namespace bellows::node {
namespace {

/// The first call may set something up, and the second find it set up.
constexpr int kCalls = 4;
constexpr int kAddressBits = 56;

bool is_in_address(const Piece& byte) {
  return byte.variable->bytes >= sizeof(void*) && is_address(word_at(byte.address()));
}

/// Such as the line that a Fortran loop formats before it emits it.
bool is_in_text(const Piece& byte) {
  constexpr std::size_t kLeastBytes = 16;
  constexpr std::size_t kMostBytes = 4096;
  constexpr std::size_t kLeastCharacters = 4;
  const Variable& variable = *byte.variable;
  if (variable.bytes < kLeastBytes || variable.bytes > kMostBytes) return false;
  const Bytes text = Piece{&variable, 0, variable.bytes}.read();
  return text.find('\0') >= kLeastCharacters && std::ranges::all_of(text, [](char one) {
           return one == '\0' || one == '\n' || (one >= ' ' && one <= '~');
         });
}

/// It has the address of its characters, their number, and then those or its capacity.
bool is_string(const Variable& variable) {
  if (variable.bytes != sizeof(std::string)) return false;
  const std::byte* const rest = variable.address() + 2 * sizeof(void*);
  const std::uint64_t first = word_at(variable.address());
  const std::uint64_t size = word_at(variable.address() + sizeof(void*));
  if (first == reinterpret_cast<std::uintptr_t>(rest)) return size <= std::string().capacity();
  const std::uint64_t end = first + size;
  return is_address(first) && size <= word_at(rest) && is_address(end + 1) &&
         static_cast<char>(word_at(reinterpret_cast<void*>(end)) >> end % 8 * 8) == '\0';
}

/// An object begins with the address of its class's virtual table.
template <class Stream>
bool is_in(const Piece& byte) {
  const Stream sample;
  for (std::size_t back = 0; back <= byte.offset && back < sizeof sample; back += sizeof(void*)) {
    if (word_at(byte.address() - back) == word_at(&sample)) return true;
  }
  return false;
}

Content content_of(const Piece& byte) {
  if (is_in<std::ofstream>(byte) || is_in<std::fstream>(byte) || is_in<std::ostringstream>(byte) ||
      is_in<std::filebuf>(byte) || stream_formats::holds(byte.address()))
    return Content::kStream;
  if (is_in_address(byte)) return Content::kAddress;
  return is_in_text(byte) || is_string(*byte.variable) ? Content::kText : Content::kPlain;
}

}  // namespace

bool is_address(std::uintptr_t word) {
  // It may point just past the end of something.
  const std::uintptr_t target = word - 1;
  if (target >> kAddressBits != 0) return false;
  unsigned char is_resident = 0;
  return mincore(reinterpret_cast<void*>(target - target % getpagesize()), 1, &is_resident) == 0;
}

std::vector<SetByte> find_set_bytes(const std::vector<Piece>& pieces,
                                    const std::function<void()>& call) {
  std::vector<Bytes> before(pieces.size());
  std::ranges::transform(pieces, before.begin(), &Piece::read);
  call();
  std::vector<SetByte> set;
  for (std::size_t nth = 0; nth < pieces.size(); ++nth) {
    const Bytes after = pieces[nth].read();
    int found = 0;
    for (std::size_t at = 0; at < after.size() && found < kMostSetInAPiece; ++at) {
      if (after[at] == before[nth][at]) continue;
      const Piece byte{pieces[nth].variable, pieces[nth].offset + at, 1};
      const bool is_alike = ++found > 1 && byte.is_in_word_of(set.back().byte);
      set.push_back({byte, before[nth][at], after[at],
                     is_alike ? set.back().content : content_of(byte), is_as_initialised(byte)});
    }
  }
  return set;
}

std::vector<ByteTrace> trace_calls(const std::vector<Piece>& bytes,
                                   const std::function<void()>& call) {
  std::vector<ByteTrace> traces;
  for (const Piece& byte : bytes) traces.push_back({.value = byte.read()[0], .counts = true});
  const std::vector<ByteTrace> first = traces;
  for (int calls = 0; calls < (bytes.empty() ? 1 : kCalls); ++calls) {
    call();
    for (std::size_t nth = 0; nth < bytes.size(); ++nth) {
      ByteTrace& trace = traces[nth];
      const char value = bytes[nth].read()[0];
      trace.counts &= std::exchange(trace.value, value) != value;
      trace.is_written = trace.counts || value != first[nth].value;
      trace.is_opaque |= content_of(bytes[nth]) != Content::kPlain;
    }
  }
  return traces;
}

}  // namespace bellows::node
