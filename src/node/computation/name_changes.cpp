#include "node/computation/name_changes.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "grid/call.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/repeated_commands.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node::name_changes {
namespace {

namespace fs = std::filesystem;

bool exists(const std::string& name) {
  std::error_code absent;
  return fs::exists(fs::symlink_status(name, absent));
}

bool is_folder(const std::string& name) {
  std::error_code absent;
  return fs::is_directory(fs::symlink_status(name, absent));
}

/// Calls `judge` with the Retries, the name, and the Repeat or null, unless the change is real in
/// any case.
template <class Judge>
void judge_name(int folder, const char* path, Judge judge) {
  Inputs* const inputs = grid::repeat_watch != nullptr ? Inputs::of_process() : nullptr;
  if (inputs == nullptr || path == nullptr) return;
  inputs->turns().note_change();
  Repeat* const repeat = Repeat::for_names();
  if (repeat == nullptr && !grid::own_call()) return;
  report([&] {
    const std::string name = name_of(folder, path);
    const bool is_real = repeat != nullptr
                             ? repeat->is_real(name)
                             : is_the_machines(name) || inputs->turns().is_exempt(name);
    if (!is_real) judge(inputs->retries(), name, repeat);
  });
}

constexpr const char* kAnyFolder = "/";

/// A repeat does make a missing folder, since it may be the first to need it.
void note_folder(Retries& retries, const std::string& name, Repeat* repeat) {
  retries.standing_in(name);
  if (repeat == nullptr) return;
  repeat->made(name, kAnyFolder);
  repeat->made_folder(name);
}

/// The loop finds a folder that its first try has taken away, though empty.
void revive(Retries& retries, const fs::path& name, Repeat* repeat) {
  if (!name.has_relative_path() || exists(name.native())) return;
  revive(retries, name.parent_path(), repeat);
  if ((repeat != nullptr && repeat->has_removed(name)) || !retries.lacks_folder(name)) return;
  if (grid::own_call().value_or(grid::Call()).tile) {
    if (repeat != nullptr) repeat->made(name, kAnyFolder);
  } else if (mkdir(name.c_str(), ACCESSPERMS) == 0) {
    note_folder(retries, name, repeat);
  }
}

/// Both tries have filled this folder. The first's files stay, unless this one has them whole.
void merge(Retries& retries, const fs::path& from, const fs::path& to, bool is_whole) {
  std::error_code ignored;
  is_whole |= retries.is_whole(from);
  if (is_folder(from) && is_folder(to)) {
    for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(from, ignored), {}))
      merge(retries, entry, to / entry.filename(), is_whole);
  } else if (is_whole || !exists(to.native())) {
    return fs::rename(from, to, ignored);
  }
  fs::remove(from, ignored);
}

Outcome rename_in_earnest(Retries& retries, const std::string& old, const std::string& name) {
  if (!exists(old)) return retries.was_removed_by_first_try(old) ? Outcome(0) : std::nullopt;
  if (retries.was_received_by_first_try(old)) return 0;
  const bool merges = is_folder(old) && is_folder(name) && retries.was_received_by_first_try(name);
  // What has the old name now is newer than what was meant.
  if (!is_folder(old) && retries.was_removed_by_first_try(old) && exists(name)) return 0;
  const bool is_whole = retries.is_whole(old);
  retries.removing(old);
  if (!merges || is_whole) retries.receiving(name);
  if (!merges) return std::nullopt;
  merge(retries, old, name, is_whole);
  return 0;
}

void note_kernels_output(int folder, const char* path, int flags) {
  Inputs* const inputs = grid::repeat_watch != nullptr ? Inputs::of_process() : nullptr;
  if (inputs == nullptr) return;
  report([&] {
    const std::string name = name_of(folder, path);
    if (is_the_machines(name)) return;
    inputs->turns().note_output();
    if ((flags & (O_APPEND | O_EXCL)) == 0 && inputs->turns().was_taken_early(name))
      inputs->writing_too_late(name);
    if ((flags & (O_TRUNC | O_EXCL)) == 0 && exists(name))
      inputs->outputs().mark(name, Outputs::Mark::kFilled);
  });
}

