#include "node/state/store_instruction.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace bellows::node {
namespace {

using Word = std::uint64_t;

/// Where Linux keeps each register, by its number in an instruction.
constexpr std::array kSlots{REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                            REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};

constexpr Word kCarry = 1, kParity = 4, kHalfCarry = 16, kZero = 64, kSign = 128, kOverflow = 2048;
constexpr unsigned kLock = 0xf0, kShort = 0x66, kDouble = 0xf2, kSingle = 0xf3, kEscape = 0x0f00;
/// The bits of a REX prefix.
constexpr unsigned kWide = 8, kHighRegister = 4, kHighIndex = 2, kHighBase = 1;

/// As instructions number them.
enum Operation : std::uint8_t { kAdd = 0, kOr = 1, kAnd = 4, kSubtract = 5, kXor = 6 };

/// It reads no byte beyond the instruction's end.
class Instruction {
 public:
  explicit Instruction(const mcontext_t& thread)
      : thread_(thread), next_(reinterpret_cast<const unsigned char*>(thread.gregs[REG_RIP])) {
    std::ranges::copy(thread.gregs, store_.registers.begin());
  }

  std::optional<Store> work_out(Address place) {
    read_opcode();
    store_.place = place;
    const bool is_known = opcode_ == kEscape + 0x11 || opcode_ == kEscape + 0xd6
                              ? store_vector()
                              : !is_vector_ && prefix_ <= kShort && store_integer();
    store_.registers[REG_RIP] = static_cast<greg_t>(address_of(next_));
    return is_known ? std::optional(store_) : std::nullopt;
  }

 private:
  Word take_signed(std::size_t bytes) {
    std::int64_t value = 0;
    std::memcpy(&value, next_, bytes);
    next_ += bytes;
    const std::size_t rest = (64 - 8 * bytes) % 64;
    return (value << rest) >> rest;
  }

  void read_opcode() {
    for (; *next_ == kLock || *next_ == kShort || *next_ == kDouble || *next_ == kSingle; ++next_) {
      if (*next_ != kLock) prefix_ = std::max<unsigned>(prefix_, *next_);
    }
    if (*next_ >> 4 == 4) rex_ = *next_++;
    opcode_ = *next_++;
    if (opcode_ == kEscape >> 8) opcode_ = kEscape + *next_++;
    if (opcode_ != 0xc4 && opcode_ != 0xc5) return;
    // AVX packs all that into two or three bytes.
    is_vector_ = true;
    const bool is_long = opcode_ == 0xc4, has_escape = !is_long || (*next_ & 31) == 1;
    rex_ = (~unsigned{*next_} >> 5) & (is_long ? 7 : kHighRegister);
    const unsigned last = next_[is_long ? 1 : 0];
    next_ += is_long ? 2 : 1;
    prefix_ = std::array{0U, kShort, kSingle, kDouble}[last & 3];
    opcode_ = has_escape && (last & 4) == 0 ? kEscape + *next_++ : 0;
  }

  Word value_of(unsigned number, unsigned high) const {
    return thread_.gregs[kSlots[number + ((rex_ & high) != 0 ? 8 : 0)]];
  }

  /// False unless it names just the place of the fault, within one page.
  bool read_operands(std::size_t constant_bytes) {
    const unsigned mode = *next_ >> 6, form = *next_ & 7;
    field_ = (*next_++ >> 3) & 7;
    register_ = field_ + ((rex_ & kHighRegister) != 0 ? 8 : 0);
    if (mode == 3) return false;
    Address place = 0;
    unsigned base = form;
    if (form == 4) {
      const unsigned index = (*next_ >> 3) & 7;
      if (index != 4 || (rex_ & kHighIndex) != 0)
        place = value_of(index, kHighIndex) << (*next_ >> 6);
      base = *next_++ & 7;
    }
    const bool has_base = mode != 0 || base != 5;
    if (has_base) place += value_of(base, kHighBase);
    place += take_signed(mode == 2 || !has_base ? 4 : mode);
    constant_ = take_signed(constant_bytes);
    if (!has_base && form == 5) place += address_of(next_);
    return place == store_.place && place % kPageBytes + store_.bytes <= kPageBytes;
  }

  bool store_vector() {
    const bool is_one_word = prefix_ == kDouble || opcode_ == kEscape + 0xd6;
    store_.bytes = is_one_word ? 8 : prefix_ == kSingle ? 4 : 16;
    if (thread_.fpregs == nullptr || !read_operands(0)) return false;
    std::memcpy(store_.value.data(), &thread_.fpregs->_xmm[register_], store_.bytes);
    return true;
  }

