#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "store/disk/disk.hpp"

namespace bellows::testing {

/// A folder in memory that promises no more than POSIX does: bytes last only once their file is
/// synced, and a change of names only once its folder is. For one thread.
class FakeDisk : public store::Disk {
 public:
  /// Runs before every call, and in the middle and at the end of every append. It may throw Error,
  /// or use the disk as another node would; it is not run for the calls that it makes itself.
  std::function<void()> on_call;
  bool remote = false;
  /// As a server may, which takes every write and then has no room.
  bool refuses_at_sync = false;
  bool refuses_at_close = false;
  /// As an NFS client does, until it lists the folder that the name is in.
  bool remembers_absences = false;
  bool has_hard_links = true;
  std::optional<std::string> unreadable_folder;  ///< No name can be looked up in it.
  std::function<void(Bytes&)> on_read;           ///< May spoil what a read gives.
  std::function<void(Bytes&)> on_write;          ///< Or what an append writes.

  /// What might be left after a power cut now. Seed zero loses all that can be lost.
  std::shared_ptr<FakeDisk> after_power_cut(unsigned seed) const {
    std::minstd_rand random(seed * 7919);
    const auto up_to = [&](std::size_t most) { return seed == 0 ? 0 : random() % (most + 1); };
    std::set<std::string> paths;
    for (const auto& [path, file] : live_) paths.insert(path);
    for (const auto& [path, file] : durable_) paths.insert(path);
    auto disk = std::make_shared<FakeDisk>();
    for (const std::string& path : paths) {
      const Entries& source = up_to(1) == 1 ? live_ : durable_;
      const std::string folder = parent(path);
      if (!source.contains(path) || !(folder.empty() || disk->live_.contains(folder))) continue;
      File file = *source.at(path);
      for (const std::size_t offset : std::exchange(file.given_up, {})) file.bytes[offset] = 0;
      file.bytes.resize(file.synced + up_to(file.bytes.size() - file.synced));
      file.synced = file.bytes.size();
      disk->live_[path] = std::make_shared<File>(file);
    }
    disk->durable_ = disk->live_;
    return disk;
  }

  /// As Linux does when a device fails: what is not synced stays in the cache, but counts as clean.
  void give_up_unsynced() {
    for (auto& [path, file] : live_) {
      for (auto at = file->synced; at < file->bytes.size(); ++at) file->given_up.insert(at);
      file->has_failed = !file->given_up.empty();
    }
  }

  /// For damaging a file.
  Bytes& contents(const std::string& path) { return live_.at(path)->bytes; }

  std::unique_ptr<Writer> create(const std::string& path) override {
    announce();
    if (live_.contains(path)) return nullptr;
    for (std::string above = path; !above.empty(); above = parent(above)) {
      live_.try_emplace(above, std::make_shared<File>());
    }
    return std::make_unique<FileWriter>(*this, live_[path]);
  }

  std::unique_ptr<Patcher> patch(const std::string& path) override {
    announce();
    return std::make_unique<NfsPatcher>(existing(path));
  }

  Bytes read(const std::string& path, std::uint64_t offset, std::uint64_t size) override {
    announce();
    const auto within = live_.lower_bound(path + '/');
    if (within != live_.end() && within->first.starts_with(path + '/'))
      throw Error("{} is a folder", path);
    const Bytes& bytes = existing(path)->bytes;
    Bytes given = offset < bytes.size() ? bytes.substr(offset, size) : Bytes();
    if (on_read) on_read(given);
    return given;
  }

  std::optional<std::uint64_t> size(const std::string& path) override {
    announce();
    if (parent(path) == unreadable_folder) throw Error("{}: Input/output error", path);
    if (seems_absent(path)) return std::nullopt;
    return live_[path]->bytes.size();
  }

  std::vector<std::string> list(const std::string& folder) override {
    announce();
    std::vector<std::string> names;
    if (seems_absent(folder)) return names;
    std::erase_if(absences_, [&](const std::string& path) { return parent(path) == folder; });
    for (const auto& [path, file] : live_) {
      if (parent(path) == folder) names.push_back(path.substr(path.rfind('/') + 1));
    }
    return names;
  }

  void rename(const std::string& from, const std::string& to) override {
    announce();
    if (!parent(to).empty()) existing(parent(to));
    live_[to] = existing(from);
    live_.erase(from);
  }

  void link(const std::string& from, const std::string& to) override {
    announce();
    if (!has_hard_links) throw store::OtherDisk("cannot link {}", from);
    live_[to] = existing(from);
  }

  std::optional<Status> status(const std::string& path) override {
    const std::optional<std::uint64_t> bytes = size(path);
    if (!bytes) return std::nullopt;
    const auto within = live_.lower_bound(path + '/');
    const auto names = std::ranges::count(live_, live_[path], &Entries::value_type::second);
    return Status{.size = *bytes,
                  .is_folder = within != live_.end() && within->first.starts_with(path + '/'),
                  .has_other_names = names > 1};
  }

  void make_folder(const std::string& folder) override {
    announce();
    for (std::string above = folder; !above.empty(); above = parent(above))
      live_.try_emplace(above, std::make_shared<File>());
  }

  void remove(const std::string& path) override {
    announce();
    std::erase_if(live_, [&](auto& entry) { return (entry.first + '/').starts_with(path + '/'); });
  }

  void sync_file(const std::string& path) override {
    announce();
    // An NFS client commits only what it has written itself.
    if (!remote) existing(path)->synced = existing(path)->bytes.size();
  }

