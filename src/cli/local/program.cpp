#include "cli/local/program.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <limits>
#include <map>
#include <set>

#include "base/check.hpp"
#include "cli/client/home.hpp"
#include "cli/client/ownership.hpp"
#include "cli/local/admission.hpp"
#include "cli/local/describe.hpp"
#include "cli/local/environment.hpp"
#include "cli/local/inventory.hpp"
#include "cli/local/unchecked.hpp"
#include "node/after_run.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/file_index.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/inputs.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/listings.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/probe.hpp"
#include "node/computation/teams.hpp"
#include "node/entry.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

constexpr const char* kFolder = "program";
constexpr const char* kTunables = "GLIBC_TUNABLES";
constexpr const char* kLibraryPath = "LD_LIBRARY_PATH";
constexpr std::int64_t kMaxLibraryBytes = std::int64_t{256} << 20;

/// One that the user may build again. The system's are the same on every node, or refused.
bool is_users_own(const std::string& library) {
  struct stat file{};
  return !library.starts_with("/lib") && !library.starts_with("/usr/lib") &&
         stat(library.c_str(), &file) == 0 && file.st_uid == geteuid() &&
         file.st_size <= kMaxLibraryBytes;
}

void set_runtimes_variables(Launch& launch, const wire::Settings& settings) {
  launch.set(node::fence::kUncheckedVariable,
             fmt::format("{}", fmt::join(settings.unchecked(), "\n")));
  launch.set("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");  // A node may be killed at any time.
  for (const char* name : node::kTeamSizeVariables) launch.set(name, "1");
}

fs::path binary_in(const wire::Settings& settings) {
  return settings.computation().folder() / fs::path("bin") /
         fs::path(settings.command(0)).filename();
}

/// The loader has no way to quote these, and a part of the path may name a stranger's folder.
void check_fit_for_loader(const fs::path& libraries) {
  const std::size_t at = libraries.native().find_first_of(":;$");
  if (at == std::string::npos || !fs::exists(libraries)) return;
  throw Error(
      "the program's libraries cannot be loaded safely from {}; give the job a folder with no '{}' "
      "in its path",
      libraries.string(), libraries.native()[at]);
}

/// Where a binary has the loader look for libraries, from its own folder on.
std::vector<fs::path> paths_from_origin(const fs::path& binary) {
  std::vector<fs::path> paths;
  std::ifstream file(binary, std::ios::binary);
  while (file.ignore(std::numeric_limits<std::streamsize>::max(), '$')) {
    std::string path;
    while (file.peek() > 0 && std::strchr("$:\n", file.peek()) == nullptr)
      path += static_cast<char>(file.get());
    if (path.starts_with("ORIGIN") || path.starts_with("{ORIGIN}")) paths.emplace_back(path);
  }
  if (!file.eof()) throw Error("cannot read {}", binary.string());
  return paths;
}

/// The paths of the libraries that the job keeps copies of, by their names. The runtime's own are
/// no ingredients. They are kept if they lie beside the others and the program looks from its own
/// folder on, as one from a package does: its copy would not find them.
std::map<std::string, fs::path> libraries_to_keep(const wire::Settings& settings) {
  std::map<std::string, fs::path> kept;
  std::set<std::string> known;
  std::set<fs::path> folders;
  std::vector<fs::path> unread{settings.command(0)};
  for (const Ingredient& library : settings.computation().ingredients()) {
    if (library.kind() != Ingredient::LIBRARY) continue;
    known.insert(library.name());
    if (!is_users_own(library.path())) continue;
    kept[library.name()] = unread.emplace_back(library.path());
    folders.insert(unread.back().parent_path());
  }
  if (kept.empty() || paths_from_origin(settings.command(0)).empty()) return kept;
  for (std::size_t next = 0; next < unread.size(); ++next) {
    const node::Linkage linkage = node::read_linkage(node::MappedFile(unread[next]).bytes());
    for (const std::string& name : linkage.needed) {
      const auto has_it = [&](const fs::path& folder) { return is_users_own(folder / name); };
      const auto folder = std::ranges::find_if(folders, has_it);
      if (folder != folders.end() && !fs::path(name).has_parent_path() && known.insert(name).second)
        kept[name] = unread.emplace_back(*folder / name);
    }
  }
  return kept;
}

/// A binary may have the loader search `$ORIGIN/../../../../lib`. From a copy in
/// JOB/program/NAME/bin or lib, that leads out of JOB, to a folder that anyone may have made.
void check_search_stays_inside(const fs::path& copy) {
  constexpr int kLevelsInJob = 3;
  for (const fs::path& path : paths_from_origin(copy)) {
    if (std::count(path.begin(), path.end(), "..") > kLevelsInJob)
      throw Error("it would look for libraries outside the job's folder, in ${}", path.string());
  }
}

