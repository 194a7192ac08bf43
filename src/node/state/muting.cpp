#include "node/state/muting.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <ostream>
#include <sstream>

// Only a Fortran program has them, and it may have linked them statically.
extern "C" {
[[gnu::weak]] void _gfortran_st_write(void*);       // NOLINT(readability-identifier-naming)
[[gnu::weak]] void _gfortran_st_write_done(void*);  // NOLINT(readability-identifier-naming)
}

namespace bellows::node {
namespace {

/// Puts a jump at the start of a library's function.
class Detour {
 public:
  Detour() = default;
  template <class Code, class Function>
  Detour(Code* code, Function* target) {
    const auto address = reinterpret_cast<std::uintptr_t>(code);
    const std::uintptr_t in_page = address % getpagesize();
    if (address == 0 || mprotect(reinterpret_cast<void*>(address - in_page), in_page + code_.size(),
                                 PROT_READ | PROT_WRITE | PROT_EXEC) != 0)
      return;
    start_ = reinterpret_cast<unsigned char*>(address);
    const auto destination = reinterpret_cast<std::uintptr_t>(target);
    std::memcpy(&code_[2], &destination, sizeof destination);
    toggle();
  }

  void toggle() { std::swap_ranges(code_.begin(), code_.end(), start_); }

 private:
  unsigned char* start_ = nullptr;
  /// movabs $target, %r11; jmp *%r11
  std::array<unsigned char, 13> code_{0x49, 0xbb, 0, 0, 0, 0, 0, 0, 0, 0, 0x41, 0xff, 0xe3};
};

int print_nothing() {
  return 1;
}

std::size_t write_nothing(const void* /*items*/, std::size_t /*size*/, std::size_t count) {
  return count;
}

/// Every insertion into a stream first asks one of these whether it may go on.
struct Sentry {
  bool is_ok;
  std::ostream* stream;
};

void make_sentry(Sentry* sentry, std::ostream& stream) {
  *sentry = {stream.good() && dynamic_cast<std::stringbuf*>(stream.rdbuf()) != nullptr, &stream};
}

/// How the parameters of a Fortran statement begin.
struct Statement {
  std::int32_t flags;
  std::int32_t unit;
};

/// One is for a statement's start, and one for its end.
std::array<Detour, 2> fortran_detours;

/// A write to a file is made to fail quietly, so that its items are passed over, and then to seem
/// to have worked. A write to a text is real.
template <int Part>
void write_in_fortran(Statement* statement) {
  constexpr std::int32_t kHasFailed = 1;
  constexpr std::int32_t kMayFail = 4;
  constexpr std::int32_t kNoUnit = -5;
  constexpr std::int32_t kTextUnit = -1;
  if (statement->unit != kTextUnit) {
    if (Part == 1) {
      statement->flags &= ~kHasFailed;
      return;
    }
    *statement = {kMayFail, kNoUnit};
  }
  fortran_detours[Part].toggle();
  (Part == 0 ? _gfortran_st_write : _gfortran_st_write_done)(statement);
  fortran_detours[Part].toggle();
}

}  // namespace

void mute_printing() {
  for (const char* const name :
       {"printf", "fprintf", "vprintf", "vfprintf", "__printf_chk", "__fprintf_chk",
        "__vfprintf_chk", "puts", "fputs", "putchar", "putc", "fputc"})
    const Detour detour(dlsym(RTLD_DEFAULT, name), print_nothing);
  const Detour of_items(dlsym(RTLD_DEFAULT, "fwrite"), write_nothing);
  const Detour of_streams(dlsym(RTLD_DEFAULT, "_ZNSo6sentryC1ERSo"), make_sentry);
  fortran_detours = {Detour(_gfortran_st_write, write_in_fortran<0>),
                     Detour(_gfortran_st_write_done, write_in_fortran<1>)};
}

}  // namespace bellows::node
