#include "base/blob.hpp"

#include <array>
#include <map>
#include <mutex>
#include <utility>

#include "base/hash.hpp"

namespace bellows {
namespace {

class Resident final : public Blob {
 public:
  Resident(Buffer bytes, std::uint64_t hash) : bytes_(std::move(bytes)), hash_(hash) {}

  std::uint64_t size() const override { return bytes_.size(); }
  std::uint64_t hash() const override { return hash_; }
  Buffer fetch() const override { return bytes_; }

 private:
  Buffer bytes_;
  std::uint64_t hash_;
};

class Blank final : public Blob {
 public:
  Blank(std::uint64_t size, std::uint64_t hash) : size_(size), hash_(hash) {}

  std::uint64_t size() const override { return size_; }
  std::uint64_t hash() const override { return hash_; }
  Buffer fetch() const override { return Buffer::zeroed(size_); }
  bool is_blank() const override { return true; }

 private:
  std::uint64_t size_;
  std::uint64_t hash_;
};

/// A job's fields have few sizes. The table outlives main(), as the threads that use it may.
std::uint64_t hash_of_zeros(std::uint64_t size) {
  struct Table {
    std::mutex mutex;
    std::map<std::uint64_t, std::uint64_t> hashes;
  };
  static auto* const table = new Table;
  const std::lock_guard lock(table->mutex);
  if (const auto known = table->hashes.find(size); known != table->hashes.end())
    return known->second;
  static constexpr std::array<char, 4096> kZeros{};
  RunningHash hash;
  for (std::uint64_t at = 0; at < size; at += kZeros.size())
    hash.add(std::string_view(kZeros.data(), kZeros.size()).substr(0, size - at));
  return table->hashes[size] = hash.value();
}

}  // namespace

bool Blob::is_intact(const Buffer& fetched) const {
  if (hash_bytes(fetched.text()) == hash()) return true;
  note_damage();
  return false;
}

SharedBlob blank_blob(std::uint64_t size) {
  return std::make_shared<const Blank>(size, hash_of_zeros(size));
}

SharedBlob resident_blob(Buffer bytes, std::uint64_t hash) {
  return std::make_shared<const Resident>(std::move(bytes), hash);
}

}  // namespace bellows
