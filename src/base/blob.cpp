#include "base/blob.hpp"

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

}  // namespace

bool Blob::is_intact(const Buffer& fetched) const {
  if (hash_bytes(fetched.text()) == hash()) return true;
  note_damage();
  return false;
}

SharedBlob resident_blob(Buffer bytes, std::uint64_t hash) {
  return std::make_shared<const Resident>(std::move(bytes), hash);
}

}  // namespace bellows
