// Reads a file that every process of a job has open. Usage: scribe MEANS FILE SEEKS [kernel|loop].
// There are 40 iterations of one superstep. From the 20th on, kernels look for "halt", and a test
// stops the job by making that.

#include <fcntl.h>
#include <unistd.h>

#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

namespace {

using Path = const char*;
/// What main() leaves for the loop or the kernels. It takes the superstep, and gives a gain.
using Use = std::function<int(int)>;

constexpr int kLateStep = 20;
constexpr int kSteps = 40;

/// Tests vouch for it, or the freeze would refuse any reading.
std::shared_ptr<std::ifstream> stream;

int next_byte(int file) {
  char byte = 0;
  return read(file, &byte, 1) == 1 ? byte : 0;
}

/// "each" seeks before every read, "once" if it is at the start, and "never" reads past a heading.
/// "told" seeks to where it hears that it is, and "after" rewinds when it has read.
Use reader(std::string means, const std::string& seeks, Path path) {
  if (means.starts_with("thread-")) {
    const Use use = reader(means.substr(7), seeks, path);
    return [=](int step) { return std::async(std::launch::async, use, step).get(); };
  }
  FILE* file = std::fopen(path, "r");
  int descriptor = open(path, O_RDONLY);
  stream = std::make_shared<std::ifstream>(path);
  if (means.starts_with("dup-")) {
    means.erase(0, 4);
    dup2(descriptor, STDIN_FILENO);
    file = stdin;
    close(std::exchange(descriptor, fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
  }
  if (seeks == "never") stream->get(), std::fgetc(file), next_byte(descriptor);
  if (means.starts_with("moved-")) {
    means.erase(0, 6);
    std::ifstream passing(std::move(*stream));
    *(stream = std::make_shared<std::ifstream>()) = std::move(passing);
  }
  const auto mutex = std::make_shared<std::mutex>();
  return [=](int step) {
    const std::lock_guard lock(*mutex);
    const auto must_seek = [&](off_t at) { return seeks == "once" && at == 0; };
    const bool always = seeks == "each";
    if (means == "stdio") {
      if (always || must_seek(std::ftell(file))) std::fseek(file, step, SEEK_SET);
      if (seeks == "told") std::fseek(file, std::ftell(file) + 1, SEEK_SET);
      const int byte = std::fgetc(file);
      if (seeks == "after") std::fseek(file, 0, SEEK_SET);
      return byte;
    }
    if (means == "stream") {
      if (always || must_seek(stream->tellg())) stream->seekg(step);
      if (seeks == "told") stream->seekg(stream->tellg());
      return stream->get();
    }
    if (always || must_seek(lseek(descriptor, 0, SEEK_CUR))) lseek(descriptor, step, SEEK_SET);
    if (seeks == "told") lseek(descriptor, lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
    return next_byte(descriptor);
  };
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int argc, char** argv) {
  const Use use = reader(argv[1], argv[3], argv[2]);
  const bool is_kernels = argc > 4 && std::string(argv[4]) == "kernel";

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = tile.globals().gain + (is_kernels ? use(tile.step()) : 0);
    if (tile.step() >= kLateStep) gain += access("halt", F_OK);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    loop.run(grow);
    if (!is_kernels) loop.globals().gain = use(loop.step());
    return loop.step() < kSteps;
  });
  return program.run();
}
