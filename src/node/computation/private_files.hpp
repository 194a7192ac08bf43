#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "node/computation/trapped_call.hpp"

// The program's *private files* are its drafts and its scratch. A stream swallows the error of a
// write, and free room afterwards proves nothing. So the fence makes each call on such a file
// itself, and counts those that fail. A filter knows no names, so their descriptors are moved into
// a range of their own. See journal/watched-drafts.md.
namespace bellows::node::private_files {

/// As the fence is first raised.
void prepare(bool is_alone);
/// The program runs in this process from now on, which may be a child of that one.
void adopt();
/// False in a process that has no fence.
bool are_watched();

/// How many calls have failed through no fault of the program's, also in its children. They all
/// concern one disk, so nothing counts that was under way as this changed.
std::uint64_t failures();
int last_error();
/// The line for such a failure. `what` may have been cut short.
std::string explain_failure(std::string_view what, int error = last_error());

// ---- For the fence's handler. Each makes the call, and gives its outcome.

/// `name` is that of the file that `call` is allowed to change.
long change(const fence::Trapped& trapped, const fence::ChangingCall& call,
            const std::string& name);
/// It uses no heap unless the descriptor is that of a private file, since it may be the runtime's.
/// A copy of one that `is_inherited` is watched too.
long use(const fence::Trapped& trapped, const fence::DescriptorCall& call, bool is_inherited);

}  // namespace bellows::node::private_files
