#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

namespace bellows::grid {
struct Definition;
}

namespace bellows::node {

/// How `bellows` asks a program to describe itself. The variable holds the tile's extent as
/// "X,Y,Z", or nothing. The answer is a wire::Settings with the schema and computation.
inline constexpr const char* kDescribeVariable = "BELLOWS_DESCRIBE";
/// Beside it, or for a program that runs by itself: the most nodes that tiles are to be cut for.
inline constexpr const char* kMaxNodesVariable = "BELLOWS_MAX_NODES";
/// How it asks whether a node would be let in to the job in this folder. A wire::Candidacy is read
/// from the descriptor, and the answer is the exit code.
inline constexpr const char* kVerifyVariable = "BELLOWS_VERIFY";
/// Beside it: the program also judges the job's deposited audit samples, and answers whether it
/// agrees with them all. A difference is no failure. An older program gives no answer, and deletes
/// them.
inline constexpr const char* kJudgeVariable = "BELLOWS_JUDGE";
/// Or else: the program only notes its premise, though its arguments are not the job's.
inline constexpr const char* kPremiseVariable = "BELLOWS_PREMISE";
/// Or else: an amended program deposits an audit sample in place of the earlier program's at this
/// path.
inline constexpr const char* kHandOnVariable = "BELLOWS_HAND_ON";
/// It may try that very superstep, since its phases seem to be the same.
inline constexpr const char* kAlikeVariable = "BELLOWS_ALIKE";
/// How a node starts the closing process: see closing.hpp. The variable holds the node's options.
inline constexpr const char* kCloseVariable = "BELLOWS_CLOSE";
/// Beside it, in a copy of a job: the original's path. See AfterRun.
inline constexpr const char* kOriginalVariable = "BELLOWS_ORIGINAL";
/// Where the program's files are: for the closing process, or by the user's choice when it runs
/// alone.
inline constexpr const char* kFilesVariable = "BELLOWS_FILES";
inline constexpr int kDescriptionDescriptor = 3;

/// The environment variables that the program has vouched for, which its description names.
std::set<std::string>& unchecked_environment();

/// What a program's main ends in. As the environment says, it describes the program, runs as one
/// node of a job (options.hpp), or else runs the whole program in this process. It returns only
/// then, or in a job's closing process. It gives the exit code, and either sets `final_globals` or
/// prints one line.
int run_program(std::shared_ptr<grid::Definition> definition,
                std::optional<std::string>& final_globals);

/// Before main(). The process that runs the code after run() gets only its private folder, unless
/// its job is a copy.
void raise_fence();

}  // namespace bellows::node