  /// The lowest bit of each of these opcodes is clear for a single byte.
  bool store_integer() {
    const unsigned kind = opcode_ & ~1U;
    const bool has_constant = kind == 0x80 || kind == 0x82 || kind == 0xc6;
    const bool has_register = (kind < 0x38 && kind % 8 == 0) || kind == 0x86 || kind == 0x88 ||
                              kind == kEscape + 0xb0 || kind == kEscape + 0xc0;
    if (!has_constant && !has_register && kind != 0xfe) return false;
    store_.bytes = kind == opcode_ ? 1 : (rex_ & kWide) != 0 ? 8 : prefix_ == kShort ? 2 : 4;
    const std::size_t constant_bytes = kind == 0x82 ? 1 : std::min<std::size_t>(store_.bytes, 4);
    if (!read_operands(has_constant ? constant_bytes : 0)) return false;
    if (has_register && store_.bytes == 1 && rex_ == 0 && field_ >= 4) return false;  // As in `ah`.
    Word old = 0;
    std::memcpy(&old, reinterpret_cast<const void*>(store_.place), store_.bytes);
    return apply(kind, old, cut(has_constant ? constant_ : value_of(field_, kHighRegister)));
  }

  bool apply(unsigned kind, Word old, Word operand) {
    Word& value = store_.value[0] = operand;
    switch (kind) {
      case 0x88:  // mov
      case 0xc6:
        return true;
      case 0x86:  // xchg
        set_register(register_, old);
        return true;
      case kEscape + 0xc0:  // xadd
        set_register(register_, old);
        return compute(kAdd, old, operand);
      case kEscape + 0xb0: {  // cmpxchg
        const Word expected = cut(thread_.gregs[REG_RAX]);
        compute(kSubtract, expected, old);
        value = expected == old ? operand : old;
        if (expected != old) set_register(0, old);
        return true;
      }
      case 0xfe:  // inc, dec
        return field_ < 2 && compute(field_ == 0 ? kAdd : kSubtract, old, 1, kCarry);
      default:
        return compute(kind < 0x38 ? kind / 8 : field_, old, operand);
    }
  }

  bool compute(unsigned operation, Word left, Word right, Word kept_flags = 0) {
    Word result = 0, carries = 0;  // Out of each bit.
    if (operation == kAdd) {
      result = cut(left + right);
      carries = (left & right) | ((left | right) & ~result);
    } else if (operation == kSubtract) {
      result = cut(left - right);
      carries = (~left & right) | ((~left | right) & result);
    } else if (operation == kOr || operation == kAnd || operation == kXor) {
      result = operation == kOr ? left | right : operation == kAnd ? left & right : left ^ right;
    } else {
      return false;
    }
    const auto top_of = [&](Word word) { return (word >> (8 * store_.bytes - 1)) & 1; };
    const Word flags = top_of(carries) * kCarry | top_of(carries ^ (carries << 1)) * kOverflow |
                       top_of(result) * kSign | ((carries << 1) & kHalfCarry) |
                       (result == 0 ? kZero : 0) |
                       (std::popcount(result & 0xff) % 2 == 0 ? kParity : 0);
    const Word changed = (kCarry | kParity | kHalfCarry | kZero | kSign | kOverflow) & ~kept_flags;
    store_.registers[REG_EFL] =
        static_cast<greg_t>((thread_.gregs[REG_EFL] & ~changed) | (flags & changed));
    store_.value[0] = result;
    return true;
  }

  Word cut(Word value) const { return value & (~Word{0} >> (64 - 8 * store_.bytes)); }

  /// Four bytes clear the rest of a register, and fewer leave it.
  void set_register(unsigned number, Word value) {
    greg_t& whole = store_.registers[kSlots[number]];
    whole = static_cast<greg_t>(value | (store_.bytes < 4 ? whole & ~cut(~Word{0}) : 0));
  }

  const mcontext_t& thread_;
  const unsigned char* next_;
  unsigned prefix_ = 0;
  unsigned rex_ = 0;
  unsigned opcode_ = 0;
  bool is_vector_ = false;
  unsigned field_ = 0;     ///< Three bits that name a register, or else an operation.
  unsigned register_ = 0;  ///< With the fourth.
  Word constant_ = 0;
  Store store_;
};

}  // namespace

std::optional<Store> work_out_store(const mcontext_t& thread, Address place) {
  return Instruction(thread).work_out(place);
}

}  // namespace bellows::node
