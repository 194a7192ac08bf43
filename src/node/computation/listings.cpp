#include "node/computation/listings.hpp"

#include <dirent.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <memory>
#include <sstream>

#include "base/check.hpp"
#include "node/computation/file_names.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

constexpr const char* kListingsFile = "/listings";
constexpr std::size_t kMaxBytes = std::size_t{64} << 20;

std::size_t length_at(const std::string& entries, std::size_t at) {
  decltype(dirent64::d_reclen) length = 0;
  std::memcpy(&length, &entries[at + offsetof(dirent64, d_reclen)], sizeof length);
  return length;
}

/// Nothing if it cannot be read.
std::optional<std::string> take_entries(const std::string& name) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(name.c_str()), closedir);
  if (!folder) return std::nullopt;
  std::string entries;
  for (;;) {
    errno = 0;
    const dirent64* const entry = readdir64(folder.get());
    if (entry == nullptr) return errno == 0 ? std::optional(entries) : std::nullopt;
    entries.append(reinterpret_cast<const char*>(entry), entry->d_reclen);
  }
}

std::string names_in(const std::string& entries) {
  std::string names;
  for (std::size_t at = 0; at < entries.size(); at += length_at(entries, at))
    (names += &entries[at + offsetof(dirent64, d_name)]) += '/';
  return names;
}

}  // namespace

void Listings::write(store::Disk& job, wire::Computation& computation) {
  std::string text;
  for (const wire::Computation::Listing& one : computation.listings())
    text += fmt::format("{} {}{}{}", one.entries().size(), one.folder(), '\0', one.entries());
  computation.clear_listings();
  if (text.empty()) return;
  store::replace_file(job, computation.folder() + kListingsFile, "new",
                      store::with_checksum(text, kListingsFile));
}

// This may come before any constructor has run, and so before protobuf can be used. What cannot be
// read is lacking, and the node is refused for that.
Listings::Listings(const std::string& folder) : folder_(folder.empty() ? "" : target_of(folder)) {
  std::ifstream file(folder + kListingsFile, std::ios::binary);
  if (folder.empty() || !file) return;
  try {
    std::istringstream text(
        store::without_checksum((std::ostringstream() << file.rdbuf()).str(), kListingsFile));
    std::size_t bytes = 0;
    for (std::string name; std::getline(text >> bytes >> std::ws, name, '\0');) {
      std::string* const entries = &all_.emplace_back(bytes, '\0');
      text.read(entries->data(), static_cast<std::streamsize>(bytes));
      entries_[name] = entries;
    }
  } catch (const Error&) {
    entries_.clear();
  }
}

std::optional<const void*> Listings::next(const std::string& name, int folder, bool is_in_main) {
  const auto position = static_cast<std::size_t>(lseek(folder, 0, SEEK_CUR));
  // main() may wait for a file, so its last listing is the one that counts.
  if (folder_.empty() && is_in_main && position == 0) compare(name);
  std::unique_lock lock(mutex_);
  if (!entries_.contains(name)) return std::nullopt;
  const std::string& entries = *entries_.at(name);
  lock.unlock();
  if (position >= entries.size()) return nullptr;
  if (lseek(folder, static_cast<off_t>(position + length_at(entries, position)), SEEK_SET) < 0)
    return std::nullopt;
  return &entries[position];
}

void Listings::compare(const std::string& name) {
  const std::optional<std::string> now = take_entries(name);
  const std::lock_guard lock(mutex_);
  if (now && entries_.contains(name) && names_in(*now) == names_in(*entries_[name])) return;
  entries_.erase(name);
  if (now && folder_.empty()) entries_[name] = &all_.emplace_back(*now);
}

bool Listings::lacks(const std::string& name) {
  const std::lock_guard lock(mutex_);
  // An interpreter lists the folder of the job's copy of its script.
  return !entries_.contains(name) && !is_installed(name) &&
         (folder_.empty() || !name.starts_with(folder_ + '/'));
}

void Listings::describe(wire::Computation& found) {
  const std::lock_guard lock(mutex_);
  std::size_t bytes = 0;
  for (const auto& [name, entries] : entries_) {
    if ((bytes += entries->size()) > kMaxBytes)
      throw Error("main() lists too many files for the job to keep their names, as in {}", name);
    wire::Computation::Listing& listing = *found.add_listings();
    listing.set_folder(name);
    listing.set_entries(*entries);
  }
}

}  // namespace bellows::node
