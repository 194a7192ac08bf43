#pragma once

// Lets a copy of the process become new again, in a hundredth of the time that another would take.
// Each page is kept before it is first written, and is put back later. Memory is then all the state
// that the copy has: it ends at any system call that could leave more, such as reading a file.
// See journal/loops-witness.md.

namespace bellows::node {

/// For a copy with one thread, which is not yet confined. The stack counts only above `frame`.
/// Ends the process if it fails, as it does under a sanitizer.
void prepare_to_rewind(const void* frame);
bool can_rewind();
/// From the function that prepared for it.
void rewind_memory();

}  // namespace bellows::node
