#include "cli/parse/arguments.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

constexpr double kYear = 365 * 24 * 3600;

class UsageEndingIn : public CLI::Formatter {
 public:
  explicit UsageEndingIn(std::string ending) : ending_(std::move(ending)) {}

  std::string make_usage(const CLI::App* command, std::string name) const override {
    std::string line = CLI::Formatter::make_usage(command, std::move(name));
    return line.insert(line.size() - 1, " " + ending_);
  }

 private:
  std::string ending_;
};

// The settings are a message, whose fields cannot be bound to directly.
template <class Value>
CLI::Option* add_setting(CLI::App& command, const std::string& name, wire::Settings& settings,
                         void (wire::Settings::*set)(Value), const std::string& help) {
  const auto assign = [&settings, set](const Value& value) { (settings.*set)(value); };
  return command.add_option_function<Value>(name, assign, help)->group(kJobOptions);
}

void add_login_options(CLI::App& command, JobOptions& job) {
  // --etcd-user lets a job use a site's etcd that has users. Off, as it takes an account there, and
  // a copy of its password is kept in JOB. Give it, with --etcd-password-file, if that etcd refuses
  // the job without. See journal/etcd-versions.md.
  CLI::Option* user = command
                          .add_option("--etcd-user", *job.settings.mutable_etcd_user(),
                                      "If the site's etcd has users")
                          ->needs("--etcd")
                          ->option_text("NAME")
                          ->group(kJobOptions);
  CLI::Option* file =
      command
          .add_option("--etcd-password-file", job.etcd_password_file, "Holds that user's password")
          ->needs(user)
          ->option_text("FILE")
          ->group(kJobOptions);
  user->needs(file);
}

void add_durability_options(CLI::App& command, wire::Settings& settings) {
  using wire::Settings;
  settings.set_checkpoint_every_s(600);
  settings.set_failure_timeout_s(10);
  const auto set_etcd = [&settings](const std::vector<std::string>& urls) {
    settings.mutable_etcd()->Assign(urls.begin(), urls.end());
  };
  // --etcd spares the job a ledger of its own to serve. The gain was not measured. Off, as a
  // private one needs nothing of the site. Give it where the site runs an etcd that all nodes
  // reach. See journal/ledger.md.
  command
      .add_option_function<std::vector<std::string>>("--etcd", set_etcd,
                                                     "The site's etcd (default: a private one)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->option_text("URL,...")
      ->group(kJobOptions);
  // --save-every fixes how many supersteps lie between saves, and 0 spares their cost. Its gain was
  // not measured. Off, as the budget fits the interval to what saves are seen to cost. Give it for
  // a known interval, or 0 if a loss may go back to a checkpoint. See journal/lanes.md.
  add_setting(command, "--save-every", settings, &Settings::set_save_every,
              "Between saves on two nodes; 0 for none (default: as --save-budget allows)")
      ->check(between(0, 1e9))
      ->option_text("SUPERSTEPS");
  add_setting(command, "--save-budget", settings, &Settings::set_save_budget_percent,
              "The share of the job's time that saves may cost (default: 2)")
      ->check(between(0.01, 100))
      ->option_text("PERCENT");
  add_setting(command, "--checkpoint-every", settings, &Settings::set_checkpoint_every_s,
              "Between checkpoints; 0 for only on request and at the end (default: 600)")
      ->check(between(0, kYear))
      ->option_text("SECONDS");
  add_setting(command, "--failure-timeout", settings, &Settings::set_failure_timeout_s,
              "How long a node may be silent before it counts as lost (default: 10)")
      ->check(between(0.1, kYear))
      ->option_text("SECONDS");
  add_setting(command, "--kernel-timeout", settings, &Settings::set_kernel_timeout_s,
              "How long a kernel may run before a second node tries it (default: 90)")
      ->check(between(0.1, kYear))
      ->option_text("SECONDS");
}

void add_ports_option(CLI::App& command, wire::Settings& settings) {
  using Ends = std::pair<std::uint32_t, std::uint32_t>;
  const auto set_ports = [&settings](const Ends& ends) {
    settings.set_lowest_port(ends.first);
    settings.set_highest_port(ends.second);
  };
  // --ports lets a job through a firewall; there is no gain in speed to measure. Off, as a range
  // can run out. Give it where machines take connections only on some ports. See
  // journal/real-machines.md.
  command
      .add_option_function<Ends>("--ports", set_ports,
                                 "What nodes and a private etcd may listen on (default: any)")
      ->delimiter('-')
      ->check(between(1, 65535))
      ->option_text("LOW-HIGH")
      ->group(kJobOptions);
}

std::string option_words(const CLI::App& command) {
  std::vector<std::string> words;
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
  }
  return fmt::format("{}", fmt::join(words, " "));
}

}  // namespace