void check_program_is_ours(const store::Folder& job, const fs::path& folder) {
  check_only_we_can_write(job.path());
  job.check_is_ours();
  check_only_we_can_write(job, kFolder);
  check_only_we_can_write(job, folder);
  for (const char* part : {"bin", "lib"}) {
    check_only_we_can_write(job, folder / part);
    std::error_code absent;
    for (const fs::path& file : fs::directory_iterator(job.way() / folder / part, absent))
      check_only_we_can_write(job, folder / part / file.filename());
  }
}

void check_not_purged(const store::Folder& job, const fs::path& binary) {
  if (access((job.way() / binary).c_str(), F_OK) == 0 || errno != ENOENT) return;
  throw Error(
      "the job's copy of its program, {0}/{1}, is missing; put {0}/{2} back from a backup, or give "
      "it the program again with `bellows amend {0} -- PROGRAM ARGS...`",
      job.path().string(), binary.string(), kFolder);
}

/// How a program finds the copies. Where a colleague could swap JOB, that is by no name.
fs::path hand_down(const store::Folder& job, const fs::path& folder, Launch& launch) {
  if (!job.is_pinned()) return job.path() / folder;
  return launch.heirlooms.emplace_back(Heirloom::folder(job.way() / folder)).way();
}

/// The loader finds out the name of the program's own folder however it was started.
bool looks_beside_itself(const fs::path& program) {
  return !paths_from_origin(program).empty();
}

void copy_into(const store::Folder& job, const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::create_directories((job.way() / to).parent_path(), error);
  errno = 0;
  fs::copy_file(from, job.way() / to, fs::copy_options::skip_existing, error);
  // The library calls any failed write an I/O error.
  if (error && (errno == ENOSPC || errno == EDQUOT)) error.assign(errno, std::generic_category());
  const fs::perms others_write = fs::perms::group_write | fs::perms::others_write;
  if (!error) fs::permissions(job.way() / to, others_write, fs::perm_options::remove, error);
  if (error) {
    throw Error("cannot keep a copy of {} in {}: {}", from.string(), job.path().string(),
                error.message());
  }
  const auto disk = store::posix_disk(job);
  disk->sync_file(to);
  store::sync_path(*disk, to);
}

/// A program may go by its inputs' times, as to pass over a stale cache. This is done at each
/// launch, since to copy JOB may lose them.
void give_copies_their_times(const store::Folder& job, const wire::Computation& computation) {
  for (const Ingredient& input : computation.ingredients()) {
    if (!input.kept()) continue;
    const fs::path name = input.name();
    node::set_modified(job.way() / computation.folder() / "inputs" / name.relative_path(),
                       input.modified_ns());
  }
}

/// Here and not in the program, which has only minutes to answer. It then finds the hashes in JOB.
void hash_large_inputs(const fs::path& job, const wire::Computation& computation) {
  const node::Contents contents(store::posix_disk(job), computation);
  for (const Ingredient& input : computation.ingredients()) {
    if (input.kind() != Ingredient::INPUT || input.kept()) continue;
    const node::Version now = node::version_of(input.name());
    if (now.looks_like({input.size(), input.modified_ns()}))
      contents.is_as_at_first(input.name(), now);
  }
}

/// As it runs by itself, with one more variable: where it lies, and with its own input files.
Launch plain_launch(const wire::Settings& settings, const Preloads& preloads,
                    const std::vector<std::string>& environment) {
  Launch launch{
      {settings.command().begin(), settings.command().end()}, environment, settings.directory()};
  launch.set(node::kKeptInputsVariable, "");
  set_runtimes_variables(launch, settings);
  if (settings.portable_math())
    launch.set(kTunables, node::with_hwcaps(launch.get(kTunables), node::hwcaps_to_match(true)));
  preload(launch, preloads);
  return launch;
}

/// What a node has not repeated may differ from one run to the next anyway, as when the first has
/// left a cache. But if one process does repeat it, the job would compute something else than that.
void check_node_is_like_one_process(const store::Folder& job, const wire::Computation& as_node,
                                    wire::Candidacy asked) {
  const wire::Settings& settings = asked.settings();
  const auto counts = [&](const Ingredient& result) { return !node::is_exempt(result, settings); };
  if (as_node.sought_size() == settings.computation().sought_size() &&
      std::ranges::none_of(as_node.probe().unlike(), counts))
    return;
  asked.set_is_plain(true);
  Launch launch = plain_launch(settings, preloads_of(settings.computation()),
                               program_environment(job, settings));
  launch.set(node::kVerifyVariable, "");
  const wire::Computation plain = verify_program(launch, asked);
  for (const std::string& name : plain.sought()) {
    if (std::ranges::count(as_node.sought(), name) == 0)
      throw Error("main() finds {} as one process, but not when it is started as a node", name);
  }
  for (const Ingredient& result : as_node.probe().unlike()) {
    if (!counts(result) ||
        std::ranges::count(plain.probe().results(), result.name(), &Ingredient::name) == 0)
      continue;
    throw Error(
        "{} differs between one process and a node; a node runs no preflights, so set nothing in "
        "them, and let nothing depend on how the program was started",
        result.name());
  }
}

