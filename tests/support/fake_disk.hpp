#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "store/disk/disk.hpp"

namespace bellows::testing {

/// A folder in memory that promises no more than POSIX does: bytes last only once their file is
/// synced, and a change of names only once its folder is. For one thread.
class FakeDisk final : public store::Disk {
 public:
  /// Runs before every call, and in the middle and at the end of every append. It may throw Error,
  /// or use the disk as another node would; it is not run for the calls that it makes itself.
  std::function<void()> on_call;
  bool remote = false;
  /// As a server may, which takes every write and then has no room.
  bool refuses_at_sync = false;
  bool refuses_at_close = false;
  std::function<void(Bytes&)> on_read;  ///< May spoil what a read gives.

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
      file.bytes.resize(file.synced + up_to(file.bytes.size() - file.synced));
      file.synced = file.bytes.size();
      disk->live_[path] = std::make_shared<File>(file);
    }
    disk->durable_ = disk->live_;
    return disk;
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

  Bytes read(const std::string& path, std::uint64_t offset, std::uint64_t size) override {
    announce();
    const Bytes& bytes = existing(path)->bytes;
    Bytes given = offset < bytes.size() ? bytes.substr(offset, size) : Bytes();
    if (on_read) on_read(given);
    return given;
  }

  std::optional<std::uint64_t> size(const std::string& path) override {
    announce();
    if (!live_.contains(path)) return std::nullopt;
    return live_[path]->bytes.size();
  }

  std::vector<std::string> list(const std::string& folder) override {
    announce();
    std::vector<std::string> names;
    for (const auto& [path, file] : live_) {
      if (parent(path) == folder) names.push_back(path.substr(path.rfind('/') + 1));
    }
    return names;
  }

  void rename(const std::string& from, const std::string& to) override {
    announce();
    live_[to] = existing(from);
    live_.erase(from);
  }

  void remove(const std::string& path) override {
    announce();
    std::erase_if(live_, [&](auto& entry) { return (entry.first + '/').starts_with(path + '/'); });
  }

  void sync_file(const std::string& path) override {
    announce();
    existing(path)->synced = existing(path)->bytes.size();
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
  };
  using Entries = std::map<std::string, std::shared_ptr<File>>;  ///< Folders too.

  class FileWriter final : public Writer {
   public:
    FileWriter(FakeDisk& disk, std::shared_ptr<File> file) : disk_(&disk), file_(std::move(file)) {}

    void append(std::string_view bytes) override {
      const std::size_t cut = bytes.size() - (bytes.size() % 2 == 1 ? 1 : bytes.size() / 2);
      disk_->announce();
      file_->bytes += bytes.substr(0, cut);
      disk_->announce();
      file_->bytes += bytes.substr(cut);
      disk_->announce();
    }

    void sync() override {
      disk_->announce();
      if (disk_->refuses_at_sync) refuse();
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

    FakeDisk* disk_;
    std::shared_ptr<File> file_;
  };

  static std::string parent(const std::string& path) {
    const std::size_t slash = path.rfind('/');
    return path.substr(0, slash == std::string::npos ? 0 : slash);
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
