#pragma once

#include <filesystem>

#include "base/types.hpp"
#include "store/disk/folder.hpp"

// Whoever can write a job's settings, its program or its requests to Slurm can have a command of
// their own run in the owner's name. So only the owner may, and that is checked before anything is
// run.
namespace bellows::cli {

/// From now on, whatever the umask, nobody else can write what this process and its children make.
void forbid_others_to_write();

/// Makes a job of an earlier format safe for `chmod o+rx JOB`, unless others are let in already.
void close_parts_to_others(const store::Folder& job);

/// Throws Error if the path exists, and another user than root could change it.
void check_only_we_can_write(const std::filesystem::path& path);
void check_only_we_can_write(const store::Folder& folder, const std::filesystem::path& name);

/// Checks the very file that it reads, since someone who can write in the folder above JOB can make
/// a path mean one file now and another a moment later.
Bytes read_own_file(const store::Folder& folder, const std::string& name);

}  // namespace bellows::cli
