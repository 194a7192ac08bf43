// Writes drafts and scratch in ways that heed no error, or by helpers, or all under one name.
// Usage: swallower HABIT ITERATIONS
#include <aio.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/select.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <future>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "bellows/bellows.hpp"

namespace {

namespace fs = std::filesystem;
using bellows::Index;

constexpr std::size_t kBytes = 2 << 20;

void nap(int milliseconds) {
  std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
}

void write_by_stream(const std::string& path) {
  std::ofstream(path) << std::string(kBytes, 'x');
}

void write_by_descriptor(const std::string& how, int file) {
  std::string bytes(kBytes, 'x');
  if (how == "write") std::ignore = write(file, bytes.data(), kBytes);
  if (how == "pwrite") std::ignore = pwrite(file, bytes.data(), kBytes, 0);
  if (how == "select" && file < FD_SETSIZE) {
    fd_set ready{};
    FD_SET(file, &ready);
    if (select(file + 1, nullptr, &ready, nullptr, nullptr) == 1)
      std::ignore = write(file, bytes.data(), kBytes);
  }
  if (how == "dup") {
    const int copy = dup(file);
    std::ignore = write(copy, bytes.data(), kBytes);
    close(copy);
  }
  if (how == "aio") {
    aiocb request{};
    request.aio_fildes = file;
    request.aio_buf = bytes.data();
    request.aio_nbytes = kBytes;
    request.aio_sigevent.sigev_notify = SIGEV_NONE;
    aio_write(&request);
    while (aio_error(&request) == EINPROGRESS) nap(1);
  }
  close(file);
}

void write_large(const std::string& how, const std::string& path) {
  const fs::path scratch = fs::temp_directory_path() / "large";
  if (how == "ofstream") {
    write_by_stream(path);
  } else if (how == "fputs") {
    FILE* const file = std::fopen(path.c_str(), "w");
    std::fputs(std::string(kBytes, 'x').c_str(), file);
    std::fclose(file);
  } else if (how == "stdout") {
    const int before = dup(STDOUT_FILENO);
    std::ignore = std::freopen(path.c_str(), "w", stdout);
    std::fputs(std::string(kBytes, 'x').c_str(), stdout);
    std::fflush(stdout);
    dup2(before, STDOUT_FILENO);
    close(before);
  } else if (how == "thread") {
    std::thread(write_by_stream, path).join();
  } else if (how == "child") {
    const pid_t child = fork();
    if (child == 0) write_by_stream(path), _exit(0);
    waitpid(child, nullptr, 0);
  } else if (how == "crowd") {
    std::vector<std::ofstream> others;
    for (int nth = 0; nth < 40; ++nth) others.emplace_back(scratch.string() + std::to_string(nth));
    write_by_stream(path);
  } else if (how == "scratch") {
    write_by_stream(scratch);
    fs::copy_file(scratch, path);
  } else {
    write_by_descriptor(how, open(path.c_str(), O_WRONLY | O_CREAT, 0600));
  }
}

/// The disk has room again by the time that the draft is handed in.
void write_beside_ballast(const std::string& path) {
  const fs::path ballast = fs::temp_directory_path() / "ballast";
  write_by_stream(ballast);
  std::ofstream(path) << std::string(kBytes / 100, 'x');
  fs::remove(ballast);
}

/// Gives `value` back, by way of a file whose name every call uses.
double through_scratch(double value, bool in_folder) {
  const fs::path folder = fs::temp_directory_path() / (in_folder ? "work" : "");
  if (in_folder) fs::create_directories(folder);
  std::ofstream(folder / "value.tmp") << value;
  fs::rename(folder / "value.tmp", folder / "value");
  nap(3);
  double found = -1;
  std::ifstream(folder / "value") >> found;
  if (in_folder) fs::remove(folder / "value"), fs::remove(folder);
  return found;
}

/// The same, by a name of its own in a folder that every call uses. It asks for the real name.
double through_own_scratch(double value) {
  const fs::path folder = fs::temp_directory_path() / "work";
  const fs::path file = folder / std::to_string(value);
  fs::create_directories(folder);
  std::ofstream(file) << value;
  nap(3);
  double found = -1;
  std::ifstream(fs::canonical(file)) >> found;
  fs::remove(file);
  fs::remove(folder);
  return found;
}

void plot_by_command() {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "plot.log", O_WRONLY | O_CREAT, 0600);
  std::array<char*, 3> words{const_cast<char*>("echo"), const_cast<char*>("plotted")};
  pid_t child = 0;
  if (posix_spawnp(&child, "echo", &actions, nullptr, words.data(), environ) == 0)
    waitpid(child, nullptr, 0);
}

/// A helper writes the iteration's number while its supersteps run.
void run_beside_helper(const std::string& habit, auto& loop, const auto& phase) {
  const auto work = [&] {
    for (int stage = 0; stage < 10; ++stage) loop.run(phase);
  };
  const std::string line = std::to_string(loop.iteration()) + '\n';
  const std::string path = loop.append("log");
  if (habit == "late-thread") {
    auto helper = std::async(std::launch::async, [=] { nap(5), std::ofstream(path) << line; });
    work();
    return helper.get();
  }
  std::array<int, 2> go{};
  std::ignore = pipe(go.data());
  const int file = open(path.c_str(), O_WRONLY | O_CREAT, 0600);
  const pid_t child = fork();
  if (child == 0) {
    close(go[1]);
    char none = 0;
    std::ignore = read(go[0], &none, 1);
    _exit(write(file, line.data(), line.size()) < 0 ? 1 : 0);
  }
  close(file);
  close(go[0]);
  work();
  close(go[1]);
  waitpid(child, nullptr, 0);
}

