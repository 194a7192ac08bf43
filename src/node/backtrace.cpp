#include "node/backtrace.hpp"

#include <cxxabi.h>
#include <execinfo.h>
#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <memory>

#ifdef BELLOWS_LIBBACKTRACE
#include <backtrace.h>
#endif

namespace bellows::node {

constexpr int kMaxFrames = 24;

void write_raw_backtrace(int descriptor) {
  std::array<void*, kMaxFrames> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), kMaxFrames), descriptor);
}

#ifdef BELLOWS_LIBBACKTRACE

namespace {

constexpr std::size_t kMaxNameLength = 160;

struct Walk {
  backtrace_state* state;
  std::string text;
  int frames = 0;
};

void ignore_error(void* /*data*/, const char* /*message*/, int /*number*/) {}

std::string demangled(const char* name) {
  const std::unique_ptr<char, decltype(&std::free)> plain(
      abi::__cxa_demangle(name, nullptr, nullptr, nullptr), &std::free);
  return std::string(plain ? plain.get() : name).substr(0, kMaxNameLength);
}

/// Without debugging information, the symbol table still has most functions' names.
const char* symbol_at(backtrace_state* state, std::uintptr_t address) {
  const char* name = nullptr;
  const auto found = [](void* data, std::uintptr_t, const char* symbol, std::uintptr_t,
                        std::uintptr_t) { *static_cast<const char**>(data) = symbol; };
  backtrace_syminfo(state, address, found, ignore_error, static_cast<void*>(&name));
  return name;
}

int add_frame(void* data, std::uintptr_t address, const char* file, int line,
              const char* function) {
  auto& walk = *static_cast<Walk*>(data);
  if (function == nullptr) function = symbol_at(walk.state, address);
  walk.text += fmt::format("#{} {:#x} {}", walk.frames, address,
                           function != nullptr ? demangled(function) : "??");
  walk.text += file != nullptr ? fmt::format(" at {}:{}\n", file, line) : "\n";
  return static_cast<int>(++walk.frames >= kMaxFrames);
}

}  // namespace

std::string readable_backtrace() {
  Walk walk{backtrace_create_state(nullptr, /*threaded=*/1, ignore_error, nullptr)};
  if (walk.state != nullptr) backtrace_full(walk.state, /*skip=*/1, add_frame, ignore_error, &walk);
  return walk.text;
}

#else

std::string readable_backtrace() {
  std::array<void*, kMaxFrames> frames{};
  const int count = backtrace(frames.data(), kMaxFrames);
  const std::unique_ptr<char*[], decltype(&std::free)> places(
      backtrace_symbols(frames.data(), count), &std::free);
  std::string text;
  for (int nth = 1; places && nth < count; ++nth)
    text += fmt::format("#{} {}\n", nth - 1, places[nth]);
  return text;
}

#endif

}  // namespace bellows::node
