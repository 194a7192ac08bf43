#include "node/state/instruction.hpp"

#include <cstring>
#include <string_view>

namespace bellows::node {
namespace {

// What follows each opcode. `m` is a ModRM byte, with all that it calls for. `b`, `w`, `e`, `d` and
// `q` are 1, 2, 3, 4 and 8 bytes. `z` is 2 or 4 by the operand's size, and `v` may also be 8. A
// capital has a ModRM byte first. `t` has one too, and then a constant if it means TEST.
constexpr std::string_view kFirstMap =
    "mmmmbz??mmmmbz??mmmmbz??mmmmbz??mmmmbz??mmmmbz??mmmmbz??mmmmbz??"
    "????????????????................???m????zZbB....bbbbbbbbbbbbbbbb"
    "BZ?Bmmmmmmmmmmm?..........?.....qqqq....bz......bbbbbbbbvvvvvvvv"
    "BBw.??BZe.w..b?.mmmm???.mmmmmmmmbbbbbbbbdd?b....?.??..tt......mm";
constexpr std::string_view kSecondMap =
    "mmmm?.....?.?m.?mmmmmmmmmmmmmmmm????????mmmmmmmm......?.????????"
    "mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmBBBBmmm.mmmmmmmm"
    "ddddddddddddddddmmmmmmmmmmmmmmmm...mBm??...mBmmmmmmmmmmmmmBmmmmm"
    "mmBmBBBm........mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmm";
static_assert(kFirstMap.size() == 256 && kSecondMap.size() == 256);

constexpr std::string_view kPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3";

bool is_among(std::uint8_t byte, std::string_view bytes) {
  return bytes.find(static_cast<char>(byte)) != std::string_view::npos;
}

struct Opcode {
  /// Numbered as in a VEX prefix.
  enum Prefix { kNone, k66, kF3, kF2 };

  int map = 0;
  std::uint8_t code = 0;
  int prefix = kNone;
  std::size_t operand_bytes = 4;
  std::size_t vector_bytes = 16;
};

void read_vector_prefix(const std::uint8_t*& at, Opcode& opcode) {
  const std::uint8_t first = *at++;
  opcode.map = first == 0xc5 ? 1 : *at++ & 7;
  opcode.prefix = *at & 3;
  opcode.vector_bytes = first == 0x62 ? 64 : 16 << (*at >> 2 & 1);
  at += first == 0x62 ? 2 : 1;
}

Opcode read_opcode(const std::uint8_t*& at) {
  Opcode opcode;
  for (; is_among(*at, kPrefixes); ++at) {
    if (*at == 0x66) opcode.operand_bytes = 2;
    if (*at >= 0xf2) opcode.prefix = *at == 0xf2 ? Opcode::kF2 : Opcode::kF3;
  }
  if (*at >> 4 == 4) {
    if ((*at & 8) != 0) opcode.operand_bytes = 8;
    ++at;
  }
  if (is_among(*at, "\xc4\xc5\x62")) {
    read_vector_prefix(at, opcode);
  } else if (*at == 0x0f) {
    opcode.map = at[1] == 0x38 ? 2 : at[1] == 0x3a ? 3 : 1;
    at += opcode.map == 1 ? 1 : 2;
  }
  opcode.code = *at++;
  return opcode;
}

char form_of(const Opcode& opcode, std::uint8_t next) {
  if (opcode.map > 1) return std::string_view("??mB?mm?")[opcode.map];
  const char form = (opcode.map == 0 ? kFirstMap : kSecondMap)[opcode.code];
  if (form != 't') return form;
  return (next >> 3 & 7) > 1 ? 'm' : opcode.code == 0xf6 ? 'B' : 'Z';
}

std::size_t constant_bytes(char form, std::size_t operand_bytes) {
  if (form == 'v') return operand_bytes;
  if (form == 'z' || form == 'Z') return operand_bytes == 2 ? 2 : 4;
  return form == 'm' ? 0 : std::string_view(".bwed...q").find(form == 'B' ? 'b' : form);
}

/// Too much does no harm, but for the variable's neighbour being taken for it.
std::size_t width_of(const Opcode& opcode) {
  const std::uint8_t code = opcode.code;
  if (opcode.map == 0) {
    if (code == 0x8d) return 0;
    if (code >= 0xd8 && code <= 0xdf) return 16;
    return code % 2 == 0 ? 1 : code == 0xff ? 8 : code == 0x63 ? 4 : opcode.operand_bytes;
  }
  if (opcode.map == 1 && is_among(code, "\xb6\xbe")) return 1;
  const bool is_scalar = opcode.prefix >= Opcode::kF3 &&
                         is_among(code, "\x10\x11\x51\x58\x59\x5a\x5c\x5d\x5e\x5f\xc2");
  if (opcode.map == 1 && is_scalar) return opcode.prefix == Opcode::kF3 ? 4 : 8;
  if (opcode.map == 1 && (code == 0x2e || code == 0x2f)) return 8;
  if (opcode.map == 2 && is_among(code, "\x18\x19")) return code == 0x18 ? 4 : 8;
  return opcode.vector_bytes;
}

}  // namespace

std::optional<Instruction> decode_instruction(const std::uint8_t* code) {
  const std::uint8_t* at = code;
  const Opcode opcode = read_opcode(at);
  const char form = form_of(opcode, *at);
  if (form == '?') return std::nullopt;
  std::optional<std::int32_t> distance;
  if (is_among(form, "mBZ")) {
    const int mode = *at >> 6;
    const int operand = *at++ & 7;
    const int base = mode != 3 && operand == 4 ? *at++ & 7 : operand;
    if (mode == 0 && operand == 5) std::memcpy(&distance.emplace(), at, sizeof *distance);
    at += mode == 1 ? 1 : mode == 2 || (mode == 0 && base == 5) ? 4 : 0;
  }
  at += constant_bytes(form, opcode.operand_bytes);
  return Instruction{static_cast<std::size_t>(at - code),
                     distance ? reinterpret_cast<std::uintptr_t>(at) + *distance : 0,
                     width_of(opcode)};
}

}  // namespace bellows::node
