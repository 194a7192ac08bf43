#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cinttypes>
#include <cstdio>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "base/check.hpp"
#include "sim/campaign.hpp"
#include "sim/run.hpp"

namespace bellows::sim {
namespace {

void add_range(const std::string& range, std::vector<std::uint64_t>& seeds) {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  if (std::sscanf(range.c_str(), "%" SCNu64 "..%" SCNu64, &first, &last) != 2 || last < first) {
    throw CLI::ValidationError("--seeds", "expected FIRST..LAST, the lower first");
  }
  for (auto seed = first; seed <= last; ++seed) seeds.push_back(seed);
}

void add_file(const std::string& path, std::vector<std::uint64_t>& seeds) {
  std::ifstream file(path);
  for (std::string word; file >> word;) {
    if (word.starts_with('#')) {
      std::getline(file, word);
    } else {
      seeds.push_back(std::stoull(word));
    }
  }
}

/// Each line is a mix, a seed, and its failure word for word.
void add_known(const std::string& mix, Campaign& campaign) {
  std::ifstream file(BELLOWS_KNOWN_FAILURES);
  BELLOWS_CHECK(file.is_open());
  for (std::string line; std::getline(file, line);) {
    std::string its_mix;
    std::uint64_t seed = 0;
    std::istringstream words(line);
    if (words >> its_mix >> seed >> std::ws && its_mix == mix)
      std::getline(words, campaign.known[seed]);
  }
}

void add_overrides(CLI::App& app, Overrides& overrides) {
  const std::map<std::string, Weather> weathers{{"calm", Weather::kCalm},
                                                {"newcomers", Weather::kNewcomers},
                                                {"rough", Weather::kRough},
                                                {"storm", Weather::kStorm}};
  app.add_option("--nodes", overrides.nodes, "This many machines, whatever the seed")
      ->check(CLI::PositiveNumber);
  app.add_option("--chunk-scale", overrides.chunk_scale, "Bytes on the wire for each of a tile's");
  app.add_flag("--stream", overrides.stream, "Nodes go and come one or two at a time, and often");
  app.add_flag("--deep-drains", overrides.deep_drains, "Most nodes go at once, with little time");
  app.add_flag("--slow-links", overrides.slow_links, "A fifth of the machines have slow links");
  app.add_flag("--followed", overrides.followed, "A client follows the events");
  app.add_flag("--failing-disk", overrides.failing_disk, "A full disk refuses reads too");
  // These put frames, chapters and members through the faults. Off, as they would change the story
  // of every seed on record. Give them after a change to either. See journal/frames.md and
  // journal/coarse-fields.md.
  app.add_flag("--frames", overrides.frames, "The program stores and loads frames");
  app.add_flag("--long-iterations", overrides.long_iterations, "Whose results outgrow the trail");
  app.add_flag("--members", overrides.members, "Copies of the grid, with sums over them");
  app.add_flag("--short-steps", overrides.short_steps, "Supersteps so short that nodes run ahead");
  // Real nodes always have channels, but most seeds on record were found without.
  overrides.channels = true;
  app.add_flag("--channels,!--no-channels", overrides.channels,
               "Faces bypass the protocol's thread, which is the default");
  app.add_flag("--open-orders", overrides.open_orders, "Short supersteps that reduce, by channels");
  app.add_flag("--skewing", overrides.skewing, "Short supersteps that are skewed, by channels");
  app.add_flag("--snapshots", overrides.snapshots, "The program asks for snapshots");
  app.add_flag("--slow-store", overrides.slow_store, "A checkpoint takes a third of its interval");
  app.add_flag("--sick-nodes", overrides.sick_nodes, "A node lives on, and misbehaves");
  Harshness& harshness = overrides.harshness;
  app.add_flag("--refusals", harshness.refusals,
               "Connections to or from a living node are refused");
  app.add_flag("--lasting-sickness", harshness.lasting_sickness, "A node stays sick until it goes");
  app.add_flag("--several-sick", harshness.several_sick, "More nodes than one may fall sick");
  app.add_flag("--lasting-full-disk", harshness.lasting_full_disk, "The disk is full for minutes");
  app.add_flag("--stuck-copies", harshness.stuck_copies, "Copying hangs, or all chunks are lost");
  app.add_flag("--last-copy", overrides.checks_last_copy, "Check that no decision loses a save");
  app.add_flag("--wrong-node", overrides.wrong_node, "A machine computes wrong results");
  app.add_option("--late-faces", overrides.late_faces, "The chance that faces are held up");
  app.add_option_function<std::string>(
         "--weather", [&, weathers](const auto& name) { overrides.weather = weathers.at(name); },
         "These faults, whatever the seed")
      ->check(CLI::IsMember(weathers));
}

int simulate(int argc, char** argv) {
  CLI::App app("Runs the protocol in a simulated cluster, and checks it against each promise.");
  Campaign campaign{.jobs = std::thread::hardware_concurrency(), .most_failures = 100};
  std::optional<std::uint64_t> seed;
  int verbose = 0;
  bool only_known = false;
  auto* which = app.add_option_group("Which seeds")->require_option(1);
  which->add_option("--seed", seed, "One, in this process");
  which->add_option_function<std::string>(
      "--seeds", [&](const auto& range) { add_range(range, campaign.seeds); }, "FIRST..LAST");
  which
      ->add_option_function<std::string>(
          "--seeds-from", [&](const auto& path) { add_file(path, campaign.seeds); },
          "A file of them")
      ->check(CLI::ExistingFile);
  app.add_flag("-v,--verbose", verbose, "Tell one seed's story; twice, with every message");
  app.add_option("--jobs", campaign.jobs, "Worker processes")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", campaign.most_failures, "Stop after so many");
  app.add_flag("--coverage", campaign.print_coverage, "Print how often each fault met each phase");
  app.add_flag("--fingerprints", campaign.print_fingerprints, "Print a hash of each seed's run");
  app.add_option_function<std::string>(
      "--known", [&](const auto& mix) { add_known(mix, campaign); },
      "Show, and do not count, what known-failures.txt lists for this mix");
  which->add_flag("--only-known", only_known, "Those that --known lists");
  add_overrides(app, campaign.overrides);
  CLI11_PARSE(app, argc, argv);

  for (const auto& [known, failure] : campaign.known) {
    if (only_known) campaign.seeds.push_back(known);
  }
  if (!seed) return run_campaign(campaign) ? 0 : 1;
  const Verdict verdict =
      run_seed(*seed, campaign.overrides, static_cast<Verbosity>(std::min(verbose, 2)));
  fmt::print("seed {}: {} after {:.1f} s, fingerprint {:016x}\n", *seed,
             verdict.failure.empty() ? "passed" : verdict.failure, verdict.simulated_s,
             verdict.fingerprint);
  return verdict.failure.empty() ? 0 : 1;
}

}  // namespace
}  // namespace bellows::sim

int main(int argc, char** argv) {
  return bellows::sim::simulate(argc, argv);
}