/// Tries the job's program as a node would run it, which also settles what nodes are held to.
void try_as_node(const store::Folder& job, wire::Settings& settings) {
  wire::Candidacy asked;
  *asked.mutable_settings() = settings;
  asked.set_wants_repeat(true);
  wire::Computation repeated =
      verify_program(program_launch(job, settings, node::kVerifyVariable, job.way()), asked);
  check_node_is_like_one_process(job, repeated, asked);
  repeated.mutable_probe()->clear_unlike();
  *settings.mutable_computation()->mutable_probe() = repeated.probe();
  *settings.mutable_computation()->mutable_sought() = repeated.sought();
}

}  // namespace

void adopt_program(wire::Settings& settings, const std::vector<std::int64_t>& tile,
                   std::uint32_t max_nodes, const std::vector<std::string>& environment) {
  if (const auto edit = node::find_edited_schema(settings)) throw Error("{}", *edit);
  const Preloads preloads = admit_command(settings);
  drop_outdated_words(settings);
  settings.set_directory(fs::current_path());
  Launch launch = plain_launch(settings, preloads, environment);
  launch.set(node::kDescribeVariable, fmt::format("{}", fmt::join(tile, ",")));
  launch.set(node::kMaxNodesVariable, std::to_string(max_nodes));
  constexpr std::uint32_t kFirstFormatWithFence = 5;
  if (settings.amendments() > 0 && settings.format() < kFirstFormatWithFence)
    launch.set(node::fence::kUpgradeVariable, "1");
  const wire::Settings answer = describe_program(launch);
  *settings.mutable_schema() = answer.schema();
  settings.set_binary_hash(answer.binary_hash());
  settings.set_format(answer.format());
  settle_words(settings, answer);

  wire::Computation& computation = *settings.mutable_computation();
  const std::string earlier_folder = computation.folder();
  computation = answer.computation();
  computation.set_folder(earlier_folder);  // Until keep_program() has made another.
  *computation.mutable_arguments() = settings.command();
  computation.clear_ingredients();
  for (const Ingredient& ingredient : answer.computation().ingredients()) {
    if (!node::is_exempt(ingredient, settings)) *computation.add_ingredients() = ingredient;
  }
  const auto is_exempt = [&](const std::string& name) {
    return node::is_exempt(node::input_named(name), settings);
  };
  for (auto* const names : {computation.mutable_sought(), computation.mutable_asked()})
    names->erase(std::remove_if(names->begin(), names->end(), is_exempt), names->end());
  auto& listings = *computation.mutable_listings();
  const auto is_unchecked = [&](const wire::Computation::Listing& listing) {
    return is_exempt(listing.folder()) || is_exempt(listing.folder() + '/');
  };
  listings.erase(std::remove_if(listings.begin(), listings.end(), is_unchecked), listings.end());
  for (const Ingredient& result : computation.probe().unlike()) {
    if (!node::is_exempt(result, settings)) throw node::bound_to_main(result);
  }
}

void keep_program(const store::Folder& job, wire::Settings& settings) {
  wire::Computation& computation = *settings.mutable_computation();
  const std::vector<std::string> environment = amended_environment(job, settings);
  computation.set_schema_hash(node::hash_of(settings.schema()));
  // Nodes know the job's folder by this name: see node::JobFolder. Nobody else can guess it.
  computation.set_folder(fmt::format("{}/{}-{}", kFolder, settings.amendments(), unique_name()));
  const fs::path folder = computation.folder();
  mkdir((job.way() / kFolder).c_str(), 0700);
  copy_into(job, settings.command(0), binary_in(settings));
  record_environment(job, settings, environment);
  node::AfterRun(job.way(), settings).prepare();
  for (const Ingredient& ingredient : computation.ingredients()) {
    const fs::path name = ingredient.name();
    if (ingredient.kept()) copy_into(job, name, folder / "inputs" / name.relative_path());
  }
  for (const auto& [name, path] : libraries_to_keep(settings))
    copy_into(job, path, folder / "lib" / name);
  node::write_real_names(*store::posix_disk(job), computation);
  node::Listings::write(*store::posix_disk(job), computation);
  node::FileIndex::write(*store::posix_disk(job), settings);
  check_fit_for_loader(job.path() / folder / "lib");
  hash_large_inputs(job.way(), computation);
  try {
    for (const char* part : {"bin", "lib"}) {
      if (!fs::exists(job.way() / folder / part)) continue;
      for (const fs::path& copy : fs::directory_iterator(job.way() / folder / part))
        check_search_stays_inside(copy);
    }
    try_as_node(job, settings);
  } catch (const Error& error) {
    // It may look for files beside itself, or JOB's file system may not run programs.
    computation.set_runs_in_place(true);
    try_as_node(job, settings);
    fs::remove_all(job.way() / folder / "bin");
    fs::remove_all(job.way() / folder / "lib");
    fmt::print(stderr,
               "bellows: warning: leave {} as it is while the job lasts, since a copy of it does "
               "not work ({})\n",
               settings.command(0), error.what());
  }
  write_inventory(job, settings);
}

