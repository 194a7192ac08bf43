#include "store/last_words.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kMaxBytes = 8 << 10;

/// A crashing process may write anything, and a message must hold valid text.
std::string printable(std::string text) {
  std::ranges::replace_if(text, [](char c) { return c != '\n' && (c < ' ' || c > '~'); }, '?');
  return text;
}

}  // namespace

std::string last_words_path(NodeId node) {
  return fmt::format("{}/{}", kLastWordsFolder, node);
}

std::map<NodeId, wire::Fault> read_last_words(Disk& disk) {
  std::map<NodeId, wire::Fault> all;
  for (const std::string& name : disk.list(kLastWordsFolder)) {
    const auto id = numbers_in(name);
    if (id.size() != 1) continue;
    std::istringstream text(printable(disk.read(last_words_path(id[0]), 0, kMaxBytes)));
    Step step = 0;
    wire::Fault fault;
    if (!(text >> step >> std::ws) || !std::getline(text, *fault.mutable_what())) continue;
    std::getline(text, *fault.mutable_backtrace(), '\0');
    fault.set_step(step);
    all[id[0]] = std::move(fault);
  }
  return all;
}

}  // namespace bellows::store
