#include "base/compress.hpp"

#include <zstd.h>

#include <memory>

#include "base/check.hpp"

namespace bellows {

Bytes compress(std::string_view plain, std::string_view base) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes packed(ZSTD_compressBound(plain.size()), '\0');
  const auto size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  BELLOWS_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

std::optional<Bytes> decompress(std::string_view packed, std::size_t max_bytes,
                                std::string_view base) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > max_bytes) return std::nullopt;  // Its error values are huge too.
  ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes plain(size, '\0');
  const auto got =
      ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), packed.data(), packed.size());
  if (got != size) return std::nullopt;
  return plain;
}

}  // namespace bellows