void drop_other_programs(const fs::path& job, const wire::Settings& settings) {
  std::error_code ignored;
  const std::vector<fs::path> folders(fs::directory_iterator(job / kFolder, ignored), {});
  for (const fs::path& folder : folders) {
    if (folder == job / settings.computation().folder()) continue;
    // Nodes that still run it must find it gone, though over NFS its binary cannot go before they
    // do.
    const fs::path old = job / kFolder / ("old-" + unique_name());
    fs::rename(folder, old, ignored);
    fs::remove_all(old, ignored);
  }
}

Launch program_launch(const store::Folder& job, const wire::Settings& settings,
                      const std::string& name, const std::string& value) {
  const wire::Computation& computation = settings.computation();
  const fs::path folder = computation.folder();
  check_program_is_ours(job, folder);
  if (!computation.runs_in_place()) check_not_purged(job, binary_in(settings));
  give_copies_their_times(job, computation);
  Launch launch{{settings.command().begin(), settings.command().end()},
                program_environment(job, settings),
                settings.directory()};
  launch.set(name, value);
  const fs::path copies = hand_down(job, folder, launch);
  launch.set(node::kKeptInputsVariable, copies / "inputs");
  set_runtimes_variables(launch, settings);
  launch.set(kTunables, node::with_hwcaps(launch.get(kTunables), computation.hwcaps()));
  if (computation.runs_in_place()) {
    store::check_safe_path(launch.program());
    preload(launch, preloads_of(computation));
    return launch;
  }
  check_fit_for_loader(job.path() / folder / "lib");
  const fs::path binary = binary_in(settings);
  launch.file = job.path() / binary;
  launch.way = copies / binary.lexically_relative(folder);
  if (const fs::path copy = job.way() / binary; job.is_pinned() && looks_beside_itself(copy))
    launch.way = launch.heirlooms.emplace_back(Heirloom::homeless_copy(copy)).way();
  else
    launch.heirlooms.push_back(Heirloom::program(copy));
  if (fs::exists(job.way() / folder / "lib")) {
    const std::string others = launch.get(kLibraryPath);
    launch.set(kLibraryPath, (copies / "lib").string() + (others.empty() ? "" : ":" + others));
  }
  preload(launch, preloads_of(computation));
  return launch;
}

void check_program(const store::Folder& job, const wire::Settings& settings,
                   const wire::Cursor* cursor) {
  hash_large_inputs(job.way(), settings.computation());
  wire::Candidacy asked;
  *asked.mutable_settings() = settings;
  if (cursor != nullptr) *asked.mutable_cursor() = *cursor;
  verify_program(program_launch(job, settings, node::kVerifyVariable, job.way()), asked);
}

void note_earlier_premise(const store::Folder& job, const wire::Settings& settings,
                          const wire::Settings& earlier) {
  wire::Candidacy asked;
  wire::Settings& mixed = *asked.mutable_settings() = settings;
  *mixed.mutable_command() = earlier.command();
  mixed.set_command(0, settings.command(0));
  Launch launch = program_launch(job, mixed, node::kVerifyVariable, job.way());
  launch.set(node::kPremiseVariable, "1");
  verify_program(launch, asked);
}

bool judge_deposits(const store::Folder& job, const wire::Settings& settings) {
  wire::Candidacy asked;
  *asked.mutable_settings() = settings;
  Launch launch = program_launch(job, settings, node::kVerifyVariable, job.way());
  if (settings.format() != store::kFormat) refuse_launch_script(launch.program(), settings);
  launch.set(node::kJudgeVariable, "1");
  return verify_program(launch, asked).agrees_with_deposits();
}

void hand_on_deposit(const store::Folder& job, const wire::Settings& amended,
                     const std::string& path, const std::string& checkpoint, bool is_alike) {
  wire::Candidacy asked;
  *asked.mutable_settings() = amended;
  asked.set_checkpoint(checkpoint);
  Launch launch = program_launch(job, amended, node::kVerifyVariable, job.way());
  launch.set(node::kHandOnVariable, path);
  if (is_alike) launch.set(node::kAlikeVariable, "1");
  verify_program(launch, asked);
}

}  // namespace bellows::cli