CLI::App& add_command(CLI::App& app, Arguments& args, const char* name, const char* summary,
                      const char* footer) {
  CLI::App& command = *app.add_subcommand(name, summary)->footer(footer)->group("Commands");
  command.add_option("JOB", args.folder, "The job's folder")->required()->option_text(" ");
  return command;
}

void end_usage_with(CLI::App& command, const char* ending) {
  command.formatter(std::make_shared<UsageEndingIn>(ending));
}

void refuse_job_options_on_resume(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group() == kJobOptions && option->count() > 0) {
      throw Error("{} is for a new job: leave it out to resume, or add `-- PROGRAM ARGS...`",
                  option->get_name());
    }
  }
}

CLI::Validator between(double least, double most) {
  const auto complaint = [least, most](const std::string& text) {
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    if (!text.empty() && *end == '\0' && value >= least && value <= most) return std::string();
    return fmt::format("{} is not a number from {} to {}", text, least, most);
  };
  return {complaint, ""};
}

void add_computation_options(CLI::App& command, wire::Settings& settings) {
  // --portable-math lets in nodes with older processors, which are otherwise refused. Off, as the
  // answer then differs from a plain run's (in about 700 of a million results of sin, exp or pow)
  // and kernels lose AVX2, at a cost that was not measured. Turn it on if some nodes are older than
  // the machine that creates the job. See journal/one-computation.md.
  command
      .add_flag_callback(
          "--portable-math", [&settings] { settings.set_portable_math(true); },
          "Use the versions of sin, exp and the like that any processor can run")
      ->group(kJobOptions);
  // --unchecked lets a file or library differ between nodes, and spares reading it; the gain was
  // not measured. Off, as a difference that matters then gives a wrong answer unseen. Give it only
  // for what cannot change the answer, such as a cache or a log. See journal/one-computation.md and
  // journal/bugs/large-input-edited-in-place.md.
  command
      .add_option_function<std::vector<std::string>>(
          "--unchecked",
          [&settings](const auto& all) {
            settings.mutable_unchecked()->Add(all.begin(), all.end());
          },
          "Files, libraries or variables that may differ between nodes, such as '*.cache'")
      ->allow_extra_args(false)
      ->option_text("PATTERN")
      ->group(kJobOptions);
}

