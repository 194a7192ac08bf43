#include "node/computation/forked_reads.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <sstream>

#include "base/check.hpp"

namespace bellows::node {

struct ForkedReads::Shared {
  std::atomic<std::size_t> used;
  std::array<char, 16 << 20> text;  ///< Each entry is a Use, a name and a zero.
};

ForkedReads::ForkedReads() {
  void* const memory = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  shared_ = memory == MAP_FAILED ? nullptr : static_cast<Shared*>(memory);
}

void ForkedReads::add(Use use, const std::string& name) {
  if (shared_ == nullptr) return;
  const std::string entry = static_cast<char>(use) + name;
  const std::size_t at = shared_->used.fetch_add(entry.size() + 1);
  if (at + entry.size() < shared_->text.size()) std::ranges::copy(entry, &shared_->text[at]);
}

std::map<std::string, ForkedReads::Use> ForkedReads::uses() const {
  if (shared_ == nullptr) throw Error("there is no memory in which to follow the program's inputs");
  const std::size_t used = shared_->used;
  if (used > shared_->text.size())
    throw Error("the children of main() use too many files for the job to hold them fixed");
  std::map<std::string, Use> uses;
  std::istringstream text(std::string(shared_->text.data(), used));
  for (std::string entry; std::getline(text, entry, '\0');) {
    if (entry.size() < 2 || entry[1] != '/') continue;  // Its writer was killed, or is still at it.
    Use& use = uses.try_emplace(entry.substr(1), Use::kAsked).first->second;
    use = std::max(use, static_cast<Use>(entry[0]));
  }
  return uses;
}

}  // namespace bellows::node
