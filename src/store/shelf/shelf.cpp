#include "store/shelf/shelf.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/shelf/spares.hpp"

namespace bellows::store {

/// Shared with the blobs, which may outlive the shelf. The lock is never held across I/O.
class Shelf::Store {
 public:
  using Key = std::uint64_t;

  Store(std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes, Caller caller)
      : scratch_(std::move(scratch)), budget_bytes_(budget_bytes), caller_(std::move(caller)) {}

  Key add(SharedBytes bytes) {
    const std::lock_guard lock(mutex_);
    memory_bytes_ += bytes->size();
    resident_.emplace(next_key_, std::move(bytes));
    return next_key_++;
  }

  void drop(Key key) {
    const std::lock_guard lock(mutex_);
    if (const auto dropped = resident_.extract(key)) {
      memory_bytes_ -= dropped.mapped()->size();
    } else if (const auto leaving = spilling_.extract(key)) {
      memory_bytes_ -= leaving.mapped()->size();
    } else {
      garbage_.push_back(std::move(spilled_.extract(key).mapped()));
    }
  }

  SharedBytes fetch(Key key, std::uint64_t hash) {
    std::unique_lock lock(mutex_);
    for (const Memory* memory : {&resident_, &spilling_}) {
      if (const auto found = memory->find(key); found != memory->end()) return found->second;
    }
    const File file = spilled_.at(key);
    lock.unlock();
    const auto bytes = std::make_shared<Bytes>();
    caller_([bytes, file, disk = scratch_] { *bytes = disk->read(file.path, 0, file.size); });
    if (bytes->size() != file.size || hash_bytes(*bytes) != hash) {
      throw Damage("the scratch file {} is truncated or damaged", file.path);
    }
    return bytes;
  }

  void set_live_bytes(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    live_bytes_ = bytes;
  }

  Spares& spares() const { return *spares_; }

  void make_room() {
    spares_->free_beyond(room_for_spares());
    while (spill_oldest()) spares_->free_beyond(room_for_spares());
  }

  void sweep(std::size_t most) {
    std::unique_lock lock(mutex_);
    for (; most > 0 && !garbage_.empty(); --most) {
      const File file = std::move(garbage_.back());
      garbage_.pop_back();
      lock.unlock();
      const bool removed = remove(file);
      lock.lock();
      if (!removed) {
        garbage_.push_back(file);
        return;
      }
      disk_bytes_ -= file.size;
    }
  }

  std::uint64_t memory_bytes() const {
    const std::lock_guard lock(mutex_);
    return memory_bytes_;
  }

  std::uint64_t disk_bytes() const {
    const std::lock_guard lock(mutex_);
    return disk_bytes_;
  }

 private:
  using Memory = std::map<Key, SharedBytes>;
  struct File {
    std::string path;
    std::uint64_t size = 0;
  };

  std::uint64_t staying_bytes() const {
    std::uint64_t bytes = memory_bytes_;
    for (const auto& [key, leaving] : spilling_) bytes -= leaving->size();
    return bytes;
  }

  /// A few may stay even when the budget is spent, so that what comes in can take the place of what
  /// has just been spilled. More than the next save is likely to need would only hoard memory.
  std::uint64_t room_for_spares() const {
    const std::lock_guard lock(mutex_);
    const std::uint64_t unused =
        budget_bytes_ - std::min(budget_bytes_, memory_bytes_ + live_bytes_);
    return std::min(std::max(unused, budget_bytes_ / 256), memory_bytes_ + memory_bytes_ / 8);
  }

  /// False if all that nobody else is spilling fits in the budget.
  bool spill_oldest() {
    std::unique_lock lock(mutex_);
    if (resident_.empty() || staying_bytes() + live_bytes_ <= budget_bytes_) return false;
    const auto [key, bytes] = *resident_.begin();
    spilling_.insert(resident_.extract(key));
    lock.unlock();
    try {
      spill(key, bytes);
    } catch (const std::exception&) {
      lock.lock();
      resident_.insert(spilling_.extract(key));
      throw;
    }
    return true;
  }

