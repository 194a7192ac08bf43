// The benchmark's workload as an MPI program, which changes size as they do today: it writes a
// checkpoint and exits, and is launched again on another number of ranks. Rank 0 prints events.

#include <fmt/format.h>
#include <mpi.h>

#include <chrono>
#include <cstdio>
#include <filesystem>

#include "mpi/block.hpp"
#include "mpi/checkpoint.hpp"
#include "options.hpp"

namespace {

struct Launch {
  wave::Storage storage;
  std::string stop_file;
  std::uint64_t step = 0;
  std::uint64_t checksum = 0;

  void add_to(CLI::App& app) {
    app.add_option("--storage-host", storage.host, "Where checkpoints go");
    app.add_option("--storage-port", storage.port, "Its port");
    app.add_option("--stop-file", stop_file, "Once this exists, write a checkpoint and exit");
    app.add_option("--from-step", step, "Resume from the checkpoint, which is of this superstep");
    app.add_option("--from-checksum", checksum, "The checksum that was printed with it");
  }
};

int own_rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

void print_event(const char* event, const Launch& launch) {
  if (own_rank() != 0) return;
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  fmt::print(R"({{"t": {:.6f}, "event": "{}", "step": {}, "checksum": "{:016x}"}})"
             "\n",
             now.count(), event, launch.step, launch.checksum);
  std::fflush(stdout);
}

bool told_to_stop(const Launch& launch, const wave::Block& block) {
  if (launch.stop_file.empty()) return false;
  int stop = own_rank() == 0 && std::filesystem::exists(launch.stop_file);
  MPI_Request request;
  MPI_Ibcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD, &request);
  block.wait_for(&request, 1);
  return stop != 0;
}

void run(const wave::Options& options, Launch launch) {
  wave::Block block(options);
  if (launch.step == 0) {
    wave::fill_with_noise(block.fields(), block.box(), options.side(), options.seed);
  } else {
    wave::read_checkpoint(launch.storage, block.fields(), block.box(), options.side());
  }
  while (true) {
    launch.checksum = wave::fold(launch.checksum, block.step());
    ++launch.step;
    print_event("step", launch);
    if (launch.step == options.steps) return print_event("finished", launch);
    if (told_to_stop(launch, block)) break;
  }
  wave::write_checkpoint(launch.storage, block.fields(), block.box(), options.side());
  print_event("checkpoint", launch);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("A wave in noise, for benchmarks, by MPI");
  wave::Options options;
  Launch launch;
  options.add_to(app);
  launch.add_to(app);
  CLI11_PARSE(app, argc, argv);
  MPI_Init(nullptr, nullptr);
  run(options, launch);
  MPI_Finalize();
}
