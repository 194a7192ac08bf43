#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "wire/client.pb.h"

namespace bellows::cli {

struct TerminalSize {
  std::size_t rows = 0;
  std::size_t columns = 0;
};

/// Nothing unless standard output is a terminal that can move its cursor.
std::optional<TerminalSize> terminal_size();

/// If it `redraws`, it takes the place of what a terminal shows.
void print_page(std::string_view page, bool redraws);

/// Lines that scroll, above a progress bar that stays. Without a terminal the progress is a plain
/// line now and then.
class Screen {
 public:
  Screen() = default;
  Screen(const Screen&) = delete;
  Screen& operator=(const Screen&) = delete;
  ~Screen();

  /// They are of the caller's own job, and are printed as they are.
  void say(std::string_view lines);
  void show_progress(const wire::JobStatus& status);

 private:
  void erase_bar() const;
  void draw_bar() const;

  std::string bar_;
  std::optional<Seconds> first_plain_at_;
  Seconds next_plain_at_ = 0;
};

}  // namespace bellows::cli
