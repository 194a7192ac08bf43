#include "node/computation/version.hpp"

#include <fcntl.h>

#include <array>
#include <ctime>

#include "base/hash.hpp"
#include "node/computation/mapped_file.hpp"

namespace bellows::node {
namespace {

constexpr std::int64_t kBillion = 1'000'000'000;

std::int64_t nanoseconds(const timespec& time) {
  return time.tv_sec * kBillion + time.tv_nsec;
}

}  // namespace

Version version_of(const struct stat& status) {
  return {static_cast<std::uint64_t>(status.st_size), nanoseconds(status.st_mtim),
          status.st_ino * 0x9e3779b97f4a7c15 + nanoseconds(status.st_ctim)};
}

Version version_of(const std::string& name) {
  struct stat status{};
  return stat(name.c_str(), &status) == 0 ? version_of(status) : kAbsent;
}

void set_modified(const std::string& name, std::int64_t modified_ns) {
  if (version_of(name).modified_ns == modified_ns) return;
  const std::int64_t rest = (modified_ns % kBillion + kBillion) % kBillion;
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {(modified_ns - rest) / kBillion, rest}}};
  utimensat(AT_FDCWD, name.c_str(), times.data(), 0);
}

std::uint64_t hash_of_input(std::string_view bytes, bool is_whole) {
  constexpr std::size_t kPieces = 16;
  constexpr std::size_t kPieceBytes = 4096;
  if (is_whole) return hash_bytes(bytes);
  std::uint64_t hash = 0;
  for (std::size_t piece = 0; piece < kPieces; ++piece) {
    hash = hash_bytes(bytes.substr(bytes.size() / kPieces * piece, kPieceBytes), hash);
  }
  return hash;
}

std::uint64_t hash_of_file(const std::string& path) {
  const MappedFile file(path);
  return hash_of_input(file.bytes(), file.bytes().size() <= kMaxKeptFileBytes);
}

}  // namespace bellows::node
