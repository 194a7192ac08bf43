#include "store/publish/staging.hpp"

#include "base/check.hpp"
#include "base/file_crc.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {

void Staging::stage(Disk& from, const std::string& path, Disk& to, Step step, std::uint64_t tag,
                    wire::Event& record) const {
  constexpr std::uint64_t kCopiedAtOnce = 4 << 20;
  const std::string staged = fmt::format("{}/{}-{}", folder, step, tag);
  FileCrc crc;
  std::uint64_t size = 0;
  try {
    const auto copy = to.create(staged);
    if (!copy) throw Error("{} has another writer", staged);
    for (Bytes bytes; !(bytes = from.read(path, size, kCopiedAtOnce)).empty();) {
      copy->append(bytes);
      crc.add(size, bytes);
      size += bytes.size();
    }
    is_durable ? copy->sync() : copy->close();
    if (is_durable) sync_path(to, staged);
  } catch (const Error&) {
    try_remove(to, staged);
    throw;
  }
  record.set_source(staged);
  record.set_bytes(size);
  record.set_crc32(crc.text(size));
}

bool is_staged_path(const std::string& path) {
  const std::string start = fmt::format("{}/", kStagedFolder);
  return path.starts_with(start) && numbers_in(path.substr(start.size())).size() == 2;
}

}  // namespace bellows::store
