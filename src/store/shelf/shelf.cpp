#include "store/shelf/shelf.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::store {

/// Shared with the blobs, which may outlive the shelf. The lock is never held across I/O.
class Shelf::Store {
 public:
  using Key = std::uint64_t;

  Store(std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes, Caller caller)
      : scratch_(std::move(scratch)), budget_bytes_(budget_bytes), caller_(std::move(caller)) {}

  Key add(SharedBlob bytes) {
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

  /// Null once it has been spilled.
  SharedBlob in_memory(Key key) const {
    const std::lock_guard lock(mutex_);
    for (const Memory* memory : {&resident_, &spilling_}) {
      if (const auto found = memory->find(key); found != memory->end()) return found->second;
    }
    return nullptr;
  }

  void replace(Key key, SharedBlob same) {
    const std::lock_guard lock(mutex_);
    if (const auto found = resident_.find(key); found != resident_.end()) found->second.swap(same);
  }

  Buffer fetch(Key key, std::uint64_t hash) {
    if (const SharedBlob blob = in_memory(key)) return blob->fetch();
    std::unique_lock lock(mutex_);
    const File file = spilled_.at(key);
    lock.unlock();
    Buffer bytes = Buffer::in_turn(file.size);
    try {
      use_disk([bytes, file, disk = scratch_] { read(*disk, file.path, bytes); });
    } catch (const Damage&) {
      throw;
    } catch (const Error& error) {
      throw Unreadable("{}", error.what());
    }
    if (hash_bytes(bytes.text()) != hash) throw spoilt(file.path);
    return bytes;
  }

  bool is_spilled(Key key) const {
    const std::lock_guard lock(mutex_);
    return spilled_.contains(key);
  }

  void limit_disk(std::uint64_t bytes, std::string why) {
    most_on_disk_ = bytes;
    why_limited_ = std::move(why);
  }

  void sleep_by(std::function<void(Seconds)> sleep) { sleep_ = std::move(sleep); }

  void set_live_bytes(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    live_bytes_ = bytes;
  }

  bool is_in_the_way(std::uint64_t later_bytes) const {
    const std::lock_guard lock(mutex_);
    return memory_bytes_ > 0 && memory_bytes_ + excess(live_bytes_, later_bytes) > budget_bytes_;
  }

  bool is_using_disk() const { return disk_calls_ > 0 || is_room_awaited(); }
  bool is_room_awaited() const { return waiting_ > 0; }

  void expect(BlockCounts copies, std::uint64_t pin_bytes) {
    const std::lock_guard lock(mutex_);
    next_save_ = std::move(copies);
    pin_bytes_ = pin_bytes;
    if (is_room_kept_) keep(next_save_, pin_bytes_);
  }

  void keep_room(bool is_kept) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_room_kept_, is_kept) == is_kept) return;
    is_kept ? keep(next_save_, pin_bytes_) : keep({}, 0);
  }

  std::uint64_t bytes_to_spill() const {
    const std::lock_guard lock(mutex_);
    const std::uint64_t wanted = memory_bytes_ + live_bytes_ + claimed_bytes_ + pin_bytes_;
    return std::min(memory_bytes_, excess(wanted, budget_bytes_));
  }

  std::uint64_t lacking_bytes() const {
    const std::uint64_t to_spill = bytes_to_spill();
    const std::uint64_t room = excess(room_for_spares(), buffer_pool().spare_bytes());
    const std::lock_guard lock(mutex_);
    return to_spill + std::min(room, buffer_pool().shortfall(next_save_));
  }

  /// What is spilled leaves memory that needs no touching, so that comes first.
  void make_some_room() {
    constexpr std::uint64_t kSomeBytes = 4 << 20;
    std::unique_lock lock(mutex_);
    const BlockCounts copies = next_save_;
    expected_bytes_ = pin_bytes_;
    lock.unlock();
    for (std::uint64_t made = 0, more = 1; made < kSomeBytes && more > 0; made += more) {
      more = spare_kernels(spill_oldest(true));
      if (more == 0 && buffer_pool().spare_bytes() < room_for_spares())
        more = buffer_pool().add_spare(copies);
    }
  }

  bool has_room_for(std::uint64_t bytes) const {
    const std::lock_guard lock(mutex_);
    return fits(bytes);
  }

  bool claim(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    expected_bytes_ = excess(expected_bytes_, bytes);
    if (!fits(bytes)) return false;
    claimed_bytes_ += bytes;
    return true;
  }

  void drop_claim(std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    claimed_bytes_ -= bytes;
  }

  void make_room() {
    do {
      buffer_pool().free_beyond(room_for_spares());
    } while (spare_kernels(spill_oldest(false)) > 0);
  }

  /// A kernel waits for this. So it spills only as much as has been added, and leaves any other
  /// excess to whoever has caused it.
  void make_room_for_live() {
    while (unpaid_bytes_ > 0) pay(unpaid_bytes_, false);
  }

  void await_room(std::uint64_t live_bytes) {
    unpaid_bytes_ += static_cast<std::int64_t>(live_bytes);
    constexpr Seconds kPause = 0.05;
    constexpr int kMostPauses = 300;
    std::shared_ptr<void> waits;
    for (int pauses = 0;; ++pauses) {
      try {
        make_room_for_live();
        is_hopeless_ = false;
        return;
      } catch (const NoRoom&) {
        if (!sleep_ || pauses == kMostPauses) is_hopeless_ = true;
        if (is_hopeless_) throw;
      }
      if (pauses == 0) {
        ++waiting_;
        waits = {nullptr, [this](void*) { --waiting_; }};
      }
      sleep_(kPause);
      sweep(SIZE_MAX);
    }
  }

  void spill_ahead_for_copy(std::uint64_t bytes) { spill_ahead(ahead_for_copies_bytes_, bytes); }
  void spill_ahead_for_live(std::uint64_t bytes) { spill_ahead(ahead_for_live_bytes_, bytes); }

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
  using Memory = std::map<Key, SharedBlob>;
  struct File {
    std::string path;
    std::uint64_t size = 0;
  };

  static Damage spoilt(const std::string& path) {
    return Damage("the scratch file {} is truncated or damaged", path);
  }

  /// In blocks, so that it is never in memory twice.
  static void read(Disk& disk, const std::string& path, const Buffer& bytes) {
    constexpr std::uint64_t kBlockBytes = 2 << 20;
    if (!disk.size(path)) throw Damage("the scratch file {} is gone", path);
    for (std::uint64_t at = 0; at < bytes.size(); at += kBlockBytes) {
      const std::uint64_t size = std::min(kBlockBytes, bytes.size() - at);
      if (disk.read(path, at, size).copy(bytes.chars() + at, size) != size) throw spoilt(path);
    }
  }

  void use_disk(std::function<void()> call) const {
    ++disk_calls_;
    const std::shared_ptr<void> ends(nullptr, [this](void*) { --disk_calls_; });
    caller_(std::move(call));
  }

  bool fits(std::uint64_t bytes) const {
    return memory_bytes_ + live_bytes_ + claimed_bytes_ + bytes <= budget_bytes_;
  }

  std::uint64_t staying_bytes() const {
    std::uint64_t bytes = memory_bytes_;
    for (const auto& [key, leaving] : spilling_) bytes -= leaving->size();
    return bytes;
  }

  void keep(const BlockCounts& spares, std::uint64_t bytes) {
    buffer_pool().keep(spares);
    expected_bytes_ = bytes;
  }

  static std::uint64_t excess(std::uint64_t of, std::uint64_t over) {
    return of - std::min(of, over);
  }

  /// A few may stay even when the budget is spent, so that what comes in can take the place of what
  /// has just been spilled. A claim takes nothing from them until its copy has been made, which
  /// only the pool can tell. A fifth of what is set aside for live tiles is not from the pool.
  std::uint64_t room_for_spares() const {
    const std::lock_guard lock(mutex_);
    const std::uint64_t used =
        std::max(memory_bytes_ + live_bytes_, buffer_pool().used_bytes() + live_bytes_ / 5);
    return std::max(excess(budget_bytes_, used), leeway_bytes());
  }

  std::uint64_t leeway_bytes() const { return budget_bytes_ / 256; }

  /// Gives the bytes, counting an empty blob as one; or zero if all that nobody else is spilling
  /// fits in the budget.
  std::uint64_t spill_oldest(bool is_ahead) {
    std::unique_lock lock(mutex_);
    const std::uint64_t others = live_bytes_ + claimed_bytes_ + (is_ahead ? expected_bytes_ : 0);
    if (resident_.empty() || staying_bytes() + others <= budget_bytes_) return 0;
    const auto [key, bytes] = *resident_.begin();
    spilling_.insert(resident_.extract(key));
    lock.unlock();
    try {
      spill(key, bytes->fetch());
    } catch (const std::exception&) {
      lock.lock();
      resident_.insert(spilling_.extract(key));
      throw;
    }
    return std::max<std::uint64_t>(bytes->size(), 1);
  }

  /// What another thread has just spilled pays for as many bytes of frames, so that kernels do not
  /// queue behind it for the disk. That credit is small, and does not add up. Gives the bytes.
  std::uint64_t spare_kernels(std::uint64_t spilled_bytes) {
    const auto credit = static_cast<std::int64_t>(std::min(spilled_bytes, leeway_bytes()));
    for (auto* unpaid_bytes : {&unpaid_bytes_, &ahead_for_live_bytes_})
      *unpaid_bytes -= std::clamp<std::int64_t>(*unpaid_bytes + credit, 0, credit);
    return spilled_bytes;
  }

  void pay(std::atomic<std::int64_t>& unpaid_bytes, bool is_ahead) {
    const std::uint64_t spilled = spill_oldest(is_ahead);
    if (&unpaid_bytes == &ahead_for_copies_bytes_) spare_kernels(spilled);
    unpaid_bytes -= static_cast<std::int64_t>(spilled);
    if (spilled == 0) unpaid_bytes = 0;
    buffer_pool().free_beyond(room_for_spares());
  }

  /// More goes than comes, so that the pins keep their room. That counts bytes, not blobs: a copy
  /// may have many small frames, and a pin that a superstep waits for may be next on this thread.
  /// If the disk will not take them, the pins find that out in their turn.
  void spill_ahead(std::atomic<std::int64_t>& unpaid_bytes, std::uint64_t added_bytes) try {
    for (unpaid_bytes += static_cast<std::int64_t>(2 * added_bytes); unpaid_bytes > 0;)
      pay(unpaid_bytes, true);
  } catch (const Error&) {
    unpaid_bytes = 0;
  }

  bool remove(const File& file) const try {
    use_disk([disk = scratch_, file] { disk->remove(file.path); });
    return true;
  } catch (const std::exception&) {
    return false;
  }

  /// False if the file exists already.
  bool write(const File& file, const Buffer& bytes) {
    const auto is_made = std::make_shared<std::atomic<bool>>(false);
    try {
      use_disk([disk = scratch_, file, bytes, is_made] {
        const auto writer = disk->create(file.path);
        *is_made = writer != nullptr;
        if (!writer) return;
        writer->append(bytes.text());
        if (writer->is_remote()) writer->sync();
        writer->close();
      });
    } catch (const Error&) {
      const std::lock_guard lock(mutex_);
      if (*is_made) garbage_.push_back(file);
      throw;
    }
    return *is_made;
  }

  // A node that loses power comes back as a newcomer, with no use for its files. So they are synced
  // only on a server, which may not say until then that it has no room.
  void spill(Key key, const Buffer& bytes) {
    // More goes than comes. But removing a whole save's files takes seconds, and a superstep may be
    // waiting for this.
    sweep(2);
    const auto is_full = [&] { return disk_bytes() + bytes.size() > most_on_disk_; };
    if (is_full()) sweep(SIZE_MAX);
    if (is_full()) throw NoRoom("{}", why_limited_);
    File file;
    int copy = 0;
    do {  // An earlier shelf may have used this folder.
      file.path = fmt::format("spill/{}-{}", key, copy++);
    } while (!write(file, bytes));
    file.size = bytes.size();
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
  std::uint64_t most_on_disk_ = UINT64_MAX;
  std::string why_limited_;
  std::function<void(Seconds)> sleep_;
  mutable std::atomic<int> disk_calls_ = 0;
  std::atomic<int> waiting_ = 0;  ///< Threads, for room.
  /// Of live frames, less what has been spilled for them.
  std::atomic<std::int64_t> unpaid_bytes_ = 0;
  std::atomic<std::int64_t> ahead_for_live_bytes_ = 0;
  std::atomic<std::int64_t> ahead_for_copies_bytes_ = 0;  ///< Apart, so that no kernel pays them.
  std::atomic<bool> is_hopeless_ = false;                 ///< One has waited in vain.

  mutable std::mutex mutex_;
  Key next_key_ = 0;
  // A blob is in exactly one of these three.
  Memory resident_;
  Memory spilling_;
  std::map<Key, File> spilled_;
  std::vector<File> garbage_;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t claimed_bytes_ = 0;
  BlockCounts next_save_;
  std::uint64_t pin_bytes_ = 0;
  bool is_room_kept_ = false;
  std::uint64_t expected_bytes_ = 0;  ///< Of the room that is kept: not yet claimed.
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t disk_bytes_ = 0;
};

