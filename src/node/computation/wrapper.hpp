#pragma once

#include <string>
#include <string_view>

// Python has the runtime preloaded, and so has a wrapper around it or in it. Unlike the program,
// a wrapper must not confine its children, for one of them is the node.
namespace bellows::node {

/// Set, and empty, for a command that is known to start the program as its child. The command's
/// process fills in its id.
inline constexpr const char* kWrapperVariable = "BELLOWS_WRAPPER";

/// What LD_PRELOAD was, for a binary such as `bellows` that has had to take the runtime out of it.
inline constexpr const char* kPreloadVariable = "BELLOWS_PRELOAD";

bool is_wrapper();

/// Whether that is the library which was preloaded for a wrapper: see wrapper_marks.hpp.
bool is_wrappers_guard(std::string_view path);
/// The program writes the file, so no wrapper may empty it. `marks` is their folder.
void guard_from_wrapper(const std::string& marks, const std::string& name);
/// At run(): no other node's wrapper may remove this process's working folder.
void guard_working_folder();
/// This process has finished the job, so its wrapper alone may move or remove the outputs.
void set_wrapper_free();
/// Whether this process is a command of that wrapper.
bool is_wrapper_free();

}  // namespace bellows::node
