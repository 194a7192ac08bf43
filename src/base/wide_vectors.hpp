#pragma once

namespace bellows {

/// A library can return with the upper halves of the vector registers in use. Until they are
/// cleared, all code on that thread that was compiled for plain x86-64, as a Fortran kernel usually
/// is, runs at as little as a third of its speed (journal/catching-mpi.md).
void clear_wide_vectors();

}  // namespace bellows
