#pragma once

namespace bellows::node {

/// From now on, what C, C++ and Fortran print to a file does not even reach its buffer. It patches
/// their libraries' code, where it can. So it is only for a copy of the process.
void mute_printing();

}  // namespace bellows::node
