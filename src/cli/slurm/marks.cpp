#include "cli/slurm/marks.hpp"

#include <chrono>

namespace bellows::cli::slurm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWanted = "slurm/wanted";
constexpr const char* kGate = "slurm/open";
const std::string kSickFolder = "slurm/sick";
constexpr std::chrono::hours kQuarantine{24};

}  // namespace

bool is_wanted(const Job& job) {
  return job.disk->size(kWanted).has_value();
}

void mark_wanted(const Job& job) {
  job.disk->create(kWanted);
}

void mark_unwanted(const Job& job) {
  job.disk->remove(kWanted);
}

bool is_gate_open(const Job& job) {
  return job.disk->size(kGate).has_value();
}

void open_gate(const Job& job) {
  job.disk->create(kGate);
}

void close_gate(const Job& job) {
  job.disk->remove(kGate);
}

void mark_sick(const Job& job, const std::string& machine) {
  const std::string mark = kSickFolder + "/" + machine;
  job.disk->remove(mark);
  job.disk->create(mark);
}

std::vector<std::string> sick_machines(const Job& job) {
  std::vector<std::string> machines = job.disk->list(kSickFolder);
  std::erase_if(machines, [&](const std::string& machine) {
    std::error_code gone;
    const auto marked = fs::last_write_time(job.path / kSickFolder / machine, gone);
    return marked < fs::file_time_type::clock::now() - kQuarantine;
  });
  return machines;
}

void forget_sick_machines(const Job& job) {
  job.disk->remove(kSickFolder);
}

}  // namespace bellows::cli::slurm
