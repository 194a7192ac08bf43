#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <utility>

// All that a command prints goes through here. A job's words may be another user's, so a control
// character other than a tab or a line's end is printed as \uXXXX, which JSON reads as the same.
namespace bellows::cli {

std::string without_controls(std::string_view text);

/// Writes to standard output at once, also when that is a pipe. What cannot be written is dropped:
/// no job ends, and no command stops half-way, for want of a place to print.
void print_line(std::string_view line);

/// The same with no escapes and no line's end: for moving the cursor, and for the output of the
/// caller's own program.
void print_verbatim(std::string_view text);

/// Like print_line(), for "bellows: LINE" on standard error.
void complain(std::string_view line);

/// For a command whose result is what it prints, so that a script cannot take a part for the whole.
/// Throws Error if any could not be written.
void check_printed();

/// Joins lines, so that many take one write. The last are printed when it goes, at the latest.
class LineBatch {
 public:
  explicit LineBatch(std::function<void(std::string_view)> print) : print_(std::move(print)) {}
  LineBatch(const LineBatch&) = delete;
  LineBatch& operator=(const LineBatch&) = delete;
  ~LineBatch() { flush(); }

  void add(std::string_view line);
  void flush();

 private:
  std::function<void(std::string_view)> print_;
  std::string text_;
};

/// Printing can wait for ever: for a pipe's reader, a stopped terminal or a hung mount. While this
/// object lives, its thread does the chore again and again during such a wait.
class ChoreWhilePrinting {
 public:
  explicit ChoreWhilePrinting(std::function<void()> chore);
  ChoreWhilePrinting(const ChoreWhilePrinting&) = delete;
  ChoreWhilePrinting& operator=(const ChoreWhilePrinting&) = delete;
  ~ChoreWhilePrinting();
};

}  // namespace bellows::cli
