#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/os/process.hpp"
#include "store/disk/folder.hpp"
#include "wire/job.pb.h"

// A job's program: learning what it computes, and keeping a copy of it, of the user's libraries and
// of its small input files in JOB, so that a `make` or an edit outside disturbs nothing. All of
// these throw Error.
namespace bellows::cli {

/// Runs the command in `settings` in this folder, and fills in the schema and the computation.
/// `tile` overrides the extent of a tile, and may be empty. `max_nodes` is zero if unknown.
void adopt_program(wire::Settings& settings, const std::vector<std::int64_t>& tile,
                   std::uint32_t max_nodes,
                   const std::vector<std::string>& environment = own_environment());

/// Makes the copies for an adopted program, and tries them. Those of an earlier one stay.
void keep_program(const store::Folder& job, wire::Settings& settings);

/// Deletes the copies of all but the one in `settings`.
void drop_other_programs(const std::filesystem::path& job, const wire::Settings& settings);

/// How to start the job's program, with one more variable in its environment.
Launch program_launch(const store::Folder& job, const wire::Settings& settings,
                      const std::string& name, const std::string& value);

/// Throws what a node on this machine would be refused with; or, given the cursor that an earlier
/// program left, why this one cannot go on from there.
void check_program(const store::Folder& job, const wire::Settings& settings,
                   const wire::Cursor* cursor = nullptr);

/// Has the job's program note the premise that it has with the arguments of an `earlier` one.
void note_earlier_premise(const store::Folder& job, const wire::Settings& settings,
                          const wire::Settings& earlier);

/// Has the job's program judge the deposited audit samples on this machine. False if one differs.
bool judge_deposits(const store::Folder& job, const wire::Settings& settings);

/// Has an amended program leave an audit sample in place of the earlier program's at that path.
void hand_on_deposit(const store::Folder& job, const wire::Settings& amended,
                     const std::string& path, const std::string& checkpoint, bool is_alike);

}  // namespace bellows::cli
