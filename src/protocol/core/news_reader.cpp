#include "protocol/core/news_reader.hpp"

#include "base/compress.hpp"
#include "base/hash.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {

std::shared_ptr<const View> NewsReader::read(const wire::News& news, const View* current) {
  const View* base = news.delta() ? current : nullptr;
  std::erase_if(read_, [](const auto& entry) { return entry.second.expired(); });
  auto& known = read_[{base != nullptr ? stamp_of(base->record()) : "", hash_bytes(news.packed())}];
  if (auto view = known.lock()) return view;

  auto plain = decompress(news.packed(), wire::kMaxRecordBytes,
                          base != nullptr ? base->serialized() : std::string_view());
  auto record = plain ? wire::parse_record(*plain) : std::nullopt;
  if (!record) return nullptr;
  auto view = std::make_shared<const View>(std::move(*record), std::move(*plain));
  known = view;
  return view;
}

}  // namespace bellows::protocol
