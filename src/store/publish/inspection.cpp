#include "store/publish/inspection.hpp"

#include <map>
#include <optional>

#include "base/file_crc.hpp"
#include "store/disk/files.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/file_records.hpp"
#include "store/publish/progress.hpp"
#include "store/publish/publisher.hpp"
#include "store/publish/staging.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

struct Expected {
  bool is_log = false;
  bool is_known = true;  ///< No later record may have changed it.
  std::uint64_t bytes = 0;
  FileCrc carried;
  std::optional<std::string> staged_crc;

  void add(const wire::Event& record) {
    if (record.event() != wire::kAppend) *this = {};
    is_log = record.event() == wire::kAppend;
    if (!is_log && is_staged_path(record.source())) {
      bytes = record.bytes();
      staged_crc = record.crc32();
    } else {
      carried.add(bytes, record.data());
      bytes += record.data().size();
    }
  }

  std::string crc() const { return staged_crc ? *staged_crc : carried.text(bytes); }
};

}  // namespace

Inspection inspect_files(Disk& job, bool is_at_rest, const std::function<void()>& on_headway) {
  const std::optional<Progress> progress = read_progress(job);
  if (!progress) return {};
  const FileRecords records(job, {}, progress->place);
  if (!records.has_sought() || records.rewinds() != progress->rewinds) return {};
  std::map<std::string, Expected> files;
  FileKinds kinds;
  records.for_each([&](const FileRecords::Entry& entry) {
    on_headway();
    if (entry.rewind > 0 || !kinds.admit(entry.record).empty()) return;
    if (entry.place <= progress->place) return files[entry.record.file()].add(entry.record);
    const auto file = files.find(entry.record.file());
    if (file != files.end()) file->second.is_known = false;
  });
  Inspection found;
  for (const auto& [name, file] : files) {
    if (!file.is_log && !(is_at_rest && file.is_known)) continue;
    const std::string path = fmt::format("{}/{}", kFilesFolder, name);
    const std::optional<std::uint64_t> size = job.size(path);
    if (!size) {
      found.missing.push_back(path);
    } else if ((file.is_log ? size < file.bytes : size != file.bytes) ||
               crc_of(job, path, file.bytes, on_headway) != file.crc()) {
      found.changed.push_back(path);
    }
  }
  return found;
}

}  // namespace bellows::store
