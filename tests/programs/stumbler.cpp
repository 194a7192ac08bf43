// Comes by the rate at which its cells grow, which is 3 if all is well, in the way that its first
// argument names, and never looks for an error. With a second argument its kernels do that, from
// that superstep on. If STUMBLE is set, the system call that the way rests on fails with EIO.

#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <bellows/bellows.hpp>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <cwchar>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <string>

namespace {

/// For this thread alone, and for the C library's own calls too.
void break_call(std::uint32_t call) {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

/// The deck is "3\n\n", which is 3 bytes long.
int read_deck(const std::string& way) {
  int rate = 1;
  if (way == "ifstream") return std::ifstream("deck") >> rate ? rate : 1;
  std::FILE* const file = std::fopen("deck", "re");
  std::array<char, 2> text{'1'};
  const iovec part{text.data(), 1};
  if (way == "fread" && std::fread(text.data(), 1, 1, file) == 1) rate = text[0] - '0';
  if (way == "fgets" && std::fgets(text.data(), 2, file) != nullptr) rate = text[0] - '0';
  if (way == "fscanf" && std::fscanf(file, "%c", text.data()) == 1) rate = text[0] - '0';
  if (way == "fgetwc" && std::fgetwc(file) == L'3') rate = 3;
  if (way == "readv" && readv(fileno(file), &part, 1) == 1) rate = text[0] - '0';
  if (way == "ftell" && std::fseek(file, 0, SEEK_END) == 0) rate = std::ftell(file) == 3 ? 3 : 1;
  if (way == "lseek" && lseek(fileno(file), 0, SEEK_END) == 3) rate = 3;
  std::fclose(file);
  return rate;
}

/// The folder has one file, which with "." and ".." makes 3.
int list_decks(const std::string& way) {
  int count = 0;
  if (way == "readdir") {
    DIR* const folder = opendir("decks");
    while (readdir(folder) != nullptr) ++count;
    closedir(folder);
  } else if (way == "scandir") {
    dirent** entries = nullptr;
    count = scandir("decks", &entries, nullptr, alphasort);
    for (int at = 0; at < count; ++at) std::free(entries[at]);
    std::free(static_cast<void*>(entries));
  } else if (way == "glob") {
    glob_t found{};
    if (glob("d*s/o*", 0, nullptr, &found) == 0) count = 2 + static_cast<int>(found.gl_pathc);
    globfree(&found);
  } else if (way == "nftw") {
    const auto visit = [](const char*, const struct stat*, int kind, FTW*) {
      errno = ENODATA;  // The program's own affair.
      return kind == FTW_F ? 3 : 0;
    };
    count = nftw("decks", visit, 4, 0);
  } else {
    std::error_code ignored;
    count = std::filesystem::is_empty("decks", ignored) || ignored ? 1 : 3;
  }
  return count;
}

int rate_by(const std::string& way) {
  const std::map<std::string, std::uint32_t> calls{
      {"fread", SYS_read},    {"fgets", SYS_read},  {"fscanf", SYS_read}, {"fgetwc", SYS_read},
      {"ifstream", SYS_read}, {"readv", SYS_readv}, {"ftell", SYS_lseek}, {"lseek", SYS_lseek}};
  const auto on_own_thread = [&] {
    const bool lists = !calls.contains(way);
    if (std::getenv("STUMBLE") != nullptr) break_call(lists ? SYS_getdents64 : calls.at(way));
    return lists ? list_decks(way) : read_deck(way);
  };
  return std::async(std::launch::async, on_own_thread).get();
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argv[1];
  const std::uint64_t first = argc > 2 ? std::atoi(argv[2]) : 0;
  if (!std::ifstream("deck")) return EXIT_FAILURE;
  const int rate = first == 0 ? rate_by(way) : 0;
  bellows::Program<> program({.extent = {16, 16, 16}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    const int gain = first > 0 && tile.step() >= first ? rate_by(way) : rate;
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto k) { cells(i, j, k) += gain; });
  });
  program.loop([=](auto& loop) { return loop.run(grow).step() < 50; });
  return program.run();
}
