#include "base/compress.hpp"

#include <zstd.h>
#include <zstd_errors.h>

#include <memory>
#include <new>

#include "base/check.hpp"

namespace bellows {
namespace {

/// One for each thread. If there is no memory for it now, it is tried again at the next call.
template <auto kCreate, auto kFree>
auto* context_of_thread() {
  thread_local std::unique_ptr<std::remove_pointer_t<decltype(kCreate())>, decltype(kFree)> context(
      nullptr, kFree);
  if (!context) context.reset(kCreate());
  if (!context) throw std::bad_alloc();
  return context.get();
}

/// A want of memory is neither a bug nor a sign of damage.
std::size_t unless_out_of_memory(std::size_t result) {
  if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  return result;
}

}  // namespace

Bytes compress(std::string_view plain, std::string_view base) {
  auto* const context = context_of_thread<ZSTD_createCCtx, ZSTD_freeCCtx>();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context, base.data(), base.size());
  Bytes packed(ZSTD_compressBound(plain.size()), '\0');
  const auto size = unless_out_of_memory(
      ZSTD_compress2(context, packed.data(), packed.size(), plain.data(), plain.size()));
  BELLOWS_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

std::optional<Bytes> decompress(std::string_view packed, std::size_t max_bytes,
                                std::string_view base) {
  auto* const context = context_of_thread<ZSTD_createDCtx, ZSTD_freeDCtx>();
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > max_bytes) return std::nullopt;  // Its error values are huge too.
  // A block takes at least four bytes, so a few damaged ones cannot ask for all that memory.
  if (size / ZSTD_BLOCKSIZE_MAX > packed.size() / 4) return std::nullopt;
  ZSTD_DCtx_reset(context, ZSTD_reset_session_and_parameters);
  unless_out_of_memory(ZSTD_DCtx_refPrefix(context, base.data(), base.size()));
  Bytes plain(size, '\0');
  const auto got = unless_out_of_memory(
      ZSTD_decompressDCtx(context, plain.data(), plain.size(), packed.data(), packed.size()));
  if (got != size) return std::nullopt;
  return plain;
}

}  // namespace bellows