class Shelf::Item final : public Blob {
 public:
  Item(std::shared_ptr<Store> store, SharedBlob bytes)
      : store_(std::move(store)),
        size_(bytes->size()),
        hash_(bytes->hash()),
        key_(store_->add(std::move(bytes))) {}
  Item(const Item&) = delete;
  Item& operator=(const Item&) = delete;
  ~Item() override { store_->drop(key_); }

  std::uint64_t size() const override { return size_; }
  std::uint64_t hash() const override { return hash_; }
  Buffer fetch() const override try { return store_->fetch(key_, hash_); } catch (const Damage&) {
    note_damage();
    throw;
  }
  bool is_borrowed() const override {
    const SharedBlob blob = store_->in_memory(key_);
    return blob && blob->is_borrowed();
  }
  void detach() const override {
    if (const SharedBlob blob = store_->in_memory(key_)) blob->detach();
  }
  bool is_known_damaged() const override {
    const SharedBlob blob = store_->in_memory(key_);
    return Blob::is_known_damaged() || (blob && blob->is_known_damaged());
  }
  bool is_spilled() const { return store_->is_spilled(key_); }
  void replace(SharedBlob same) const { store_->replace(key_, std::move(same)); }

 private:
  std::shared_ptr<Store> store_;
  std::uint64_t size_;
  std::uint64_t hash_;
  Store::Key key_;
};

