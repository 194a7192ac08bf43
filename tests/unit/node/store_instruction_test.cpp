#include "node/state/store_instruction.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <vector>

namespace bellows::node {
namespace {

using Word = std::uint64_t;

/// All that the instructions below read or write.
struct Machine {
  Word rax = 0, rdx = 0, rsi = 0, flags = 0;
  Address begin = 0, end = 0;  ///< Of the instruction.
};

alignas(16) std::array<Word, 2> memory asm("store_test_memory");
constexpr double kInVector = 2.5;
constexpr Word kIndex = 3;

// It steps over the red zone, in which the compiler may keep its own.
#define ON_PROCESSOR(text)                                                            \
  Case {                                                                              \
    text, [](Machine& state) {                                                        \
      Word* place = memory.data();                                                    \
      asm volatile(                                                                   \
          "movq %[real], %%xmm9; mov %%rdi, %%r13; mov %%rsi, %%r10; mov $3, %%r12\n" \
          "lea -128(%%rsp), %%rsp; push %%rcx; popf\n"                                \
          "1: " text                                                                  \
          "\n2: pushf; pop %%rcx; lea 128(%%rsp), %%rsp\n"                            \
          "lea 1b(%%rip), %%rbx; lea 2b(%%rip), %%rdi"                                \
          : "+a"(state.rax), "+d"(state.rdx), "+S"(state.rsi), "+c"(state.flags),     \
            "=&b"(state.begin), "+D"(place)                                           \
          : [real] "r"(kInVector)                                                     \
          : "r10", "r12", "r13", "xmm9", "cc", "memory");                             \
      state.end = address_of(place);                                                  \
    }                                                                                 \
  }

struct Case {
  const char* text;
  void (*run)(Machine&);
};

std::vector<Case> known_cases() {
  std::vector<Case> cases{
      ON_PROCESSOR("movb %%dl, (%%rdi)"),
      ON_PROCESSOR("movb %%sil, (%%rdi)"),
      ON_PROCESSOR("movw $-2, (%%rdi)"),
      ON_PROCESSOR("movq %%r10, (%%r13)"),
      ON_PROCESSOR("movq $-7, store_test_memory(%%rip)"),
      ON_PROCESSOR("movl %%edx, -24(%%r13, %%r12, 8)"),
      ON_PROCESSOR("%{disp32%} addl $1, -3(%%rdi, %%r12)"),
      ON_PROCESSOR("lock addq $-70000, (%%rdi)"),
      ON_PROCESSOR("lock addb $100, (%%rdi)"),
      ON_PROCESSOR("addw %%dx, (%%rdi)"),
      ON_PROCESSOR("lock subl %%edx, (%%rdi)"),
      ON_PROCESSOR("subq $1, store_test_memory(%%rip)"),
      ON_PROCESSOR("lock andl $-2, (%%rdi)"),
      ON_PROCESSOR("lock orq %%rsi, (%%rdi)"),
      ON_PROCESSOR("xorb %%al, (%%rdi)"),
      ON_PROCESSOR("lock incq (%%rdi)"),
      ON_PROCESSOR("lock decl (%%rdi)"),
      ON_PROCESSOR("xchgl %%eax, (%%rdi)"),
      ON_PROCESSOR("xchgb %%dl, (%%rdi)"),
      ON_PROCESSOR("lock xaddl %%edx, (%%rdi)"),
      ON_PROCESSOR("lock xaddq %%rax, (%%rdi)"),
      ON_PROCESSOR("lock cmpxchgl %%edx, (%%rdi)"),
      ON_PROCESSOR("lock cmpxchgq %%r10, (%%rdi)"),
      ON_PROCESSOR("lock cmpxchgb %%dl, (%%rdi)"),
      ON_PROCESSOR("movsd %%xmm9, (%%rdi)"),
      ON_PROCESSOR("movss %%xmm9, (%%rdi)"),
      ON_PROCESSOR("movq %%xmm9, (%%rdi)"),
      ON_PROCESSOR("movups %%xmm9, (%%rdi)"),
  };
  if (__builtin_cpu_supports("avx")) {
    cases.push_back(ON_PROCESSOR("vmovsd %%xmm9, (%%rdi)"));
    cases.push_back(ON_PROCESSOR("vmovss %%xmm9, (%%r13)"));
  }
  return cases;
}

/// Whatever else a compiler keeps in registers, the instruction at `code` needs none of it.
std::optional<Store> work_out(const Machine& state, Address code, Address place) {
  _libc_fpstate vectors{};
  std::memcpy(&vectors._xmm[9], &kInVector, sizeof kInVector);
  mcontext_t thread{};
  thread.fpregs = &vectors;
  const auto set = [&](int slot, Word value) { thread.gregs[slot] = static_cast<greg_t>(value); };
  set(REG_RAX, state.rax), set(REG_RDX, state.rdx), set(REG_RSI, state.rsi);
  set(REG_R10, state.rsi), set(REG_R12, kIndex), set(REG_EFL, state.flags), set(REG_RIP, code);
  set(REG_RDI, address_of(memory.data())), set(REG_R13, address_of(memory.data()));
  return work_out_store(thread, place);
}

void expect_as_on_processor(const Case& one, const Machine& before, Word old) {
  constexpr Word kFlagsOfArithmetic = 0x8d5;
  Machine after = before;
  memory = {old, ~old};
  one.run(after);
  const std::array<Word, 2> written = memory;
  memory = {old, ~old};
  const std::optional<Store> store = work_out(before, after.begin, address_of(memory.data()));
  ASSERT_TRUE(store);
  std::memcpy(memory.data(), store->value.data(), store->bytes);
  ASSERT_EQ(memory, written);
  const auto now = [&](int slot) { return static_cast<Word>(store->registers[slot]); };
  ASSERT_EQ((std::array{now(REG_RAX), now(REG_RDX), now(REG_RSI), now(REG_RIP)}),
            (std::array{after.rax, after.rdx, after.rsi, after.end}));
  // Logic leaves the half carry undefined.
  const bool is_logic = std::strstr(one.text, "or") || std::strstr(one.text, "and");
  ASSERT_EQ((now(REG_EFL) ^ after.flags) & kFlagsOfArithmetic & ~Word{is_logic ? 16U : 0U}, 0U);
}

TEST(StoreInstruction, IsWorkedOutAsTheProcessorRunsIt) {
  constexpr std::array<Word, 9> kValues{
      0, 1, 0x7f, 0xff, 0x8000, 0x7fff'ffff, 1ULL << 63, ~Word{0}, 0x1234'5678'ffff'ffff};
  for (const Case& one : known_cases()) {
    SCOPED_TRACE(one.text);
    for (const Word old : kValues) {
      for (const Word rax : kValues) {
        for (const Word other : kValues) {
          const Machine before{
              .rax = rax, .rdx = other, .rsi = ~other, .flags = 0x202 | (rax & 0xc1)};
          ASSERT_NO_FATAL_FAILURE(expect_as_on_processor(one, before, old));
        }
      }
    }
  }
}

TEST(StoreInstruction, OthersAreLeftToTheProcessor) {
  for (const Case& one : {ON_PROCESSOR("movb %%ah, (%%rdi)"), ON_PROCESSOR("adcl $1, (%%rdi)"),
                          ON_PROCESSOR("notq (%%rdi)"), ON_PROCESSOR("lock btsl $1, (%%rdi)"),
                          ON_PROCESSOR("stosb"), ON_PROCESSOR("movl $1, 4(%%rdi)")}) {
    Machine state{.flags = 0x202};
    one.run(state);
    EXPECT_FALSE(work_out({}, state.begin, address_of(memory.data()))) << one.text;
  }
}

}  // namespace
}  // namespace bellows::node
