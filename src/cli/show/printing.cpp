#include "cli/show/printing.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <future>
#include <utility>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

constexpr std::chrono::milliseconds kChoreGap{30};

std::atomic<bool> has_output_failed = false;
thread_local std::function<void()> current_chore;

/// Not through a stream, whose lock a write that waits would hold against fflush() and fork().
void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written > 0) text.remove_prefix(written);
    if (written >= 0 || errno == EINTR) continue;
    if (descriptor == STDOUT_FILENO) has_output_failed = true;
    return;
  }
}

void print_to(int descriptor, std::string_view text) {
  if (!current_chore) return write_all(descriptor, text);
  auto printed =
      std::async(std::launch::async | std::launch::deferred, write_all, descriptor, text);
  while (printed.wait_for(kChoreGap) == std::future_status::timeout) current_chore();
  printed.get();
}

}  // namespace

std::string without_controls(std::string_view text) {
  std::string plain;
  plain.reserve(text.size());
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<unsigned char>(text[at]);
    const auto next = static_cast<unsigned char>(at + 1 < text.size() ? text[at + 1] : 0);
    if ((byte < 0x20 && byte != '\n' && byte != '\t') || byte == 0x7f) {
      plain += fmt::format("\\u{:04x}", byte);
    } else if (byte == 0xc2 && next >= 0x80 && next < 0xa0) {  // U+0080 to U+009F, in UTF-8.
      plain += fmt::format("\\u{:04x}", next);
      ++at;
    } else {
      plain += text[at];
    }
  }
  return plain;
}

void print_line(std::string_view line) {
  print_to(STDOUT_FILENO, without_controls(line) + '\n');
}

void print_verbatim(std::string_view text) {
  print_to(STDOUT_FILENO, text);
}

void complain(std::string_view line) {
  print_to(STDERR_FILENO, fmt::format("bellows: {}\n", without_controls(line)));
}

void check_printed() {
  if (has_output_failed) throw Error("cannot write to standard output; is its disk full?");
}

void LineBatch::add(std::string_view line) {
  constexpr std::size_t kMostBytes = 64 << 10;
  (text_ += line) += '\n';
  if (text_.size() >= kMostBytes) flush();
}

void LineBatch::flush() {
  if (text_.empty()) return;
  text_.pop_back();
  print_(std::exchange(text_, {}));
}

ChoreWhilePrinting::ChoreWhilePrinting(std::function<void()> chore) {
  BELLOWS_CHECK(!current_chore);
  current_chore = std::move(chore);
}

ChoreWhilePrinting::~ChoreWhilePrinting() {
  current_chore = nullptr;
}

}  // namespace bellows::cli
