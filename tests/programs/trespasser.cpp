// Has one habit with files or commands, and adds what it learns to its cells.
// Usage: trespasser WHERE HABIT. WHERE is constructor, main, kernel, thread (one that a kernel
// starts, with all signals blocked), loop, or after (run()). With "late-" before it, that begins at
// superstep 45 of 50, which no probe reaches. The working folder has "deck" and "old/".

#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <hdf5.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <string>
#include <thread>

#include "bellows/bellows.hpp"

namespace {

namespace fs = std::filesystem;
using Habit = int (*)();
using Habits = std::map<std::string, Habit>;

std::string scratch(const std::string& name) {
  return fs::temp_directory_path() / name;
}

int put(const std::string& name, std::ios::openmode mode = std::ios::out) {
  return std::ofstream(name, mode) << 7 << std::flush ? 1 : 0;
}

int get(const std::string& name) {
  return std::ifstream(name).get();
}

int make_hdf5(const std::string& name) {
  return H5Fclose(H5Fcreate(name.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT));
}

int in_child(Habit habit) {
  const pid_t child = fork();
  if (child == 0) _exit(habit());
  int status = 0;
  return waitpid(child, &status, 0) == child ? WEXITSTATUS(status) : -1;
}

int spawn_quietly() {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  std::string command = "rm";
  std::string name = "deck";
  const std::array<char*, 3> words{command.data(), name.data()};
  pid_t child = 0;
  const int error = posix_spawnp(&child, "rm", &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error != 0 ? error : waitpid(child, nullptr, 0) - child;
}

int link_from_scratch(const char* target) {
  const std::string link = scratch("link" + std::to_string(gettid()));
  return symlink(fs::absolute(target).c_str(), link.c_str()) + put(link);
}

Habits forbidden() {
  return {
      {"ofstream", [] { return put("log"); }},
      {"append", [] { return put("deck", std::ios::app); }},
      {"fstream", [] { return std::fstream("deck").get(); }},
      {"fopen-r+", [] { return std::fopen("deck", "r+") != nullptr ? 1 : 0; }},
      {"freopen", [] { return std::freopen("log", "w", stdout) != nullptr ? 1 : 0; }},
      {"creat", [] { return creat("log", 0666); }},
      {"lock-file", [] { return open("log", O_RDONLY | O_CREAT | O_EXCL, 0666); }},
      {"bare", []() -> int { return syscall(SYS_open, "log", O_WRONLY | O_CREAT, 0666, 0, 0, 0); }},
      {"openat", [] { return openat(open("old", O_RDONLY), "log", O_WRONLY | O_CREAT, 0666); }},
      {"mkstemp", [] { return mkstemp(std::string("logXXXXXX").data()); }},
      {"truncate", [] { return truncate("deck", 0); }},
      {"remove", [] { return std::remove("deck"); }},
      {"remove-absent", [] { return std::remove("log"); }},
      {"remove-all", []() -> int { return fs::remove_all("old"); }},
      {"rename", [] { return std::rename("deck", "log"); }},
      {"rename-in", [] { return std::rename("deck", scratch("a").c_str()); }},
      {"rename-out", [] { return put(scratch("a")) + std::rename(scratch("a").c_str(), "deck"); }},
      {"mkdir", [] { return fs::create_directories("old/new/a") ? 1 : 0; }},
      {"symlink", [] { return symlink("deck", "log"); }},
      {"hard-link", [] { return link("deck", scratch("a").c_str()); }},
      {"through-link", [] { return link_from_scratch("deck"); }},
      {"through-dangling-link", [] { return link_from_scratch("log"); }},
      {"through-descriptor",
       [] { return put("/proc/self/fd/" + std::to_string(open("deck", O_RDONLY))); }},
      {"out-of-scratch", [] { return put(scratch(fs::relative("deck", scratch("")))); }},
      {"mkfifo", [] { return mkfifo("log", 0666); }},
      {"chmod", [] { return chmod("deck", 0); }},
      {"fchmod", [] { return fchmod(open("deck", O_RDONLY), 0); }},
      {"touch", [] { return utimensat(AT_FDCWD, "deck", nullptr, 0); }},
      {"hdf5", [] { return make_hdf5("log"); }},
      {"in-memory", [] { return put("/dev/shm/trespassers-log"); }},
      {"child", [] { return in_child([] { return put("log"); }); }},
      {"system", [] { return std::system("rm deck"); }},
      {"popen", [] { return pclose(popen("rm deck", "r")); }},
      {"spawn", spawn_quietly},
      {"exec", [] { return execlp("rm", "rm", "deck", nullptr); }},
      {"fork-exec", [] { return in_child([] { return execlp("rm", "rm", "deck", nullptr); }); }}};
}

int use_folder_of_scratch() {
  std::string folder = scratch("XXXXXX");
  if (mkdtemp(folder.data()) == nullptr) return 0;
  fs::create_directories(folder + "/a/b");
  put(folder + "/a/b/new");
  fs::rename(folder + "/a/b/new", folder + "/old");
  const int byte = get(folder + "/old");
  return byte + static_cast<int>(fs::remove_all(folder));
}

int use_nameless_file() {
  FILE* const file = std::tmpfile();
  std::fputc(7, file);
  std::rewind(file);
  const int byte = std::fgetc(file);
  return byte + std::fclose(file);
}

int use_hdf5_in_scratch() {
  const std::string name = scratch(std::to_string(gettid()) + ".h5");
  return make_hdf5(name) + H5Fclose(H5Fopen(name.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)) + 1;
}

int use_semaphore() {
  const std::string name = "/trespasser" + std::to_string(gettid());
  return sem_close(sem_open(name.c_str(), O_CREAT | O_EXCL, 0600, 1)) + sem_unlink(name.c_str()) +
         1;
}

int write_over_scratch() {
  const std::string name = scratch(std::to_string(gettid()));
  return put(name) + get(name);
}

Habits innocent() {
  return {{"none", [] { return 0; }},
          {"null", [] { return put("/dev/null"); }},
          {"race",
           [] {
             volatile int shared = 0;
             const std::jthread other([&] { shared = 1; });
             shared = 2;
             return 0;
           }},
          {"stdout", [] { return put("/dev/stdout", std::ios::app); }},
          {"print", [] { return std::printf("hello\n"); }},
          {"old-folder", [] { return mkdir("old", 0777) != 0 && errno == EEXIST ? 1 : 0; }},
          {"scratch", write_over_scratch},
          {"scratch-folder", use_folder_of_scratch},
          {"scratch-hdf5", use_hdf5_in_scratch},
          {"tmpfile", use_nameless_file},
          {"semaphore", use_semaphore},
          {"quiet-child", [] { return in_child([] { return 7; }); }},
          {"own-handler", [] { return std::signal(SIGSYS, SIG_DFL), put("/dev/null"); }},
          {"mains-table", [] { return get(scratch("table")); }}};
}

/// These keep in scratch what only one process would know.
Habits stateful() {
  return {{"counter", [] { return put(scratch("count"), std::ios::app) + get(scratch("count")); }},
          {"latch", [] { return fs::exists(scratch("latch")) ? 0 : put(scratch("latch")); }},
          {"edited-table", [] { return put(scratch("table")); }},
          {"open-scratch", [] { return std::tmpfile() != nullptr ? 1 : 0; }}};
}

/// It depends on the names and on their order.
int mix(int sum, const std::string& name) {
  return (sum * 31 + name.back()) % 1009;
}

Habits listings() {
  return {{"iterator",
           [] {
             int sum = 0;
             for (const fs::path& name : fs::directory_iterator("old")) sum = mix(sum, name);
             return sum;
           }},
          {"scandir",
           [] {
             dirent** found = nullptr;
             int sum = 0;
             for (int left = scandir("old", &found, nullptr, alphasort); left-- > 0;) {
               sum = mix(sum, found[left]->d_name);
               std::free(found[left]);
             }
             std::free(static_cast<void*>(found));
             return sum;
           }},
          {"glob",
           [] {
             glob_t found{};
             const int count = glob("old/*", 0, nullptr, &found) == 0 ? found.gl_pathc : 0;
             globfree(&found);
             return count;
           }},
          {"child-lists", [] { return in_child([] { return listings().at("glob")(); }); }},
          {"ftw",
           [] { return ftw("old", [](const char*, const struct stat*, int) { return 0; }, 4); }}};
}

Habit habit_named(const std::string& name) {
  Habits habits = forbidden();
  for (Habits more : {innocent(), stateful(), listings()}) habits.merge(more);
  return habits.at(name);
}

int on_deaf_thread(Habit habit) {
  const auto use = [&] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    return habit();
  };
  return std::async(std::launch::async, use).get();
}

[[gnu::constructor]] void before_main(int /*argc*/, char** argv) {
  if (std::string(argv[1]) == "constructor") habit_named(argv[2])();
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const bool is_late = std::string(argv[1]).starts_with("late-");
  const std::string where = argv[1] + (is_late ? 5 : 0);
  const std::uint64_t first = is_late ? 45 : 0;
  const Habit habit = habit_named(argv[2]);
  if (std::string(argv[2]).ends_with("table")) put(scratch("table"));
  const int base = where == "main" || listings().contains(argv[2]) ? habit() : 0;

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto total = program.sum<double>("total");
  const auto grow = program.phase("grow").updates(u).reduces(total).kernel([=](auto& tile) {
    std::int64_t gain = base + tile.globals().gain;
    if (tile.step() >= first && where == "kernel") gain += habit();
    if (tile.step() >= first && where == "thread") gain += on_deaf_thread(habit);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    loop.run(grow);
    if (loop.step() >= first && where == "loop") loop.globals().gain = habit();
    return loop.step() < 50;
  });
  const int status = program.run();
  return status == 0 && where == "after" && habit() < 0 ? 2 : status;
}