Shelf::Shelf(std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes, Caller caller)
    : store_(std::make_shared<Store>(std::move(scratch), budget_bytes, std::move(caller))) {}

std::shared_ptr<const Blob> Shelf::put(Buffer bytes, std::uint64_t hash) {
  auto blob = put_pinned(resident_blob(std::move(bytes), hash));
  store_->spill_ahead_for_copy(blob->size());
  return blob;
}

std::shared_ptr<const Blob> Shelf::put_pinned(SharedBlob bytes) {
  if (store_->is_room_awaited()) throw NoRoom("the stored frames need all the room in scratch");
  auto blob = std::make_shared<const Item>(store_, std::move(bytes));
  store_->make_room();
  return blob;
}

std::shared_ptr<const Blob> Shelf::put_anyway(Buffer bytes, std::uint64_t hash) {
  auto blob = std::make_shared<const Item>(store_, resident_blob(std::move(bytes), hash));
  try {
    store_->make_room();
  } catch (const Error&) {
    return blob;  // The next save meets the same failure, and reports it.
  }
  return blob;
}

std::shared_ptr<const Blob> Shelf::put_live(Buffer bytes, std::uint64_t hash) {
  auto blob = std::make_shared<const Item>(store_, resident_blob(std::move(bytes), hash));
  store_->await_room(blob->size());
  store_->spill_ahead_for_live(blob->size());
  return blob;
}

