#include "store/disk/files.hpp"

#include <algorithm>
#include <charconv>

#include "base/check.hpp"
#include "base/file_crc.hpp"
#include "base/hash.hpp"

namespace bellows::store {
namespace {

constexpr std::size_t kChecksumBytes = 16;

std::string checksum(std::string_view bytes, std::string_view path) {
  return fmt::format("{:016x}", hash_bytes(bytes, hash_bytes(path)));
}

}  // namespace

Bytes with_checksum(Bytes bytes, std::string_view path) {
  bytes += checksum(bytes, path);
  return bytes;
}

Bytes without_checksum(Bytes bytes, std::string_view path) {
  if (bytes.size() >= kChecksumBytes) {
    const std::string_view body(bytes.data(), bytes.size() - kChecksumBytes);
    if (bytes.ends_with(checksum(body, path))) {
      bytes.resize(body.size());
      return bytes;
    }
  }
  throw Damage("{} is truncated or damaged", path);
}

std::optional<Bytes> read_file(Disk& disk, const std::string& path, std::uint64_t most) {
  const auto size = disk.size(path);
  if (!size) return std::nullopt;
  // A longer file may have taken its place since. Only a read that comes short has reached the end.
  for (std::uint64_t least = *size; least <= most;) {
    const std::uint64_t asked = least == *size ? least + 1 : 2 * least;
    Bytes bytes = disk.read(path, 0, asked);
    if (bytes.size() < asked && bytes.size() <= most) return bytes;
    least = bytes.size();
  }
  throw Damage("{} is damaged: it has over {} bytes", path, most);
}

Bytes read_text(Disk& disk, const std::string& path) {
  constexpr std::uint64_t kFirstBytes = 16 << 20;
  const std::uint64_t size = disk.size(path).value_or(0);
  if (size == 0) return "";
  // Each read is from the start, so that the text is that of one file, though it is being replaced.
  for (std::uint64_t asked = std::min(size + 1, kFirstBytes);; asked *= 2) {
    Bytes text = disk.read(path, 0, asked);
    if (const std::size_t zero = text.find('\0'); zero != Bytes::npos)
      return text.substr(0, zero + 1);
    if (text.size() < asked) return text;
  }
}

std::string crc_of(Disk& disk, const std::string& path, std::uint64_t size,
                   const std::function<void()>& on_headway) {
  constexpr std::uint64_t kReadBytes = 32 << 20;
  FileCrc crc;
  for (std::uint64_t at = 0; at < size; at += kReadBytes) {
    on_headway();
    crc.add(at, disk.read(path, at, std::min(kReadBytes, size - at)));
  }
  return crc.text(size);
}

void copy_bytes(Disk& disk, const std::string& path, std::uint64_t begin, std::uint64_t end,
                Disk::Writer& to) {
  constexpr std::uint64_t kCopiedAtOnce = 4 << 20;
  while (begin < end) {
    const Bytes bytes = disk.read(path, begin, std::min(kCopiedAtOnce, end - begin));
    if (bytes.empty()) return;
    to.append(bytes);
    begin += bytes.size();
  }
}

bool try_link(Disk& disk, const std::string& from, const std::string& to) try {
  disk.link(from, to);
  return true;
} catch (const OtherDisk&) {
  return false;
}

std::string folder_above(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string::npos ? 0 : slash);
}

Draft::Draft(Disk& disk, std::string path, std::string_view tag)
    : disk_(&disk),
      path_(std::move(path)),
      draft_(draft_path(path_, tag)),
      file_(disk.create(draft_)) {
  if (!file_) {
    disk.remove(draft_);
    file_ = disk.create(draft_);
  }
  if (!file_) throw Error("cannot write {}: another process is writing it", path_);
}

void Draft::read_back(std::uint64_t offset, std::string_view bytes) const {
  constexpr std::size_t kBlockBytes = 2 << 20;  // The node may have no memory for a second copy.
  for (std::size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    const std::string_view block = bytes.substr(at, kBlockBytes);
    if (disk_->read(draft_, offset + at, block.size()) != block)
      throw Error("{} does not read back as it was written", path_);
  }
}

void Draft::commit() {
  file_->sync();
  file_.reset();
  disk_->rename(draft_, path_);
  sync_path(*disk_, path_);
}

void Draft::discard() {
  file_.reset();
  try_remove(*disk_, draft_);
}

void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  const std::function<void(Disk::Writer&)>& fill) {
  Draft draft(disk, path, tag);
  try {
    fill(draft.file());
    draft.commit();
  } catch (const Error&) {
    draft.discard();
    throw;
  }
}

void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  std::string_view bytes) {
  replace_file(disk, path, tag, [&](Disk::Writer& file) { file.append(bytes); });
}

void write_verified(Disk& disk, const std::string& path, std::string_view tag,
                    std::string_view bytes) {
  Draft draft(disk, path, tag);
  try {
    draft.file().append(bytes);
    draft.read_back(0, bytes);
    draft.commit();
  } catch (const Error&) {
    draft.discard();
    throw;
  }
}

bool check_reading(Disk& disk, const std::string& path) {
  const Bytes written(4096, 't');
  std::optional<Bytes> read;
  try {
    replace_file(disk, path, "new", written);
    read = disk.read(path, 0, written.size());
  } catch (const Error&) {
    read.reset();
  }
  try_remove(disk, path);
  if (read && read != written) {
    throw Error("a file in {} does not read back as it was written",
                path.substr(0, path.rfind('/')));
  }
  return read.has_value();
}

std::string draft_path(std::string_view path, std::string_view tag) {
  return fmt::format("{}.{}.tmp", path, tag);
}

void sync_path(Disk& disk, std::string path) {
  while (!path.empty()) {
    const std::size_t slash = path.rfind('/');
    path.resize(slash == std::string::npos ? 0 : slash);
    disk.sync_folder(path);
  }
}

bool try_remove(Disk& disk, const std::string& path) {
  try {
    disk.remove(path);
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::vector<std::uint64_t> numbers_in(std::string_view name) {
  std::vector<std::uint64_t> numbers;
  const char* const end = name.data() + name.size();
  for (const char* at = name.data();;) {
    const auto [next, error] = std::from_chars(at, end, numbers.emplace_back());
    if (error != std::errc() || (next != end && *next != '-')) return {};
    if (next == end) return numbers;
    at = next + 1;
  }
}

}  // namespace bellows::store
