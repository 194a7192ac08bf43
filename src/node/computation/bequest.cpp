#include "node/computation/bequest.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <span>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/inputs.hpp"

// The loader's, which takes a module and an offset. It gives a thread the variables of a library
// that was opened late only when they are first asked for.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" void* __tls_get_addr(const std::size_t* place);
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::weak]] void __tsan_init();

namespace bellows::node {
namespace {

thread_local bool is_main = false;

/// Zeros follow where `bytes` end.
template <class Number>
Number number_at(std::string_view bytes, std::size_t offset) {
  Number number = 0;
  if (offset < bytes.size()) bytes.copy(reinterpret_cast<char*>(&number), sizeof number, offset);
  return number;
}

bool is_address(std::uintptr_t number) {
  const auto page = static_cast<std::uintptr_t>(getpagesize());
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return msync(reinterpret_cast<void*>(number / page * page), page, MS_ASYNC) == 0;
}

/// Those of the system keep such things as the thread's number there, and the runtime uses them
/// too.
bool is_the_systems(std::string_view library) {
  return library.starts_with("/lib") || library.starts_with("/usr/lib");
}

}  // namespace

Bequest& Bequest::of_main() {
  static auto* const bequest = new Bequest;  // Threads may start until the very end.
  return *bequest;
}

void Bequest::take_stock() {
  const auto visit = [](dl_phdr_info* module, std::size_t /*size*/, void* self) {
    if (module->dlpi_tls_data == nullptr || is_the_systems(module->dlpi_name)) return 0;
    for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      if (part.p_type != PT_TLS) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* const first = reinterpret_cast<const char*>(module->dlpi_addr + part.p_vaddr);
      static_cast<Bequest*>(self)->add_changes(
          module->dlpi_tls_modid, {first, part.p_filesz},
          {static_cast<const char*>(module->dlpi_tls_data), part.p_memsz});
    }
    return 0;
  };
  const Work work = own_work();
  set_own_work(Work::kRuntime);  // As a new thread has it.
  pieces_.clear();
  // ThreadSanitizer keeps all that it knows of a thread among the program's own variables.
  if (__tsan_init == nullptr) dl_iterate_phdr(visit, this);
  set_own_work(work);
  is_main = true;
}

void Bequest::add_changes(std::size_t module, std::string_view first, std::string_view now) {
  for (std::size_t offset = 0; offset < now.size(); offset += sizeof(Value)) {
    Piece piece{module, offset, number_at<Value>(first, offset), number_at<Value>(now, offset),
                static_cast<std::uint8_t>(std::min(sizeof(Value), now.size() - offset))};
    if (piece.value == piece.first) continue;
    piece.is_of_address =
        is_address(number_at<std::uintptr_t>(now, offset - offset % sizeof(void*)));
    pieces_.push_back(piece);
  }
}

void* Bequest::Piece::place_here() const {
  const std::array place{module, offset};
  return __tls_get_addr(place.data());
}

/// Pairs of the first of a run of pieces, and the one after it.
Words Bequest::find_written() const {
  Words runs;
  for (std::size_t nth = 0; nth < pieces_.size(); ++nth) {
    const Piece& piece = pieces_[nth];
    if (std::memcmp(piece.place_here(), &piece.first, piece.bytes) == 0) continue;
    if (runs.empty() || (runs.back() != nth && runs.size() < kMaxWords))
      runs.insert(runs.end(), {nth, nth});
    runs.back() = nth + 1;
  }
  return runs;
}

void Bequest::leave_out(const Words& written) {
  for (std::size_t at = 0; at + 1 < written.size(); at += 2) {
    for (std::size_t nth = written[at]; nth < written[at + 1]; ++nth) pieces_.at(nth).bytes = 0;
  }
  std::erase_if(pieces_, [](const Piece& piece) { return piece.bytes == 0; });
}

void Bequest::hand_down() {
  std::set<std::size_t> with_addresses;
  for (const Piece& piece : pieces_) {
    if (piece.is_of_address) with_addresses.insert(piece.module);
  }
  std::erase_if(pieces_, [&](const Piece& piece) { return with_addresses.contains(piece.module); });
  if (!is_empty()) grid::before_first_call(inherit);
}

void Bequest::inherit() {
  if (is_main) return;
  for (const Piece& piece : of_main().pieces_)
    std::memcpy(piece.place_here(), &piece.value, piece.bytes);
}

}  // namespace bellows::node
