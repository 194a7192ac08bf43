#include "node/computation/streams.hpp"

namespace bellows::node {

void Streams::add(FILE* file, std::string name) {
  const int descriptor = fileno(file);
  const std::lock_guard lock(mutex_);
  if (streams_.insert_or_assign(descriptor, Stream{file, std::move(name)}).second)
    hint_.add(descriptor);
  is_empty_ = false;
}

std::optional<std::string> Streams::take(FILE* file) {
  if (is_empty_ || file == nullptr || !hint_.may_contain(fileno(file))) return std::nullopt;
  const std::lock_guard lock(mutex_);
  auto entry = streams_.extract(fileno(file));
  if (!entry) return std::nullopt;
  hint_.remove(entry.key());
  is_empty_ = streams_.empty();
  if (entry.mapped().file != file) return std::nullopt;
  if (ferror_unlocked(file) != 0) failed_(entry.mapped().name);
  return std::move(entry.mapped().name);
}

void Streams::report_all() {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  for (const auto& [descriptor, stream] : streams_) {
    if (ferror_unlocked(stream.file) != 0) failed_(stream.name);
  }
}

}  // namespace bellows::node
