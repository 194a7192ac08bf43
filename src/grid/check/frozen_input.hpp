#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// All that one run of a kernel may depend on, to be rehearsed later or in a forked process. Its
/// bytes mean nothing to any other. No kernel is to run on it directly.
class FrozenInput final : public KernelContext {
 public:
  FrozenInput(const Definition& definition, const PhaseSpec& phase, KernelContext& real);
  /// From another's bytes().
  explicit FrozenInput(Bytes bytes);
  FrozenInput(const FrozenInput&) = delete;
  FrozenInput& operator=(const FrozenInput&) = delete;
  ~FrozenInput() = default;

  /// About how many bytes it would take.
  static std::size_t size_of(const Definition& definition, const PhaseSpec& phase,
                             KernelContext& real);

  const Bytes& bytes() const { return bytes_; }

  RawView read(std::uint32_t field) override { return views_.at(field); }
  RawView write(std::uint32_t field) override { return views_.at(field); }
  const AlignedBytes& read_list(std::uint32_t field) override { return lists_.at(field); }
  AlignedBytes& write_list(std::uint32_t field) override { return lists_.at(field); }
  void append(std::uint32_t, std::int64_t, std::string_view) override {}
  void send(std::uint32_t, const Triple&, std::string_view) override {}
  std::byte* partial(std::uint32_t) override { return nullptr; }
  void emit(std::string_view) override {}
  const std::string& draft(FileKind, std::string_view) override {
    throw Error("a frozen input has no files");
  }

 private:
  Bytes bytes_;
  std::map<std::uint32_t, RawView> views_;
  std::map<std::uint32_t, AlignedBytes> lists_;
};

/// The bytes() of a FrozenInput.
Bytes freeze(const Definition& definition, const PhaseSpec& phase, KernelContext& real);

}  // namespace bellows::grid
