#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "cli/commands/commands.hpp"

namespace bellows::cli {

/// Where the parser puts what it reads. Each command uses a part.
struct Arguments {
  std::string folder;
  JobOptions job;
  std::uint32_t nodes = 0;
  node::Options node;
  ledger::MemberOptions member;
  ReleaseOptions release;
  std::string out;
  ExportOptions exporting;
  bool json = false;
  bool keep_watching = false;
};

/// The heading of the options that only a new job takes.
inline constexpr const char* kJobOptions = "Job options";

/// A command whose first argument is JOB.
CLI::App& add_command(CLI::App& app, Arguments& args, const char* name, const char* summary,
                      const char* footer);

/// Adds to the usage line what the parser never sees.
void end_usage_with(CLI::App& command, const char* ending);

void add_job_options(CLI::App& command, JobOptions& job);

/// Those of them that `amend` takes too.
void add_computation_options(CLI::App& command, wire::Settings& settings);

/// Throws Error if any was given.
void refuse_job_options_on_resume(const CLI::App& command);

/// Those that nodes on one machine have in common.
void add_node_options(CLI::App& command, node::Options& node);

/// Accepts a finite number from `least` to `most`.
CLI::Validator between(double least, double most);

/// A script for bash that completes the commands and options of `app`.
std::string bash_completion(const CLI::App& app);

}  // namespace bellows::cli
