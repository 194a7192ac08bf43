#include "net/rings.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::net {
namespace {

/// Before the bytes of each ring.
constexpr std::size_t kHeadBytes = 4096;
/// Each end tells the other after so many, so that they copy side by side.
constexpr std::size_t kPieceBytes = 64 << 10;

std::size_t size_of_both(std::size_t bytes) {
  return 2 * (kHeadBytes + bytes);
}

std::string name_for(std::string_view host, std::uint64_t token) {
  return fmt::format("bellows-faces-{:016x}-{:016x}", hash_bytes(host), token);
}

void* map(int descriptor, std::size_t bytes) {
  void* const memory =
      mmap(nullptr, size_of_both(bytes), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) return nullptr;
  madvise(memory, size_of_both(bytes), MADV_DONTFORK);
  return memory;
}

bool leads_to(const std::string& link, const std::string& name) {
  std::array<char, 128> target{};
  const ssize_t size = readlink(link.c_str(), target.data(), target.size());
  return std::string_view(target.data(), std::max<ssize_t>(size, 0)).starts_with("/memfd:" + name);
}

}  // namespace

/// All zeros at first. A flag is set before the counts are read, and taken after one has been
/// changed, so one of the two ends always sees the other.
struct Rings::Ring {
  alignas(128) std::atomic<std::uint64_t> written;
  alignas(128) std::atomic<std::uint64_t> read;
  alignas(128) std::atomic<bool> is_reader_asleep;
  alignas(128) std::atomic<bool> is_room_wanted;

  char* bytes() { return reinterpret_cast<char*>(this) + kHeadBytes; }
};

std::unique_ptr<Rings> Rings::make(std::string_view host, std::size_t bytes) {
  BELLOWS_CHECK(std::has_single_bit(bytes));
  // The kernel takes their memory for a file, and would end this process for one that is too large.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < size_of_both(bytes))
    return nullptr;
  Offer offer{.process = static_cast<std::uint32_t>(getpid())};
  if (getrandom(&offer.token, sizeof offer.token, 0) != sizeof offer.token) return nullptr;
  const int descriptor = memfd_create(name_for(host, offer.token).c_str(), MFD_CLOEXEC);
  if (descriptor < 0) return nullptr;
  offer.descriptor = descriptor;
  const bool has_size = ftruncate(descriptor, static_cast<off_t>(size_of_both(bytes))) == 0;
  if (void* const memory = has_size ? map(descriptor, bytes) : nullptr)
    return std::unique_ptr<Rings>(new Rings(memory, bytes, true, offer));
  close(descriptor);
  return nullptr;
}

/// On another machine those numbers mean any file at all, which must not even be opened.
std::unique_ptr<Rings> Rings::join(std::string_view host, const Offer& offer) {
  const std::string name = name_for(host, offer.token);
  const std::string link = fmt::format("/proc/{}/fd/{}", offer.process, offer.descriptor);
  const int descriptor = leads_to(link, name) ? open(link.c_str(), O_RDWR | O_CLOEXEC) : -1;
  if (descriptor < 0) return nullptr;
  struct stat status{};
  const bool is_the_one = leads_to(fmt::format("/proc/self/fd/{}", descriptor), name) &&
                          fstat(descriptor, &status) == 0;
  const std::size_t bytes = status.st_size / 2 - kHeadBytes;
  void* const memory = is_the_one && std::has_single_bit(bytes) ? map(descriptor, bytes) : nullptr;
  close(descriptor);
  return memory != nullptr ? std::unique_ptr<Rings>(new Rings(memory, bytes, false, offer))
                           : nullptr;
}

Rings::Rings(void* memory, std::size_t bytes, bool is_maker, const Offer& offer)
    : memory_(memory),
      bytes_(bytes),
      out_(*reinterpret_cast<Ring*>(static_cast<char*>(memory) +
                                    (is_maker ? 0 : kHeadBytes + bytes))),
      in_(*reinterpret_cast<Ring*>(static_cast<char*>(memory) +
                                   (is_maker ? kHeadBytes + bytes : 0))),
      offer_(offer),
      is_offered_(is_maker) {
  static_assert(sizeof(Ring) <= kHeadBytes && std::atomic<std::uint64_t>::is_always_lock_free);
  ask_to_be_woken();
}

Rings::~Rings() {
  end_offer();
  munmap(memory_, size_of_both(bytes_));
}

void Rings::end_offer() {
  if (std::exchange(is_offered_, false)) close(static_cast<int>(offer_.descriptor));
}

std::size_t Rings::write(std::span<const std::string_view> parts) {
  const std::uint64_t first = out_.written.load(std::memory_order_relaxed);
  std::uint64_t next = first;
  std::uint64_t told = first;
  const auto room = [&] { return bytes_ - std::min<std::uint64_t>(next - out_.read, bytes_); };
  for (std::string_view part : parts) {
    while (!part.empty()) {
      if (room() == 0) {
        out_.written = told = next;
        out_.is_room_wanted = true;
        if (room() == 0) return next - first;
      }
      const std::size_t at = next & (bytes_ - 1);
      const std::size_t size =
          part.copy(out_.bytes() + at, std::min({room(), bytes_ - at, kPieceBytes}));
      part.remove_prefix(size);
      if ((next += size) - told >= kPieceBytes) out_.written = told = next;
    }
  }
  out_.written = next;
  return next - first;
}

bool Rings::has_come() const {
  return in_.written != in_.read.load(std::memory_order_relaxed);
}

std::string_view Rings::peek() const {
  const std::uint64_t next = in_.read.load(std::memory_order_relaxed);
  const std::size_t at = next & (bytes_ - 1);
  return {in_.bytes() + at, std::min({in_.written - next, bytes_ - at, kPieceBytes})};
}

void Rings::consume(std::size_t bytes) {
  in_.read += bytes;
}

void Rings::ask_to_be_woken() {
  in_.is_reader_asleep = true;
}

bool Rings::take_sleeper() {
  return out_.is_reader_asleep && out_.is_reader_asleep.exchange(false);
}

bool Rings::take_wish_for_room() {
  return in_.is_room_wanted && in_.is_room_wanted.exchange(false);
}

}  // namespace bellows::net
