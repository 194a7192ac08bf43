#include "node/computation/contents.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "node/computation/caller.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

using wire::Ingredient;

std::string text_of(const Ingredient& ingredient) {
  return fmt::format("{:016x}-{}-{}", ingredient.hash(), ingredient.size(),
                     ingredient.modified_ns());
}

class OpenFile {
 public:
  explicit OpenFile(const std::string& name)
      : descriptor_(open(name.c_str(), O_RDONLY | O_CLOEXEC)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (descriptor_ >= 0) close(descriptor_);
  }
  int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

/// Pieces of zeros count for nothing, so that holes need not be read, and a copy may fill them.
std::uint64_t hash_all_bytes(const std::string& name) {
  constexpr off_t kPieceBytes = off_t{1} << 20;
  const OpenFile file(name);
  const auto unreadable = [&] { return Error("cannot read {}: {}", name, std::strerror(errno)); };
  if (file.descriptor() < 0) throw unreadable();
  std::string piece(kPieceBytes, '\0');
  std::uint64_t hash = 0;
  for (off_t at = 0;; at += kPieceBytes) {
    const off_t data = lseek(file.descriptor(), at, SEEK_DATA);
    if (data < 0 && errno == ENXIO) return hash;
    at = std::max(at, data - data % kPieceBytes);
    off_t size = 0;
    while (size < kPieceBytes) {
      const ssize_t got = pread(file.descriptor(), &piece[size], kPieceBytes - size, at + size);
      if (got < 0 && errno != EINTR) throw unreadable();
      if (got == 0) break;
      size += std::max<ssize_t>(got, 0);
    }
    const std::string_view bytes(piece.data(), size);
    if (bytes.find_first_not_of('\0') != bytes.npos) hash = hash_bytes(bytes, hash + at);
    if (size < kPieceBytes) return hash;
  }
}

}  // namespace

Ingredient input_named(const std::string& name) {
  Ingredient input;
  input.set_kind(Ingredient::INPUT);
  input.set_name(name);
  return input;
}

Contents::Contents(std::shared_ptr<store::Disk> job, const wire::Computation& computation)
    : job_(std::move(job)), folder_(computation.folder()) {}

std::string Contents::record_of(const Ingredient& ingredient) const {
  return fmt::format("{}/opened/{:016x}", folder_,
                     hash_bytes(ingredient.name(), ingredient.kind()));
}

/// The record is a folder with an empty file for each version that a node has used. So two nodes
/// that come at once with different ones cannot both find theirs alone there.
bool Contents::admit(const Ingredient& ingredient) const {
  const std::string ours = text_of(ingredient);
  const std::string folder = record_of(ingredient);
  const auto is_ours = [&](const std::string& other) { return other == ours; };
  const std::vector<std::string> found = job_->list(folder);
  if (!std::ranges::all_of(found, is_ours)) return false;
  if (std::ranges::count(found, ours) > 0) return true;
  const std::string path = folder + "/" + ours;
  if (const auto file = job_->create(path)) file->sync();
  store::sync_path(*job_, path);
  return std::ranges::all_of(job_->list(folder), is_ours);
}

std::optional<Ingredient> Contents::describe(const std::string& name,
                                             const Version& version) const {
  constexpr std::uint64_t kWorthANoteBytes = 1 << 20;
  const bool is_large = version.size > kWorthANoteBytes;
  std::optional<std::uint64_t> hash = is_large ? recall(name, version) : std::nullopt;
  while (!hash) {
    const Version before = version_of(name);
    if (!before.looks_like(version)) return std::nullopt;
    hash = hash_all_bytes(name);
    if (version_of(name) != before) hash.reset();  // That may have been a mere chmod.
    if (hash && is_large) remember(name, before, *hash);
  }
  Ingredient input = input_named(name);
  input.set_hash(*hash);
  input.set_size(version.size);
  if (version.size > kMaxKeptFileBytes) input.set_modified_ns(version.modified_ns);
  return input;
}

bool Contents::is_as_at_first(const std::string& name, const Version& opened) const {
  const Inside inside;
  // What main() has read may since have been put right.
  if (version_of(name) != opened && !recall(name, opened)) return false;
  const std::optional<Ingredient> input = describe(name, opened);
  return input && admit(*input);
}

bool Contents::differs_from(const Contents& earlier, const std::string& name) const {
  const std::vector<std::string> then = earlier.job_->list(earlier.record_of(input_named(name)));
  return !then.empty() && then != job_->list(record_of(input_named(name)));
}

std::string Contents::folder_of(const std::string& name, const Version& version) const {
  const std::string key =
      fmt::format("{} {} {} {}", name, version.size, version.modified_ns, version.stamp);
  return fmt::format("{}/hashed/{:016x}", folder_, hash_bytes(key));
}

std::optional<std::uint64_t> Contents::recall(const std::string& name,
                                              const Version& version) const {
  const std::vector<std::string> found = job_->list(folder_of(name, version));
  if (found.size() != 1) return std::nullopt;
  const char* const end = found[0].data() + found[0].size();
  std::uint64_t hash = 0;
  if (std::from_chars(found[0].data(), end, hash, 16).ptr != end) return std::nullopt;
  return hash;
}

/// If this fails, the next process reads the file again.
void Contents::remember(const std::string& name, const Version& version, std::uint64_t hash) const {
  try {
    job_->create(fmt::format("{}/{:016x}", folder_of(name, version), hash));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
}

}  // namespace bellows::node
