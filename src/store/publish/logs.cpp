#include "store/publish/logs.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/file_crc.hpp"

namespace bellows::store {

bool begins_with(const Sight& file, const LogMark& log) {
  if (!file.exists() || file.size() < log.length) return false;
  return !log.crc || file.crc_of_first(log.length) ==
                         fmt::format("{:08x}", FileCrc::finish(*log.crc, log.length));
}

void Appends::add(const wire::Event& record) {
  constexpr std::size_t kMostBufferedBytes = 16 << 20;
  waiting_[record.file()] += record.data();
  bytes_ += record.data().size();
  if (bytes_ > kMostBufferedBytes) write();
}

void Appends::finish(bool looks_at_all) {
  write();
  for (const auto& [name, log] : logs_) {
    if (!looks_at_all && !too_long_.contains(name)) continue;
    const Sight file = folder_.look_at(name);
    file.size() > log.length ? set_aside_end(name, file) : folder_.adopt(file);
  }
}

void Appends::write() {
  for (const auto& [name, bytes] : std::exchange(waiting_, {})) write(name, bytes);
  bytes_ = 0;
}

// What an earlier try has left is written again, as its sync may have failed.
void Appends::write(const std::string& name, const Bytes& bytes) {
  LogMark& log = logs_[name];
  if (log.length == 0) begun_.insert(name);
  Sight file = folder_.look_at(name);
  if (file.size() > log.length && !bytes.starts_with(file.read(log.length, bytes.size()))) {
    set_aside_end(name, file);
    file = folder_.look_at(name);
  }
  if (file.size() < log.length) throw Error("{} has just been cut short", file.path());
  folder_.append(file, log.length, bytes);
  FileCrc added;
  added.add(log.length, bytes);
  if (log.crc) *log.crc ^= added.partial();
  log.length += bytes.size();
  if (file.size() > log.length) too_long_.insert(name);
}

void Appends::set_aside_end(const std::string& name, const Sight& file) {
  const std::uint64_t length = logs_.at(name).length;
  const std::uint64_t from = begun_.contains(name) ? 0 : length;
  const std::string aside = folder_.keep_aside(file, from, foreign_place(name, from));
  // What is set aside whole may be a link to it.
  if (from == 0 || file.has_other_names()) {
    folder_.cut(file, length, folder_.spare(file, kUncutFolder));
  } else {
    folder_.truncate(file, length);
  }
  notes_.add_foreign(file.path(), aside);
}

}  // namespace bellows::store
