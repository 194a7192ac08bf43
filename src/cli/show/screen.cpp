#include "cli/show/screen.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "cli/show/text.hpp"

namespace bellows::cli {

std::optional<TerminalSize> terminal_size() {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || variable("TERM") == "dumb") {
    return std::nullopt;
  }
  return size.ws_col > 0 ? TerminalSize{size.ws_row, size.ws_col} : TerminalSize{24, 80};
}

void print_page(std::string_view page, bool redraws) {
  print_verbatim(fmt::format("{}{}\n", redraws && terminal_size() ? "\033[H\033[J" : "",
                             without_controls(page)));
}

Screen::~Screen() {
  erase_bar();
}

void Screen::say(std::string_view lines) {
  erase_bar();
  print_verbatim(fmt::format("{}\n", lines));
  draw_bar();
}

void Screen::show_progress(const wire::JobStatus& status) {
  if (const auto terminal = terminal_size()) {
    // A bar that wrapped could not be erased, so on a narrow terminal the picture goes first.
    bar_ = progress_line(status, true);
    if (bar_.size() >= terminal->columns) {
      bar_ = progress_line(status, false).substr(0, terminal->columns - 1);
    }
    erase_bar();
    draw_bar();
    return;
  }
  const Seconds now = steady_seconds();
  if (now < next_plain_at_) return;
  if (!first_plain_at_) first_plain_at_ = now;
  // Ever rarer, so that the log of a three-day job stays short.
  next_plain_at_ = now + std::clamp((now - *first_plain_at_) / 10, 2.0, 300.0);
  print_line(progress_line(status, false));
}

void Screen::erase_bar() const {
  if (!bar_.empty()) print_verbatim("\r\033[K");
}

void Screen::draw_bar() const {
  if (!bar_.empty()) print_verbatim(bar_);
}

}  // namespace bellows::cli