void add_job_options(CLI::App& command, JobOptions& job) {
  wire::Settings& settings = job.settings;
  add_durability_options(command, settings);
  add_login_options(command, job);
  add_ports_option(command, settings);
  add_computation_options(command, settings);
  // --max-nodes cuts finer tiles, so that a job that grows far can still even out its load. That
  // gain was not measured by itself. Off, as small tiles cost time: a superstep of Kestrel on 4 GiB
  // took 66 to 68 ms with 8, and 74 to 92 with 64. Give it if the job may grow to nodes that would
  // get few tiles each. See journal/tiles.md.
  command.add_option("--max-nodes", job.max_nodes, "Cut enough tiles for this many nodes")
      ->check(between(1, 100'000))
      ->option_text("N")
      ->group(kJobOptions);
  command.add_option("--tile", job.tile, "The extent of a tile (default: chosen for the grid)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(between(1, 1e12))
      ->option_text("NX[,NY[,NZ]]")
      ->group(kJobOptions);
  const auto add_flag = [&](const char* name, void (wire::Settings::*set)(bool), const char* help) {
    const auto turn_on = [&settings, set] { (settings.*set)(true); };
    command.add_flag_callback(name, turn_on, help)->group(kJobOptions);
  };
  // --no-encryption saves processor time: 4 to 6 us for 16 KiB, against 15 to 24. Off, as whoever
  // can listen on the network then reads the grid. Turn it on if the network is trusted, and the
  // processors limit the traffic. See journal/transport.md.
  add_flag("--no-encryption", &wire::Settings::set_no_encryption,
           "Authenticate connections, but send in the clear");
  // --no-balancing spares moves that do not pay: in two runs of six of an even job, one cost 0.8 s
  // and gained nothing. The switch itself was not measured. Off, as one slow node or costly region
  // then sets the pace. Turn it on if nodes and cells are all alike. See journal/catching-mpi.md,
  // and journal/one-controller.md for when tiles are balanced.
  add_flag("--no-balancing", &wire::Settings::set_no_balancing,
           "Never move tiles only to even out the load");
  // --saves-within-rack keeps saves off the uplinks, where by the sizing formula one takes 18
  // supersteps at 8:1. The gain was not measured. Off, as the loss of a rack then takes both
  // copies. Turn it on if uplinks are worse than about 2:1. See journal/planner-layouts.md.
  add_flag("--saves-within-rack", &wire::Settings::set_saves_within_rack,
           "Keep saves off the uplinks; losing a rack then goes back to a checkpoint");
  add_setting(command, "--stall-budget", settings, &wire::Settings::set_stall_budget_s,
              "The most that a resize may add to one superstep (default: 2)")
      ->check(between(0.01, 3600))
      ->option_text("SECONDS");
  add_setting(command, "--release-within", settings, &wire::Settings::set_release_within_s,
              "The deadline after SIGTERM, and of a release that names none (default: 120)")
      ->check(between(1, 86400))
      ->option_text("SECONDS");
  add_setting(command, "--max-waves", settings, &wire::Settings::set_max_waves,
              "How many grows may be under way at once")
      ->check(between(1, 1000))
      ->option_text("N");
}

void add_node_options(CLI::App& command, node::Options& node) {
  const auto add = [&command](const char* name, auto& value, const char* text, const char* help) {
    return command.add_option(name, value, help)->option_text(text)->group("Node options");
  };
  add("--threads", node.threads, "N", "Compute threads (default: the node's share of the cores)")
      ->check(between(1, 4096));
  add("--lanes", node.lanes, "N",
      "Threads that send and receive tiles (default: as many as --threads, up to 16)")
      ->check(between(1, 64));
  add("--memory", node.memory_bytes, "SIZE", "Such as 512M or 64G (default: the node's share)")
      ->transform(CLI::AsSizeValue(false));
  add("--link-mbit", node.link_mbit, "N", "The link's rate, as a hint (default: measured)")
      ->check(between(0, 1e9));
  add("--scratch", node.scratch, "DIR", "Local disk for saved copies that do not fit in memory");
  add("--listen", node.listen, "HOST", "A host name, address or interface (default: loopback)");
  // --bulk-listen keeps moves and saves off the network that carries halos. The gain was not
  // measured, and no journal entry covers it. Off, as it needs a second network: give it if there
  // is one.
  add("--bulk-listen", node.bulk_listen, "HOST", "The same for moves and saves, if it differs");
  add("--host-id", node.host_id, "ID", "Nodes that fail together share one (default: the machine)");
  // --rack lets a save outlive a rack, and keeps moves inside racks: in a planned grow from 64 to
  // 117 nodes, those across racks fell from 82% to 11%. Off, as a node cannot tell its rack, unless
  // Slurm does. Give it if racks fail as one or have thin uplinks. See journal/planner-layouts.md.
  add("--rack", node.rack, "NAME", "Second copies go to another rack where they can");
  // --metrics shows whether a node's link or its processor is the limit. Off, as anyone who reaches
  // the port can read the counters. Turn it on where Prometheus watches the machines. Neither gain
  // nor cost was measured, and no journal entry covers it.
  add("--metrics", node.metrics, "HOST:PORT|DIR", "Serve Prometheus metrics, or keep NAME.prom");
  // --trace shows what each thread waits for. Off, as it writes up to 256 MiB a node. Turn it on to
  // explain a slow job. Neither gain nor cost was measured, and no journal entry covers it.
  add("--trace", node.trace, "DIR", "Write NAME.json, a timeline for Perfetto");
  // --wrap places, contains or profiles nodes; it has no gain of its own to measure. Off, as only
  // the site knows its tools. See journal/launching.md.
  add("--wrap", node.wrap, "'COMMAND'", "Start each node by this, such as 'numactl -i all'");
  // --preemptible keeps a copy of the node's tiles on nodes that stay, and has `release --any` take
  // it first. Off, as only the scheduler knows; `submit` sets it for extras. Turn it on for a node
  // that may be taken back. The gain was not measured, and no journal entry covers it.
  command.add_flag("--preemptible", node.preemptible, "The scheduler may well take the node back")
      ->group("Node options");
}

std::string bash_completion(const CLI::App& app) {
  std::string commands;
  std::string cases;
  for (const CLI::App* command : app.get_subcommands({})) {
    if (command->get_group().empty()) continue;  // Hidden.
    commands += command->get_name() + " ";
    cases += fmt::format("    {}) words='{}' ;;\n", command->get_name(), option_words(*command));
  }
  return fmt::format(R"(_bellows() {{
  local word=${{COMP_WORDS[COMP_CWORD]}} words=
  [[ " ${{COMP_WORDS[*]:0:COMP_CWORD}} " == *" -- "* ]] && return
  if ((COMP_CWORD == 1)); then
    words='{}{}'
  elif [[ $word == -* ]]; then case ${{COMP_WORDS[1]}} in
{}  esac; fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$word")
}}
complete -o default -F _bellows bellows)",
                     commands, option_words(app), cases);
}

}  // namespace bellows::cli
