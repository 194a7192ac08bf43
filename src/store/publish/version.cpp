#include "store/publish/version.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/file_crc.hpp"
#include "store/disk/files.hpp"
#include "store/publish/staging.hpp"

namespace bellows::store {
namespace {

constexpr std::int64_t kNanoseconds = 1'000'000'000;

std::optional<Disk::Status> status_of_file(Disk& disk, const std::string& path) {
  const std::optional<Disk::Status> status = disk.status(path);
  return status && status->is_folder ? std::nullopt : status;
}

}  // namespace

std::int64_t date_of(const wire::Event& record) {
  const bool is_a_time = record.t() > 0 && record.t() < kLatestUnixSeconds;
  return is_a_time ? static_cast<std::int64_t>(record.t()) : 0;
}

Version version_of(const wire::Event& record) {
  if (is_staged_path(record.source()))
    return {record.step(), record.bytes(), record.crc32(), record.source(), date_of(record)};
  FileCrc crc;
  crc.add(0, record.data());
  return {record.step(), record.data().size(), crc.text(record.data().size()), "", date_of(record)};
}

Sight::Sight(Disk& disk, std::string path, std::function<void()> on_headway)
    : disk_(&disk),
      path_(std::move(path)),
      on_headway_(std::move(on_headway)),
      status_(status_of_file(disk, path_)) {}

bool Sight::is(const Version& version) const {
  if (!exists() || size() != version.size) return false;
  if (!crc_) crc_ = crc_of_first(size());
  return crc_ == version.crc;
}

bool Sight::seems_to_be(const Version& version) const {
  return status_ && size() == version.size && status_->modified_ns == version.date * kNanoseconds;
}

bool Sight::is_older_than(std::int64_t date) const {
  return status_ && status_->modified_ns && *status_->modified_ns < date * kNanoseconds;
}

Bytes Sight::read(std::uint64_t offset, std::uint64_t size) const {
  return disk_->read(path_, offset, size);
}

std::string Sight::crc_of_first(std::uint64_t size) const {
  return crc_of(*disk_, path_, size, on_headway_);
}

void Sight::check_unchanged() const {
  const std::optional<Disk::Status> now = status_of_file(*disk_, path_);
  if (now && !(status_ && now->size == status_->size && now->modified_ns == status_->modified_ns))
    throw Error("{} is being changed by someone else", path_);
}

}  // namespace bellows::store