void Shelf::sleep_by(std::function<void(Seconds)> sleep) {
  store_->sleep_by(std::move(sleep));
}

void Shelf::expect(BlockCounts copies, std::uint64_t pin_bytes) {
  store_->expect(std::move(copies), pin_bytes);
}

std::uint64_t Shelf::lacking_bytes() const {
  return store_->lacking_bytes();
}

std::uint64_t Shelf::bytes_to_spill() const {
  return store_->bytes_to_spill();
}

void Shelf::make_some_room() {
  store_->make_some_room();
}

void Shelf::keep_room(bool is_kept) {
  store_->keep_room(is_kept);
}

std::shared_ptr<void> Shelf::claim(std::uint64_t bytes) {
  if (!store_->claim(bytes)) return nullptr;
  return {store_.get(), [store = store_, bytes](void*) { store->drop_claim(bytes); }};
}

bool Shelf::has_room_for(std::uint64_t bytes) const {
  return store_->has_room_for(bytes);
}

void Shelf::limit_disk(std::uint64_t bytes, std::string why) {
  store_->limit_disk(bytes, std::move(why));
}

void Shelf::reserve(std::uint64_t live_bytes) {
  store_->set_live_bytes(live_bytes);
}

void Shelf::make_room() {
  store_->make_room();
}

bool Shelf::is_in_the_way(std::uint64_t later_bytes) const {
  return store_->is_in_the_way(later_bytes);
}

bool Shelf::is_using_disk() const {
  return store_->is_using_disk();
}

void Shelf::sweep(std::size_t most) {
  store_->sweep(most);
}

void Shelf::replace(const Blob& blob, SharedBlob same) {
  BELLOWS_CHECK(blob.size() == same->size() && blob.hash() == same->hash());
  if (const auto* item = dynamic_cast<const Item*>(&blob)) item->replace(std::move(same));
}

bool Shelf::is_spilled(const Blob& blob) {
  const auto* item = dynamic_cast<const Item*>(&blob);
  return item != nullptr && item->is_spilled();
}

std::uint64_t Shelf::bytes_in_memory() const {
  return store_->memory_bytes();
}

std::uint64_t Shelf::bytes_on_disk() const {
  return store_->disk_bytes();
}

}  // namespace bellows::store
