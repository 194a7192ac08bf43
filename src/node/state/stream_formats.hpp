#pragma once

// The precision, width, flags and fill that the loop gives C++ streams. This is no check: like the
// place in a file, they are the library's state, which a replay needs as it was. See
// grid::FormatKeeper, and journal/bugs/a-replay-kept-a-passing-format.md. Thread-safe.
namespace bellows::node::stream_formats {

/// On the thread of main(), before any of the program's functions has run. False if the program is
/// linked so that its streams cannot be known.
bool keep();

/// Whether that is part of the state of a stream that main() has made.
bool holds(const void* address);

}  // namespace bellows::node::stream_formats
