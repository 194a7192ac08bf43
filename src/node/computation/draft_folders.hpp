#pragma once

#include <pthread.h>

#include <string>
#include <string_view>

// What the fence knows of drafts. Each has a folder of its own, whose name is never used again.
//
// A draft is *shared* once a child of fork() has had a hand in it, and while a thread that has had
// one is not joined. It may then change at any moment.
namespace bellows::node::draft_folders {

/// The call that this thread is in has asked for a draft in `folder`.
void add(const std::string& folder);
/// Its draft is gone. If it `was_abandoned`, as by a rollback, a helper may yet look for it.
void remove(const std::string& folder, bool was_abandoned);
bool is_shared(const std::string& folder);
/// Its draft stays, but may not be written again.
void note_handed_in(const std::string& folder);
/// This thread has joined that one, and answers for its drafts from now on.
void note_join(pthread_t thread);

// `name` is that of a file in such a folder.

/// For a child. Gives zero, or an error as its negative.
long mark_as_shared(std::string_view name);
/// For a thread that is in no call.
void note_helper(std::string_view name);
/// The program has made that file, or has removed it. Only this process's doings are known.
void note_file(const std::string& name, bool exists);
/// Whether it ought to be there, and is not: a cleaner of /tmp has taken it.
bool has_lost(const std::string& name);
/// Stops the program if that folder's draft has been handed in.
/// A call that could not make the file fails by itself once that is gone.
void refuse_if_spent(const std::string& name, bool may_make);

}  // namespace bellows::node::draft_folders
