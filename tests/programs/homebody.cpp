// A correct program that leans on how one process runs. Its first argument says how it comes by the
// rate at which its cells grow, which is 3 if all is well. The time step is zero at first.

#include <fcntl.h>
#include <hdf5.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bellows/bellows.hpp>
#include <bellows/hdf5.hpp>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace {

namespace fs = std::filesystem;

struct Globals {
  double dt = 0;
};

thread_local double constant = 1;
thread_local double stride = 1;
thread_local std::vector<double> table;
thread_local double* allocated = nullptr;

/// Through memory that each thread makes for itself when it first needs it.
double by_way_of_scratch(double value) {
  static std::atomic<int> threads = 0;
  static std::array<std::thread::id, 256> owners;
  thread_local int number = -1;
  thread_local std::size_t size = 0;
  thread_local double* scratch = nullptr;
  if (number < 0) owners.at(number = threads++) = std::this_thread::get_id();
  if (size == 0) scratch = new double[size = 1];
  *scratch = value;
  return owners.at(number) == std::this_thread::get_id() ? *scratch : 0;
}

double read_deck(const fs::path& path) {
  double rate = 1;
  std::ifstream(path) >> rate;
  return rate;
}

/// The same by open(), which a preloaded library can see, unlike what fopen() does.
double read_digit() {
  char digit = '1';
  const int file = open("deck", O_RDONLY | O_CLOEXEC);
  if (read(file, &digit, 1) != 1) digit = '1';
  close(file);
  return digit - '0';
}

bool hears_honest_errors_of_streams() {
  const auto fails = [](const char* path, const char* mode) {
    std::FILE* const file = std::fopen(path, mode);
    const bool has_failed = std::fgetc(file) == EOF && std::fseek(file, -1, SEEK_SET) != 0;
    std::fclose(file);
    return has_failed;
  };
  return fails(".", "re") && fails((fs::temp_directory_path() / "log").c_str(), "we");
}

/// Calls that fail for a good reason, and alike on every node.
bool hears_honest_errors() {
  std::array<char, 1> byte{};
  const auto fails = [](auto outcome, int error) { return outcome < 0 && errno == error; };
  const int folder = open(".", O_RDONLY | O_CLOEXEC);
  std::array<int, 2> ends{};
  const int queue = pipe2(ends.data(), O_NONBLOCK) == 0 ? ends[0] : -1;
  const bool are_plain =
      fails(read(folder, byte.data(), 1), EISDIR) && fails(read(queue, byte.data(), 1), EAGAIN) &&
      fails(open("deck/more", O_RDONLY | O_CLOEXEC), ENOTDIR) &&
      fails(open("circle", O_RDONLY | O_CLOEXEC), ELOOP) &&
      fails(access(std::string(300, 'x').c_str(), F_OK), ENAMETOOLONG) &&
      fails(open("dangling", O_RDONLY | O_CLOEXEC), ENOENT) &&
      fails(lseek(queue, 0, SEEK_END), ESPIPE) && hears_honest_errors_of_streams() &&
      read_digit() == 3 && fails(access("deck", X_OK), EACCES);
  close(folder);
  close(queue);
  struct sigaction action{};
  action.sa_handler = [](int) {};
  sigaction(SIGALRM, &action, nullptr);
  const itimerval often{{0, 10'000}, {0, 10'000}};
  const itimerval never{};
  setitimer(ITIMER_REAL, &often, nullptr);
  const bool is_woken = fails(open("unused-queue", O_RDONLY | O_CLOEXEC), EINTR);
  setitimer(ITIMER_REAL, &never, nullptr);
  return are_plain && is_woken;
}

/// HDF5 then marks the file as open, and clears the mark as it closes that.
double read_as_if_to_write() {
  double rate = 1;
  const hid_t file = H5Fopen("deck.h5", H5F_ACC_RDWR, H5P_DEFAULT);
  const hid_t data = H5Dopen2(file, "rate", H5P_DEFAULT);
  H5Dread(data, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, &rate);
  H5Dclose(data);
  H5Fclose(file);
  return rate;
}