void note_preparation() {
  if (Inputs* const inputs = Inputs::of_process()) inputs->turns().note_preparation();
}

void clear_way(Retries& retries, const std::string& name, Repeat* repeat, int flags) {
  const bool is_there = exists(name);
  if ((flags & (O_CREAT | O_TRUNC)) == 0) {
    // Fortran has to open a file in order to remove it.
    if (is_there || !retries.was_removed_by_first_try(name)) return;
    if (repeat == nullptr) return std::ofstream(name).close();
    repeat->place_to_open(name, flags | O_CREAT, /*is_resumed=*/false, /*is_librarys=*/false);
    return;
  }
  if (!is_there) revive(retries, fs::path(name).parent_path(), repeat);
  const bool is_retry = (flags & O_EXCL) != 0 && is_there && retries.was_made_by_first_try(name);
  if (repeat != nullptr) {
    if (is_retry) repeat->remove(name);
    return;
  }
  if (is_retry) unlink(name.c_str());
  if ((flags & O_EXCL) != 0 && (is_retry || !is_there)) retries.making(name);
  if (is_retry || !is_there || (flags & O_TRUNC) != 0)
    retries.beginning(name, (flags & (O_TRUNC | O_EXCL)) != 0);
}

}  // namespace

const char* opening(int folder, const char* path, const char* place, int flags, Opener opener) {
  const bool is_resumed = place != path && std::string_view(place) == "/dev/null";
  if (place != path && !is_resumed) return place;
  if (Inputs* const inputs = (flags & O_ACCMODE) == O_RDWR ? programs_inputs() : nullptr) {
    report([&] {
      const std::string name = name_of(folder, path);
      for (const std::string& one : {name, target_of(name)}) inputs->outputs().reading_back(one);
    });
  }
  const bool is_scratch =
      (flags & (O_RDWR | O_EXCL)) == (O_RDWR | O_EXCL) && opener == Opener::kOther;
  if ((flags & (O_ACCMODE | O_DIRECTORY)) == O_RDONLY || is_scratch)
    repeated_commands::reading(folder, path, is_scratch);
  if (const auto call = grid::own_call(); call && call->tile && (flags & O_ACCMODE) != O_RDONLY)
    note_kernels_output(folder, path, flags);
  if ((flags & (O_CREAT | O_APPEND)) == O_CREAT) note_preparation();
  if ((flags & O_DIRECTORY) != 0) asking(folder, path);
  const bool may_remove = (flags & O_ACCMODE) == O_RDWR && opener == Opener::kShowsWrites;
  if (!is_resumed && ((flags & (O_CREAT | O_TRUNC)) != 0 || may_remove)) {
    judge_name(folder, path, [&](Retries& retries, const std::string& name, Repeat* repeat) {
      clear_way(retries, name, repeat, flags);
    });
  }
  Repeat* const repeat = Repeat::for_names();
  const char* const draft = repeat == nullptr ? nullptr : pass_on([&] {
    return repeat->place_to_open(name_of(folder, path), flags, is_resumed,
                                 opener == Opener::kKeepsPlaces);
  });
  return draft != nullptr ? draft : place;
}

const char* asking(int folder, const char* path) {
  const bool is_watched = grid::repeat_watch != nullptr && path[0] != '\0';
  Inputs* const inputs = is_watched ? Inputs::of_process() : nullptr;
  Repeat* const repeat = Repeat::for_names();
  const auto call = grid::own_call();
  const bool is_loop = call && !call->tile;
  if (inputs == nullptr || (repeat == nullptr && !is_loop)) return nullptr;
  const char* place = nullptr;
  report([&] {
    const std::string name = name_of(folder, path);
    if (is_loop) revive(inputs->retries(), name, repeat);
    if (repeat != nullptr) place = repeat->place_to_ask(name);
    if (is_loop && place == nullptr && !is_the_machines(name) && !is_installed(name) &&
        exists(name) && inputs->retries().is_yet_to_come(name, repeat != nullptr))
      place = FirstMain::kNoFile;
  });
  return place;
}

