#include "cli/parse/command_line.hpp"

#include <algorithm>
#include <set>

#include "base/check.hpp"
#include "base/explain.hpp"
#include "cli/client/owners_rights.hpp"
#include "cli/local/opening.hpp"
#include "cli/os/porter.hpp"
#include "cli/os/process.hpp"
#include "cli/parse/arguments.hpp"
#include "cli/parse/estimate.hpp"
#include "cli/parse/submit.hpp"
#include "cli/parse/top.hpp"
#include "cli/show/text.hpp"
#include "node/machine.hpp"

namespace bellows::cli {
namespace {

constexpr int kUsageExit = 2;
constexpr int kSignalExit = 128;

constexpr const char* kOverview =
    R"(JOB is a folder on storage that all nodes share. Whoever can read it controls the job.

Example:
  bellows run quake --nodes 4 -- kestrel --grid 128,128,128 --steps 2000 &
  bellows add quake --nodes 5
  bellows release quake --any 6 --wait
  bellows status quake --watch

`bellows COMMAND --help` tells more.)";

void add_node_count(CLI::App& command, Arguments& args, const char* help) {
  command.add_option("--nodes", args.nodes, help)
      ->required()
      ->check(between(1, 100'000))
      ->option_text("N");
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON, for scripts");
}

void add_local_commands(CLI::App& app, Arguments& args) {
  CLI::App& run = add_command(
      app, args, "run", "Start or resume a job on this machine",
      R"(Ctrl-C or SIGTERM writes a checkpoint and stops the job, which can then be resumed.

Examples:
  bellows run quake --nodes 4 -- kestrel --grid 128,128,128 --steps 2000
  bellows run quake --nodes 7        resumes it, on any number of nodes)");
  add_node_count(run, args, "How many nodes to start");
  end_usage_with(run, "[-- PROGRAM ARGS...]");
  add_job_options(run, args.job);
  add_node_options(run, args.node);
  run.callback([&args, &run] {
    if (args.job.settings.command().empty()) refuse_job_options_on_resume(run);
    args.job.settings.set_nodes(args.nodes);
    run_job(args.folder, args.job, args.node);
  });

  CLI::App& add = add_command(
      app, args, "add", "Start more nodes on this machine",
      R"(Returns once they are started. They are like the job's other nodes here, unless told otherwise.

Example:
  bellows add quake --nodes 5)");
  add_node_count(add, args, "How many nodes to start");
  add_json_flag(add, args.json);
  add_node_options(add, args.node);
  add.callback([&args] { add_nodes(args.folder, args.nodes, args.node, args.json); });
}

void add_cluster_commands(CLI::App& app, Arguments& args) {
  CLI::App& create = add_command(app, args, "create", "Create a job, and start nothing",
                                 R"(Example:
  bellows create quake --nodes 256 --etcd http://etcd1:2379 -- ./kestrel --state-mib 6000000)");
  add_node_count(create, args, "The job starts when this many have joined");
  end_usage_with(create, "-- PROGRAM ARGS...");
  add_job_options(create, args.job);
  create.callback([&args] {
    args.job.settings.set_nodes(args.nodes);
    create_job(args.folder, args.job);
  });

  CLI::App& ledger = add_command(
      app, args, "ledger", "Serve a private etcd, in the foreground",
      R"(Not needed for a job created with --etcd. Run it again to restart a member from its data.

Examples:
  bellows ledger quake --listen login1
  bellows ledger quake --listen login2 --name second        adds a member)");
  ledger.add_option("--listen", args.member.listen, "Where nodes reach it (default: loopback)")
      ->option_text("HOST");
  ledger.add_option("--name", args.member.name, "Which member this is (default: first)")
      ->option_text("NAME");
  ledger.callback([&args] { serve_ledger(open_to_serve(args.folder), args.member); });

  CLI::App& node = add_command(
      app, args, "node", "Be one node, in the foreground",
      R"(Starting a node is the grant. SIGTERM demands it back within 120 s. It exits with 0 when it is
released or the job is done.

Example:
  bellows node quake --listen ib0 --rack r12 --scratch /local/tmp)");
  node.add_option("--name", args.node.name, "Unique in the job (default: HOST-PID)")
      ->option_text("NAME");
  add_node_options(node, args.node);
  node.callback([&args] { start_node(args.folder, args.node); });

  CLI::App& inner = *add_command(app, args, "wrapped-node", "What --wrap starts", "").group("");
  const CLI::Option* id = inner.add_option("ID")->required();
  const CLI::Option* options = inner.add_option("OPTIONS")->required();
  inner.callback([&args, id, options] {
    start_wrapped_node(args.folder, id->results()[0], node::decode_options(options->results()[0]));
  });
}

void add_release_command(CLI::App& app, Arguments& args) {
  ReleaseOptions& options = args.release;
  CLI::App& release = add_command(app, args, "release", "Take nodes back while the job runs on",
                                  R"(Prints the names and an estimate at once.

Examples:
  bellows release quake --any 200 --dry-run
  bellows release quake --any 200 --wait
  bellows release quake --names n3,n7 --within 60)");
  CLI::Option* any = release.add_option("--any", options.any, "Whichever are cheapest to drain")
                         ->check(between(1, 1e9))
                         ->option_text("N");
  release.add_option("--names", options.names, "These nodes")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(any)
      ->option_text("A,B,...");
  release
      .add_option("--within", options.within_s,
                  "The deadline (default: the job's --release-within)")
      ->check(between(0, 1e9))
      ->option_text("SECONDS");
  release.add_flag("--wait", options.wait, "Return only when all are released");
  release
      .add_flag("--dry-run", options.is_dry_run,
                "Only say which would go, when, and the speed afterwards")
      ->excludes("--wait");
  add_json_flag(release, options.json);
  release.callback([&args] { release_nodes(args.folder, args.release); });
}

void add_steering_commands(CLI::App& app, Arguments& args) {
  add_command(app, args, "checkpoint", "Write a checkpoint now",
              "Returns when it is durable. The job keeps computing.")
      .callback([&args] { checkpoint_job(Job::open(args.folder)); });
  add_command(app, args, "suspend", "Write a checkpoint, and give back every node",
              "`bellows run JOB --nodes N` resumes the job.")
      .callback([&args] { suspend_job(Job::open(args.folder)); });
  CLI::App& amend =
      add_command(app, args, "amend", "Give a job a new binary, arguments or inputs",
                  R"(The job must not be running. It goes on from its checkpoint when it is resumed.

Example:
  bellows amend quake -- kestrel --grid 128,128,128 --steps 4000)");
  end_usage_with(amend, "-- PROGRAM ARGS...");
  add_computation_options(amend, args.job.settings);
  amend.callback([&args] { amend_job(args.folder, args.job); });
  add_command(app, args, "cancel", "End the job for good",
              "Its history and checkpoints stay, for `events` and `export`.")
      .callback([&args] {
        const Job job = Job::open(args.folder);
        cancel_job(job.is_copy ? open_as_own(args.folder) : job);
      });
}

void add_looking_commands(CLI::App& app, Arguments& args) {
  CLI::App& status = add_command(app, args, "status", "Show progress, resizes and nodes",
                                 "Leavers come first in the list, and then the slowest nodes.");
  add_json_flag(status, args.json);
  status.add_flag("--watch", args.keep_watching, "Keep it up to date until the job ends");
  status.callback([&args] { show_status(Job::open(args.folder), args.json, args.keep_watching); });

  CLI::App& layout = add_command(app, args, "layout", "Show who owns and who holds each tile",
                                 "It is always a whole, committed layout, and never goes back.");
  add_json_flag(layout, args.json);
  layout.callback([&args] { show_layout(Job::open(args.folder), args.json); });

  CLI::App& events = add_command(app, args, "events", "Print the history, as lines of JSON",
                                 R"(Example:
  bellows events quake --follow | jq -r 'select(.event == "released") | .node')");
  events.add_flag("--follow", args.keep_watching, "Keep printing until the job ends");
  events.callback([&args] { show_events(Job::open(args.folder), args.keep_watching); });

  CLI::App& out = add_command(
      app, args, "export", "Write the fields as HDF5, with an XDMF index",
      R"(A running job is asked for a checkpoint first, and its nodes write shares of the file.

Examples:
  bellows export quake fields.h5 && paraview fields.xdmf
  bellows export quake fields.h5 --with 'srun -N 32'      for a large job that is not running)");
  out.add_option("OUT.h5", args.out, "The file to write")->required()->option_text(" ");
  out.add_option("--fields", args.exporting.fields, "Only these fields and lists [all]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("A,B");
  out.add_option("--member", args.exporting.member, "Only this member, counting from 0 [all]")
      ->type_name("N");
  // --anywhere exports the newest checkpoint without waiting for an iteration to end; the gain was
  // not measured. Off, as the fields may then be half-way through an update. Turn it on to debug,
  // or if no other checkpoint is left. See journal/time-loop.md.
  out.add_flag("--anywhere", args.exporting.anywhere,
               "Even from inside one of the program's iterations");
  // Off, as only an export of the same job can be made again. See journal/whose-bytes.md.
  out.add_flag("--replace", args.exporting.replaces,
               "Even in the place of a file that is no export of this job");
  // --with adds writers on other machines: 8, each held to 100 MB/s, wrote 780 MB/s. It was not
  // measured on a parallel filesystem. Off, as it needs the site's launcher, and gains little on
  // one disk. Give it for a large job that is not running. See journal/snapshots.md.
  out.add_option("--with", args.exporting.launcher, "A command that starts writers elsewhere")
      ->type_name("LAUNCHER");
  out.callback([&args] { export_job(Job::open(args.folder), args.out, args.exporting); });

  CLI::App& join =
      *add_command(app, args, "join-export", "What `export --with` starts", "").group("");
  join.add_option("FOLDER", args.out)->required();
  join.callback([&args] { join_export(Job::open(args.folder), args.out); });

  CLI::App& report = add_command(app, args, "report", "Draw the job's story as one HTML page",
                                 "The job may be running or over. The page needs no other file.");
  report.add_option("OUT.html", args.out, "The file to write")->required()->option_text(" ");
  report.callback([&args] { write_report(Job::open(args.folder), args.out); });
}

void add_loss_commands(CLI::App& app, Arguments& args) {
  add_command(app, args, "verify", "Read the checkpoints, snapshots and history for damage",
              "It reads every byte, and names each file that is damaged or missing.")
      .callback([&args] { verify_job(Job::open(args.folder)); });
  add_command(app, args, "accept-losses",
              "Let a job resume without snapshots or events it has lost",
              "The job must not be running. This covers what is missing now, and no later loss.")
      .callback([&args] { accept_losses(args.folder); });
}

void add_porter(CLI::App& app) {
  CLI::App& porter = *app.add_subcommand("porter", "What may guard a private ledger")->group("");
  const CLI::Option* doors = porter.add_option("DOORS")->required()->expected(4);
  porter.callback([doors] {
    node::raise_file_limit();
    serve_as_porter(doors->results());
  });
}

void add_commands(CLI::App& app, Arguments& args) {
  add_porter(app);
  add_local_commands(app, args);
  add_cluster_commands(app, args);
  add_slurm_commands(app, args);
  add_release_command(app, args);
  add_steering_commands(app, args);
  add_top_command(app);
  add_looking_commands(app, args);
  add_loss_commands(app, args);
  add_estimate_command(app);
  app.add_subcommand("completion", "Print the script for completion in bash")
      ->footer("Example:\n  source <(bellows completion)")
      ->group("Commands")
      ->callback([&app] { print_line(bash_completion(app)); });
}

/// Those that start the job's program are left out: Job::open() refuses root another user's job.
void take_owners_rights(const CLI::App& command, Arguments& args) {
  const std::set<std::string> starters{"run",    "add",   "create", "ledger",      "node",
                                       "submit", "amend", "slurm",  "wrapped-node"};
  if (args.folder.empty() || starters.contains(command.get_name())) return;
  const auto left = become_owner_of(args.folder);
  for (std::string* path : {&args.folder, &args.out}) {
    if (left && !path->starts_with('/') && !path->empty())
      *path = (*left / *path).lexically_normal();
  }
}

int fail(std::string why, int exit_code) {
  std::ranges::replace(why, '\n', ' ');
  complain(why);
  return exit_code;
}

int fail_usage(const CLI::App& app, const CLI::ParseError& error) {
  if (app.get_subcommands().empty()) {
    const std::vector<std::string> words = app.remaining();
    if (words.empty()) return fail("give one of the commands in `bellows --help`", kUsageExit);
    return fail(fmt::format("{} is no command; see `bellows --help`", words[0]), kUsageExit);
  }
  const CLI::App& command = *app.get_subcommands()[0];
  const std::vector<std::string> stray = command.remaining();
  const bool takes_program = command.get_option_no_throw("--unchecked") != nullptr;
  if (takes_program && !stray.empty() && !stray[0].starts_with('-') &&
      !command.get_allow_extras()) {
    return fail(fmt::format("a program comes after two dashes, as in `-- {}`", stray[0]),
                kUsageExit);
  }
  return fail(fmt::format("{}; see `bellows {} --help`", error.what(), command.get_name()),
              kUsageExit);
}

}  // namespace

int run_command_line(int argc, char** argv) {
  Arguments args;
  // The program's own arguments never meet the parser, which would read meanings into them.
  char** const end = argv + argc;
  char** const dashes = std::find(argv, end, std::string_view("--"));
  if (dashes != end) args.job.settings.mutable_command()->Add(dashes + 1, end);

  CLI::App app("Runs a grid program on nodes that come and go while it computes.", "bellows");
  app.require_subcommand(1)->set_version_flag("--version", "bellows " BELLOWS_VERSION);
  add_commands(app, args);
  app.footer(kOverview);
  app.parse_complete_callback([&] { take_owners_rights(*app.get_subcommands().at(0), args); });
  try {
    app.parse(static_cast<int>(dashes - argv), argv);
    return 0;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return fail_usage(app, error);
  } catch (const std::exception& error) {
    return fail(message_for(error), stop_signal() == 0 ? 1 : kSignalExit + stop_signal());
  }
}

}  // namespace bellows::cli