double rate_by(const std::string& way) {
  const fs::path beside = fs::read_symlink("/proc/self/exe").parent_path() / "deck";
  std::error_code none;
  if (way == "beside") return read_deck(beside);
  if (way == "switch") return fs::exists(beside) ? 3 : 1;
  if (way == "canonical") return read_deck(fs::canonical("deck", none));
  if (way == "folder") return read_deck(fs::canonical("case", none) / "deck");
  if (way == "folders-text") return read_deck(fs::read_symlink("case", none) / "deck");
  if (way == "one-hop") return read_deck(fs::read_symlink("case", none));
  if (way == "followed")
    return fs::file_size("deck") == 1 ? read_deck(fs::read_symlink("deck")) : 1;
  if (way == "both") return (read_deck("deck") + rate_by("followed")) / 2;
  if (way == "asked") return access("deck", F_OK) == 0 ? 3 : 1;
  if (way == "dated") {
    const double fresh = read_deck("deck");
    const double cached = read_deck("old-cache");
    return fs::last_write_time("old-cache") >= fs::last_write_time("deck") ? cached : fresh;
  }
  if (way == "twice") return (read_digit() + read_digit()) / 2;
  if (way == "honest") return hears_honest_errors() ? 3 : 1;
  if (way == "listed") {
    for (const fs::path& deck : fs::directory_iterator("decks")) return read_deck(deck);
  }
  if (way == "writable") return read_as_if_to_write();
  if (way == "signed") {
    const double rate = read_deck("deck");
    std::ofstream("deck", std::ios::app) << "\nread";
    return rate;
  }
  if (way == "cached") {
    if (!fs::exists("cache")) std::ofstream("cache") << read_deck("deck");
    return read_deck("cache");
  }
  if (way == "place")
    return fs::read_symlink("/proc/self/exe").parent_path() == fs::current_path() ? 3 : 1;
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argv[1];
  // From this superstep on the rate counts, which may be later than any probe looks.
  const bellows::Index first = argc > 2 ? std::atoi(argv[2]) : 0;
  static double rate = rate_by(way);
  if (way == "constant" || way == "corner" || way == "brief") constant = 3;
  if (way.ends_with("scratch")) rate = by_way_of_scratch(3);
  if (way == "loop") stride = 0.5;
  if (way == "table") table = {2};
  if (way == "allocated") allocated = new double;

  bellows::Program<Globals> program({.extent = {16, 16, 16}});
  const auto u = program.field<double>("u");
  if (way == "load") bellows::load(program, u, {"model.h5", "velocity"});
  if (way == "preflight") program.preflight([] { rate = 3; });
  if (way == "optional" || way == "detour") program.preflight(read_digit);
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    const bool is_in_corner = tile.box().contains(0, 0, 0);
    double gain = rate * (way != "corner" || is_in_corner ? constant : 1);
    if (way == "scratch" || (way == "edge-scratch" && is_in_corner)) gain = by_way_of_scratch(gain);
    for (const double more : table) gain += more;
    if (way == "allocated") *allocated = gain;
    if (static_cast<bellows::Index>(tile.step()) < first) return;
    if (way == "detour") gain = read_deck("missing/../deck") * read_digit();
    if (way == "brief" && static_cast<bellows::Index>(tile.step()) > first) return;
    if (way == "optional" || way == "undeclared") gain = read_digit();
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto k) { cells(i, j, k) += gain * tile.globals().dt; });
  });
  program.loop([=](auto& loop) {
    loop.globals().dt =
        way == "loop" && static_cast<bellows::Index>(loop.step()) >= first ? stride : 0.5;
    return loop.run(grow).step() < 50;
  });
  return program.run();
}