Outcome making(int folder, const char* path, const char* target) {
  Outcome outcome;
  const bool makes_folder = target == nullptr;
  if (makes_folder) note_preparation();
  judge_name(folder, path, [&](Retries& retries, const std::string& name, Repeat* repeat) {
    const fs::path around = fs::path(name).parent_path();
    revive(retries, around, repeat);
    const bool is_there = exists(name);
    retries.introducing(name, !is_there);
    if (repeat != nullptr) {
      if (!makes_folder || (is_there ? repeat->has_removed(name)
                                     : !exists(around.native()) && repeat->has_room_in(around)))
        outcome = 0;
      if (outcome)
        repeat->made(name,
                     makes_folder ? kAnyFolder : name_of(AT_FDCWD, (around / target).c_str()));
      if (!outcome && !is_there && exists(around.native())) note_folder(retries, name, repeat);
    }
    if (outcome || (is_there && !retries.was_made_by_first_try(name) && !retries.is_stand_in(name)))
      return;
    if (is_there && makes_folder) outcome = 0;
    if (is_there && !makes_folder) unlink(name.c_str());
    if (repeat == nullptr || !is_there) retries.making(name);
    if (repeat == nullptr) makes_folder ? retries.beginning_folder(name) : retries.beginning(name);
    if (repeat != nullptr && is_there) repeat->made(name, kAnyFolder);
  });
  return outcome;
}

void made_scratch(const char* path) {
  repeated_commands::reading(AT_FDCWD, path, /*is_scratch=*/true);
  judge_name(AT_FDCWD, path, [](Retries& retries, const std::string& name, Repeat* repeat) {
    if (repeat == nullptr) return retries.beginning(name);
    repeat->own(name);
    repeat->own(target_of(name));
  });
}

Outcome removing(int folder, const char* path) {
  Outcome outcome;
  judge_name(folder, path, [&](Retries& retries, const std::string& name, Repeat* repeat) {
    const bool is_there = repeat != nullptr ? repeat->remove(name) : exists(name);
    if (repeat != nullptr) outcome = is_there ? 0 : ENOENT;
    if (!is_there && retries.was_removed_by_first_try(name)) outcome = 0;
    if (is_there && !outcome && retries.was_received_by_first_try(name)) outcome = 0;
    if (is_there && !outcome) retries.removing(name);
  });
  return outcome;
}

Outcome renaming(int source, const char* from, int folder, const char* to) {
  Outcome outcome;
  if (from == nullptr || to == nullptr) return outcome;
  const auto judge = [&](Retries& retries, const std::string& /*either*/, Repeat* repeat) {
    const std::string old = name_of(source, from);
    const std::string name = name_of(folder, to);
    revive(retries, fs::path(name).parent_path(), repeat);
    retries.introducing(name, !exists(name));
    if (repeat == nullptr) {
      outcome = rename_in_earnest(retries, old, name);
    } else {
      outcome = repeat->rename(old, name) || retries.was_removed_by_first_try(old) ? 0 : ENOENT;
    }
  };
  judge_name(folder, to, judge);
  if (Inputs* const inputs = grid::own_call() ? Inputs::of_process() : nullptr)
    report([&] { inputs->turns().note_taking(name_of(source, from)); });
  if (!outcome && Repeat::for_names() != nullptr) judge_name(source, from, judge);
  return outcome;
}

void listing(int folder, const char* path) {
  if (Repeat* const repeat = Repeat::for_names())
    report([&] { repeat->listing(name_of(folder, path)); });
}

}  // namespace bellows::node::name_changes
