#include "node/computation/contents.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <set>
#include <sstream>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

using wire::Ingredient;

constexpr const char* kJustPresent = "present";
constexpr const char* kDenial = "denied";
constexpr const char* kAnswersFile = "/asked";

std::string text_of(const Ingredient& ingredient) {
  return fmt::format("{:016x}-{}-{}", ingredient.hash(), ingredient.size(),
                     ingredient.modified_ns());
}

std::string text_of_presence(bool exists) {
  return exists ? kJustPresent : text_of(absent_input(""));
}

std::string text_of_answer(const std::string& name, bool exists) {
  return (exists ? "+" : "-") + name;
}

bool is_unread(const std::string& text) {
  return text == kJustPresent || text == kDenial || text == text_of_presence(false);
}

bool agree(const std::string& one, const std::string& other) {
  if (one == kDenial || other == kDenial) return is_unread(one) && is_unread(other);
  const std::string absent = text_of_presence(false);
  return one == other ||
         ((one == kJustPresent || other == kJustPresent) && one != absent && other != absent);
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

Ingredient absent_input(const std::string& name) {
  Ingredient input = input_named(name);
  input.set_modified_ns(kAbsent.modified_ns);
  return input;
}

Contents::Contents(std::shared_ptr<store::Disk> job, const wire::Computation& computation)
    : job_(std::move(job)), folder_(computation.folder()) {}

bool Contents::admit(const Ingredient& ingredient) const {
  return admit(ingredient, text_of(ingredient));
}

bool Contents::admit_presence(const std::string& name, bool exists) const {
  if (admit(input_named(name), text_of_presence(exists)) || exists) return true;
  return std::ranges::all_of(job_->list(record_of(input_named(name))), is_unread);
}

bool Contents::admit_denial(const std::string& name) const {
  return admit(input_named(name), kDenial);
}

bool Contents::has_done_without(const std::string& name) const {
  return std::ranges::any_of(job_->list(record_of(input_named(name))), [](const std::string& text) {
    return text == kDenial || text == text_of_presence(false);
  });
}

bool Contents::contradicts(const std::string& name, bool exists) const {
  return std::ranges::count(job_->list(record_of(input_named(name))), text_of_presence(!exists)) >
         0;
}

std::optional<Answer> Contents::find_other_answer(const std::string& name, bool exists) const {
  if (job_->list(record_of(input_named(name))) != std::vector{text_of_presence(!exists)})
    return std::nullopt;
  if (exists) return Answer{};
  const std::vector<std::string> sizes = job_->list(sizes_of(name));
  const auto size = sizes.size() == 1 ? store::numbers_in(sizes[0]) : std::vector<std::uint64_t>();
  if (size.size() != 1) return std::nullopt;
  return Answer{true, size[0], true};
}

void Contents::note_size(const std::string& name, std::uint64_t size) const {
  if (job_->list(sizes_of(name)).empty()) job_->create(fmt::format("{}/{}", sizes_of(name), size));
}

std::string Contents::sizes_of(const std::string& name) const {
  return fmt::format("{}/sized/{:016x}", folder_, hash_bytes(name));
}

std::string Contents::record_of(const Ingredient& ingredient) const {
  return fmt::format("{}/opened/{:016x}", folder_,
                     hash_bytes(ingredient.name(), ingredient.kind()));
}

/// The record is a folder with an empty file for each version that a node has used. So two nodes
/// that come at once with different ones cannot both find theirs alone there.
bool Contents::admit(const Ingredient& ingredient, const std::string& ours) const {
  const std::string folder = record_of(ingredient);
  const auto is_compatible = [&](const std::string& other) { return agree(ours, other); };
  const std::vector<std::string> found = job_->list(folder);
  if (!std::ranges::all_of(found, is_compatible)) return false;
  if (std::ranges::count(found, ours) > 0) return true;
  const std::string path = folder + "/" + ours;
  if (const auto file = job_->create(path)) file->sync();
  store::sync_path(*job_, path);
  return std::ranges::all_of(job_->list(folder), is_compatible);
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

void Contents::note_answers(const std::map<std::string, bool>& answers) const {
  if (answers.empty()) return;
  std::string texts;
  for (const auto& [name, exists] : answers) texts += text_of_answer(name, exists) + '\0';
  store::replace_file(*job_, folder_ + kAnswersFile, "new", texts);
}

std::vector<std::string> Contents::other_answers(const std::map<std::string, bool>& answers) const {
  if (answers.empty()) return {};
  std::istringstream texts(store::read_file(*job_, folder_ + kAnswersFile).value_or(""));
  std::set<std::string> first;
  for (std::string text; std::getline(texts, text, '\0');) first.insert(text);
  std::vector<std::string> names;
  for (const auto& [name, exists] : answers) {
    if (first.contains(text_of_answer(name, !exists))) names.push_back(name);
  }
  return names;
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