/// As a pool does, it waits for the work, and does not join the thread.
void run_in_pool(const auto& work) {
  std::promise<void> done;
  const std::future<void> wait = done.get_future();
  std::thread([=, done = std::move(done)]() mutable { work(), done.set_value(); }).detach();
  wait.wait();
}

/// The clock decides whether a helper is done before the next superstep, or several later.
void race_with_helpers(auto& loop, const auto& phase) {
  std::vector<std::future<void>> helpers;
  for (int stage = 0; stage < 10; ++stage) {
    const auto note = [path = loop.append("log"), nth = 10 * loop.iteration() + stage] {
      std::ofstream(path) << nth << '\n';
    };
    const auto lot =
        static_cast<int>(std::chrono::steady_clock::now().time_since_epoch().count() / 1000 % 40);
    if (lot < 15) {
      note();
    } else {
      helpers.push_back(std::async(std::launch::async, [=] { nap(lot), note(); }));
    }
    loop.run(phase).allow_export();
  }
}

/// The flag stands for helpers that are quick. Without it they are never done.
void run_with_backlog(auto& loop, const auto& phase) {
  const bool is_quick = fs::exists("helper.flag");
  loop.run(phase);
  for (int nth = 0; nth < 1100; ++nth) {
    const std::string path = loop.append("log");
    if (is_quick) std::ofstream(path) << nth << '\n';
  }
  for (;;) std::ofstream(loop.run(phase).append("steps")) << loop.step() << '\n';
}

void iterate(const std::string& habit, auto& loop, const auto& phase) {
  if (habit == "backlog") return run_with_backlog(loop, phase);
  if (habit == "racing") return race_with_helpers(loop, phase);
  if (habit.starts_with("late-")) return run_beside_helper(habit, loop, phase);
  loop.run(phase);
  if (habit.starts_with("by-")) write_large(habit.substr(3), loop.replace("large"));
  if (habit == "inherited") std::ignore = write(7, "line\n", 5);
  if (habit == "either") {
    const auto note = [path = loop.append("log"), nth = loop.iteration()] {
      std::ofstream(path) << nth << '\n';
    };
    fs::exists("helper.flag") ? run_in_pool(note) : note();
    for (int stage = 1; stage < 200; ++stage) loop.run(phase).allow_export();
  }
  if (habit == "mode" || habit == "reopened") {
    const std::string path = loop.append("log");
    run_in_pool([=] { std::ofstream(path) << "helper\n"; });
    loop.run(phase);
    run_in_pool([=] { fs::permissions(path, fs::perms::owner_all); });
    if (habit == "reopened") run_in_pool([=] { std::fstream(path) << "H"; });
  }
  if (habit == "twice") {
    const std::string path = loop.append("log");
    run_in_pool([=] { std::ofstream{path}; });
    loop.run(phase);
    run_in_pool([=] { std::ofstream(path) << "helper\n"; });
  }
  if (habit == "joined" || habit == "pooled") {
    const auto note = [path = loop.append("log")] { std::ofstream(path) << "helper\n"; };
    habit == "joined" ? std::thread(note).join() : run_in_pool(note);
    loop.run(phase);
    std::ofstream(loop.append("log")) << "loop\n";
    loop.run(phase);
  }
  if (habit == "withdrawn") {
    const std::string path = loop.append("log");
    std::ofstream(path) << "line\n";
    fs::remove(path);
  }
  if (habit == "cleaned") {
    const std::string path = loop.append("log");
    std::ofstream(path) << "line\n";
    std::printf("%s\n", path.c_str());
    std::fflush(stdout);
    std::getchar();
  }
  if (habit == "tell") {
    std::ofstream log(loop.append("log"));
    log << "line\n" << std::flush;
    loop.globals() += log.tellp();
  }
  if (habit == "gather") {
    const fs::path batch = fs::temp_directory_path() / "batch";
    std::ofstream(batch, std::ios::app) << "line\n";
    if (loop.iteration() % 5 == 4) fs::rename(batch, loop.append("log"));
  }
  if (habit == "suffix" || habit == "again" || habit == "stop") {
    const std::string path = loop.append("log");
    std::ofstream log(habit == "suffix" ? path + ".csv" : path);
    if (habit != "stop") log.close();
    for (int stage = 0; stage < 10; ++stage) {
      loop.run(phase);
      if (habit == "again") std::ofstream(path) << "line\n";
      loop.emit("on at " + std::to_string(loop.step()));
    }
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string habit = argv[1];
  const std::uint64_t iterations = std::stoull(argv[2]);
  bellows::Program<std::int64_t> program({.extent = {256, 256}});
  program.tiles({.least = {128, 64, 0}, .most = {128, 64, 0}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    const auto cells = tile.write(u);
    const Index x = tile.box().lower[0];
    const Index y = tile.box().lower[1];
    const auto own = static_cast<double>(1000 * x + y);
    double found = own;
    if (habit == "own-name") found = through_own_scratch(own);
    if (habit.starts_with("one-")) found = through_scratch(own, habit == "one-folder");
    cells(x, y) += found;
    const std::string name = std::to_string(1000 * x + y);
    if (habit == "ballast" && tile.step() == 20) write_beside_ballast(tile.replace(name));
    if (habit == "cells") {
      const int file = open(tile.replace(name).c_str(), O_WRONLY | O_CREAT, 0600);
      std::ignore = write(file, &cells(x, y + 32), sizeof(double));
      close(file);
    }
    nap(1);
  });
  if (habit == "stop") program.stop_after(5);
  program.loop([=](auto& loop) {
    iterate(habit, loop, grow);
    return loop.iteration() + 1 < iterations;
  });
  const int code = program.run();
  if (habit == "spawn") plot_by_command();
  if (code != 0 && habit == "suffix") std::ofstream("results") << "none\n";
  return code;
}