  void sync_anew(const std::string& path, std::uint64_t offset) override {
    sync_file(path);
    existing(path)->write_again(offset, existing(path)->bytes.size());
  }

  void sync_folder(const std::string& folder) override {
    announce();
    if (!folder.empty()) existing(folder);
    std::erase_if(durable_, [&](auto& entry) { return parent(entry.first) == folder; });
    for (const auto& entry : live_) {
      if (parent(entry.first) == folder) durable_.insert(entry);
    }
  }

 private:
  struct File {
    Bytes bytes;
    std::size_t synced = 0;
    std::set<std::size_t> given_up;  ///< Offsets that no sync writes any more.
    bool has_failed = false;         ///< Its writer's next sync says so, and no other.

    void write_again(std::size_t from, std::size_t to) {
      given_up.erase(given_up.lower_bound(from), given_up.lower_bound(to));
    }
  };
  using Entries = std::map<std::string, std::shared_ptr<File>>;  ///< Folders too.

  class FileWriter final : public Writer {
   public:
    FileWriter(FakeDisk& disk, std::shared_ptr<File> file) : disk_(&disk), file_(std::move(file)) {}

    void append(std::string_view bytes) override {
      const std::size_t cut = bytes.size() - (bytes.size() % 2 == 1 ? 1 : bytes.size() / 2);
      disk_->announce();
      write(bytes.substr(0, cut));
      disk_->announce();
      write(bytes.substr(cut));
      disk_->announce();
    }

    void rewind(std::uint64_t offset) override { offset_ = offset; }

    void sync() override {
      disk_->announce();
      if (disk_->refuses_at_sync) refuse();
      if (std::exchange(file_->has_failed, false)) throw Error("the device has failed");
      file_->synced = file_->bytes.size();
    }

    void close() override {
      if (disk_->refuses_at_close) refuse();
    }

    bool is_remote() const override { return disk_->remote; }

   private:
    void refuse() {
      file_->bytes.clear();
      throw store::NoRoom("the quota is used up");
    }

    void write(std::string_view given) {
      Bytes bytes(given);
      if (disk_->on_write) disk_->on_write(bytes);
      file_->bytes.resize(std::max(file_->bytes.size(), offset_));
      file_->bytes.replace(offset_, bytes.size(), bytes);
      file_->write_again(offset_, offset_ + bytes.size());
      offset_ += bytes.size();
    }

    FakeDisk* disk_;
    std::shared_ptr<File> file_;
    std::size_t offset_ = 0;
  };

  /// A write beyond the end of the file, as this client knows it, is sent from the start of its
  /// page.
  class NfsPatcher final : public Patcher {
   public:
    explicit NfsPatcher(std::shared_ptr<File> file)
        : file_(std::move(file)), known_size_(file_->bytes.size()) {}

    void extend(std::uint64_t size) override { file_->bytes.resize(known_size_ = size); }

    void write_at(std::uint64_t offset, std::string_view bytes) override {
      constexpr std::size_t kPage = 4096;
      const std::size_t zeros = offset - offset % kPage >= known_size_ ? offset % kPage : 0;
      known_size_ = std::max(known_size_, offset + bytes.size());
      file_->bytes.resize(std::max(file_->bytes.size(), known_size_));
      file_->bytes.replace(offset - zeros, zeros + bytes.size(), Bytes(zeros, '\0').append(bytes));
    }

    void sync() override { file_->synced = file_->bytes.size(); }

   private:
    std::shared_ptr<File> file_;
    std::size_t known_size_;
  };

  static std::string parent(const std::string& path) {
    const std::size_t slash = path.rfind('/');
    return path.substr(0, slash == std::string::npos ? 0 : slash);
  }

  bool seems_absent(const std::string& path) {
    if (path.empty()) return false;
    if (!remembers_absences) return !live_.contains(path);
    if (seems_absent(parent(path))) return true;
    if (!live_.contains(path)) absences_.insert(path);
    return absences_.contains(path);
  }

  std::shared_ptr<File> existing(const std::string& path) const {
    if (!live_.contains(path)) throw Error("{} does not exist", path);
    return live_.at(path);
  }

  void announce() {
    if (!on_call || announcing_) return;
    announcing_ = true;
    try {
      on_call();
    } catch (const Error&) {
      announcing_ = false;
      throw;
    }
    announcing_ = false;
  }

  std::set<std::string> absences_;
  Entries live_;
  Entries durable_;
  bool announcing_ = false;
};

/// Plays `story` again and again on a fresh disk. Each time the point that it names falls one call
/// later, until the story ends before reaching it.
class EveryPoint {
 public:
  static void play(
      const std::function<void(const std::shared_ptr<FakeDisk>&, EveryPoint&)>& story) {
    for (int point = 0;; ++point) {
      EveryPoint run(point);
      story(run.disk_, run);
      if (run.calls_ <= point) break;
    }
  }

  /// Starts counting calls, and runs `action` at this run's point.
  void once(const std::function<void()>& action) {
    disk_->on_call = [this, action] {
      if (calls_++ == point_) action();
    };
  }

  void fail_once() {
    once([] { throw Error("the disk failed"); });
  }

  /// Stops counting, and says whether the point was reached.
  bool stop() {
    disk_->on_call = nullptr;
    return calls_ > point_;
  }

 private:
  explicit EveryPoint(int point) : point_(point) {}

  std::shared_ptr<FakeDisk> disk_ = std::make_shared<FakeDisk>();
  int point_;
  int calls_ = 0;
};

}  // namespace bellows::testing
