#pragma once

#include <filesystem>

namespace bellows::store {

/// Throws Error if a stranger could change what `path` leads to, or may have chosen it: if it goes
/// through a folder that everyone may write in, and either that folder lacks the sticky bit or the
/// next step is a stranger's. Colleagues are no strangers, or no project's folder could be used.
///
/// Gives whether the path exists. If not, a stranger may yet make it, so look again afterwards.
bool check_safe_path(const std::filesystem::path& path);

/// The same for a folder and whatever we will make in it.
void check_safe_folder(const std::filesystem::path& folder);

}  // namespace bellows::store
