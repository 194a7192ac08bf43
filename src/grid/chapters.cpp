#include "grid/chapters.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"

namespace bellows::grid {

Chapter::Chapter(Chapters previous, std::string_view results)
    : previous_(std::move(previous)),
      results_(results),
      id_(hash_bytes(results, id_of(previous_)) | 1),
      chain_bytes_(results.size() + (previous_ ? previous_->chain_bytes() : 0)) {}

// A long chain would overflow the stack if each chapter destroyed the one before.
Chapter::~Chapter() {
  thread_local Chapters* orphan = nullptr;
  if (orphan != nullptr) {
    *orphan = std::move(previous_);
    return;
  }
  Chapters next = std::move(previous_);
  orphan = &next;
  while (next) std::exchange(next, nullptr).reset();
  orphan = nullptr;
}

wire::Chapters enclose(const Chapters& chain, std::uint64_t known) {
  wire::Chapters enclosed;
  enclosed.set_last(id_of(chain));
  const Chapter* chapter = chain.get();
  for (; chapter != nullptr && chapter->id() != known; chapter = chapter->previous().get())
    enclosed.add_results(chapter->results());
  if (chapter != nullptr) enclosed.set_after(known);
  std::reverse(enclosed.mutable_results()->pointer_begin(),
               enclosed.mutable_results()->pointer_end());
  return enclosed;
}

Chapters chapters_in(const wire::Chapters& enclosed, const Chapters& known) {
  Chapters chain = enclosed.after() != 0 ? known : nullptr;
  for (const Bytes& results : enclosed.results())
    chain = std::make_shared<const Chapter>(std::move(chain), results);
  return id_of(chain) == enclosed.last() ? chain : nullptr;
}

}  // namespace bellows::grid
