#include "node/computation/streams.hpp"

#include <stdio_ext.h>

#include <utility>

namespace bellows::node {
namespace {

std::optional<Streams::Event> last_event(const Streams::Stream& stream) {
  using enum Streams::Event;
  FILE* const file = stream.file;
  const auto is_written = [&] { return stream.is_writable && __fwriting(file) != 0; };
  if (is_written()) return kWritten;
  if (ferror_unlocked(file) != 0) return kFailed;
  if (!stream.is_writable || stream.reported == kRead) return std::nullopt;
  if (feof_unlocked(file) == 0 && ftello(file) == stream.position) return std::nullopt;
  return is_written() ? kWritten : kRead;  // Another thread may have begun to write meanwhile.
}

}  // namespace

void Streams::add(Stream stream) {
  stream.reported.reset();
  if (stream.is_writable) stream.position = ftello(stream.file);
  const int descriptor = fileno(stream.file);
  const std::lock_guard lock(mutex_);
  if (streams_.insert_or_assign(descriptor, std::move(stream)).second) hint_.add(descriptor);
  is_empty_ = false;
}

std::optional<Streams::Stream> Streams::take(FILE* file) {
  if (is_empty_ || file == nullptr) return std::nullopt;
  std::optional<Stream> stream = extract(fileno(file));
  if (!stream || stream->file != file) return std::nullopt;
  report(*stream);
  return stream;
}

void Streams::bypassed(int descriptor) {
  if (std::optional<Stream> stream = extract(descriptor)) report(*stream);
}

void Streams::mapped(int descriptor) {
  if (!hint_.may_contain(descriptor)) return;
  const std::lock_guard lock(mutex_);
  if (streams_.contains(descriptor)) streams_.at(descriptor).may_have_been_read = true;
}

void Streams::report_all() {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  for (auto& [descriptor, stream] : streams_) report(stream);
}

void Streams::report(Stream& stream) const {
  const std::optional<Event> event = last_event(stream);
  if (event && std::exchange(stream.reported, event) != event) report_(stream, *event);
}

std::optional<Streams::Stream> Streams::extract(int descriptor) {
  if (!hint_.may_contain(descriptor)) return std::nullopt;
  const std::lock_guard lock(mutex_);
  auto entry = streams_.extract(descriptor);
  if (!entry) return std::nullopt;
  hint_.remove(descriptor);
  is_empty_ = streams_.empty();
  return std::move(entry.mapped());
}

}  // namespace bellows::node
