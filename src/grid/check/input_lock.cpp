#include "grid/check/input_lock.hpp"

#include <fmt/format.h>

#include <array>
#include <string>

#include "base/hash.hpp"
#include "grid/slip.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::grid {

/// Of one call's inputs, as they were before its first write to them.
class InputLock::Hashes final : public WriteWatch::Listener {
 public:
  Hashes(const InputLock& lock, KernelContext& real) : lock_(lock), real_(real) {}

  void before_write(ProtectionKey key) noexcept override {
    if ((written_ >> key & 1) != 0) return;
    written_ |= 1U << key;
    before_[key] = hash_of(key);
  }

  void check() const {
    if (written_ == 0) return;
    for (const ProtectionKey key : protection_keys()) {
      if ((written_ >> key & 1) == 0 || hash_of(key) == before_[key]) continue;
      std::vector<std::string> names;
      for (const auto& [field, its_key] : lock_.fields_) {
        if (its_key == key) names.push_back(lock_.definition_.fields[field].name);
      }
      throw slip(fmt::format("it wrote to '{}', which its phase only reads: declare updates()",
                             fmt::join(names, "' or '")));
    }
  }

 private:
  /// Only the box's own cells, since other threads may be changing the rest of the tile.
  std::uint64_t hash_of(ProtectionKey key) const {
    std::uint64_t hash = 0;
    for (const auto& [field, its_key] : lock_.fields_) {
      if (its_key != key) continue;
      const FieldSpec& spec = lock_.definition_.fields[field];
      const RawView view = real_.read(field);
      const ArrayShape shape(spec, view.box, view.bounds);
      const Box cells = shape.relative(points_of(spec, real_.box));
      const auto* const array = reinterpret_cast<const char*>(shape.array_of(view));
      shape.for_each_row(cells, [&](Index row) {
        hash = hash_bytes({array + row, shape.row_bytes(cells)}, hash);
      });
    }
    return hash;
  }

  const InputLock& lock_;
  KernelContext& real_;
  unsigned written_ = 0;
  std::array<std::uint64_t, 8 * sizeof(KeySet)> before_{};
};

InputLock::InputLock(const Definition& definition, const PhaseSpec& phase)
    : definition_(definition), phase_(phase) {
  const std::vector<ProtectionKey> keys = keys_of(definition);
  const std::vector<bool> is_input = inputs_of(definition, phase);
  for (std::uint32_t field = 0; field < keys.size(); ++field) {
    if (keys[field] == 0 || !is_input[field]) continue;
    fields_.emplace_back(field, keys[field]);
    keys_ |= 1U << keys[field];
  }
}

void InputLock::run(KernelContext& real) const {
  if (keys_ == 0) return phase_.kernel(real);
  Hashes hashes(*this, real);
  {
    const WriteWatch watch(keys_, hashes);
    phase_.kernel(real);
  }
  hashes.check();
}

}  // namespace bellows::grid
