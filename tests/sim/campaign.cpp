#include "sim/campaign.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <new>

#include "base/check.hpp"
#include "sim/run.hpp"

namespace bellows::sim {
namespace {

constexpr unsigned kMostJobs = 256;
constexpr std::uint64_t kReplayOneIn = 50;
constexpr std::uint64_t kReportEvery = 100000;
#ifdef __SANITIZE_ADDRESS__
constexpr time_t kMostCpuSeconds = 1200;  // Each seed is about ten times as slow.
#else
constexpr time_t kMostCpuSeconds = 120;
#endif

/// In memory that all the workers share.
struct Board {
  struct Worker {
    std::uint64_t seed = 0;
    Seconds simulated_s = 0;
    Coverage coverage{};
  };
  std::atomic<std::uint64_t> taken = 0;
  std::atomic<std::uint64_t> done = 0;
  std::atomic<std::uint64_t> failures = 0;
  std::atomic<std::uint64_t> unseen_wrong_answers = 0;
  std::array<Worker, kMostJobs> workers{};
};

void count(const Campaign& campaign, Board& board, std::uint64_t seed, const std::string& failure) {
  const auto known = campaign.known.find(seed);
  if (known != campaign.known.end() && !failure.empty() && failure == known->second) {
    fmt::print("known failure, seed {}: {}\n", seed, failure);
  } else if (known != campaign.known.end() && failure.empty()) {
    ++board.failures;
    fmt::print("seed {} passes, but known-failures.txt lists it\n", seed);
  } else if (!failure.empty()) {
    ++board.failures;
    fmt::print("seed {}: {}\n", seed, failure);
  }
  if (const auto done = ++board.done; done % kReportEvery == 0) fmt::print("{} done\n", done);
  std::fflush(stdout);
}

void add(Coverage& total, const Coverage& more) {
  for (std::size_t kind = 0; kind < total.size(); ++kind) {
    for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
      total[kind][phase] += more[kind][phase];
    }
  }
}

void work(const Campaign& campaign, Board& board, Board::Worker& worker) {
  while (board.failures < campaign.most_failures) {
    const auto index = board.taken++;
    if (index >= campaign.seeds.size()) return;
    const auto seed = worker.seed = campaign.seeds[index];
    const itimerval limit{.it_value = {.tv_sec = kMostCpuSeconds}};  // For an endless loop.
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    Verdict verdict = run_seed(seed, campaign.overrides, Verbosity::kQuiet);
    if (seed % kReplayOneIn == 0 &&
        run_seed(seed, campaign.overrides, Verbosity::kQuiet).fingerprint != verdict.fingerprint) {
      verdict.failure = "replay: the second run was not like the first";
    }
    if (campaign.print_fingerprints)
      fmt::print("fingerprint {} {:016x}\n", seed, verdict.fingerprint);
    if (verdict.is_wrong_unseen) ++board.unseen_wrong_answers;
    worker.simulated_s += verdict.simulated_s;
    add(worker.coverage, verdict.coverage);
    count(campaign, board, seed, verdict.failure);
  }
}

void print_coverage(const Board& board) {
  Coverage total{};
  for (const Board::Worker& worker : board.workers) add(total, worker.coverage);
  fmt::print("| fault |");
  for (const char* phase : kPhaseNames) fmt::print(" {} |", phase);
  fmt::print("\n|---|");
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) fmt::print("--:|");
  for (std::size_t kind = 0; kind < total.size(); ++kind) {
    fmt::print("\n| {} |", kFaultNames.at(kind));
    for (const auto met : total[kind]) fmt::print(" {} |", met);
  }
  fmt::print("\n");
}

}  // namespace

bool run_campaign(const Campaign& campaign) {
  void* memory =
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  BELLOWS_CHECK(memory != MAP_FAILED);
  Board& board = *new (memory) Board;
  std::map<pid_t, Board::Worker*> running;
  const auto hire = [&](Board::Worker& worker) {
    const pid_t child = fork();
    BELLOWS_CHECK(child >= 0);
    running[child] = &worker;
    if (child != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    work(campaign, board, worker);
    _exit(0);
  };
  for (unsigned job = 0; job < std::min(campaign.jobs, kMostJobs); ++job) hire(board.workers[job]);
  for (int status = 0; !running.empty();) {
    const auto ended = running.extract(wait(&status));
    if (!ended || status == 0) continue;
    count(campaign, board, ended.mapped()->seed,
          fmt::format("died: {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "exit"));
    hire(*ended.mapped());
  }

  if (campaign.print_coverage) print_coverage(board);
  Seconds simulated_s = 0;
  for (const Board::Worker& worker : board.workers) simulated_s += worker.simulated_s;
  fmt::print("{} seeds, {:.1f} simulated hours, {} failed\n", board.done.load(), simulated_s / 3600,
             board.failures.load());
  if (campaign.overrides.wrong_node) {
    fmt::print("{} finished with a wrong answer that the job did not notice\n",
               board.unseen_wrong_answers.load());
  }
  return board.failures == 0;
}

}  // namespace bellows::sim