  bool remove(const File& file) const try {
    caller_([disk = scratch_, file] { disk->remove(file.path); });
    return true;
  } catch (const std::exception&) {
    return false;
  }

  /// False if the file exists already.
  bool write(const File& file, const SharedBytes& bytes) {
    const auto is_made = std::make_shared<std::atomic<bool>>(false);
    try {
      caller_([disk = scratch_, file, bytes, is_made] {
        const auto writer = disk->create(file.path);
        *is_made = writer != nullptr;
        if (writer) writer->append(*bytes);
      });
    } catch (const Error&) {
      const std::lock_guard lock(mutex_);
      if (*is_made) garbage_.push_back(file);
      throw;
    }
    return *is_made;
  }

  // Nothing is synced: a node that loses power comes back as a newcomer, with no use for its files.
  void spill(Key key, const SharedBytes& bytes) {
    // More goes than comes. But removing a whole save's files takes seconds, and a superstep may be
    // waiting for this.
    sweep(2);
    File file;
    int copy = 0;
    do {  // An earlier shelf may have used this folder.
      file.path = fmt::format("spill/{}-{}", key, copy++);
    } while (!write(file, bytes));
    file.size = bytes->size();
    const std::lock_guard lock(mutex_);
    disk_bytes_ += file.size;
    if (spilling_.erase(key) == 0) {  // It was dropped meanwhile.
      garbage_.push_back(std::move(file));
      return;
    }
    memory_bytes_ -= file.size;
    spilled_.emplace(key, std::move(file));
  }

  const std::shared_ptr<Disk> scratch_;
  const std::uint64_t budget_bytes_;
  const Caller caller_;
  const std::shared_ptr<Spares> spares_ = std::make_shared<Spares>();

  mutable std::mutex mutex_;
  Key next_key_ = 0;
  // A blob is in exactly one of these three.
  Memory resident_;
  Memory spilling_;
  std::map<Key, File> spilled_;
  std::vector<File> garbage_;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t disk_bytes_ = 0;
};

class Shelf::Item final : public Blob {
 public:
  Item(std::shared_ptr<Store> store, SharedBytes bytes, std::uint64_t hash)
      : store_(std::move(store)),
        size_(bytes->size()),
        hash_(hash),
        key_(store_->add(std::move(bytes))) {}
  Item(const Item&) = delete;
  Item& operator=(const Item&) = delete;
  ~Item() override { store_->drop(key_); }

  std::uint64_t size() const override { return size_; }
  std::uint64_t hash() const override { return hash_; }
  SharedBytes fetch() const override { return store_->fetch(key_, hash_); }

 private:
  std::shared_ptr<Store> store_;
  std::uint64_t size_;
  std::uint64_t hash_;
  Store::Key key_;
};

Shelf::Shelf(std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes, Caller caller)
    : store_(std::make_shared<Store>(std::move(scratch), budget_bytes, std::move(caller))) {}

std::shared_ptr<Bytes> Shelf::blank(std::size_t size) {
  return store_->spares().take(size);
}

std::shared_ptr<const Blob> Shelf::put(SharedBytes bytes, std::uint64_t hash) {
  auto blob = std::make_shared<const Item>(store_, std::move(bytes), hash);
  store_->make_room();
  return blob;
}

void Shelf::reserve(std::uint64_t live_bytes) {
  store_->set_live_bytes(live_bytes);
  store_->make_room();
}

void Shelf::sweep(std::size_t most) {
  store_->sweep(most);
}

std::uint64_t Shelf::bytes_in_memory() const {
  return store_->memory_bytes();
}

std::uint64_t Shelf::bytes_spare() const {
  return store_->spares().bytes();
}

std::uint64_t Shelf::bytes_on_disk() const {
  return store_->disk_bytes();
}

}  // namespace bellows::store
