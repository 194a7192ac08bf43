#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/check.hpp"
#include "cli/client/home.hpp"
#include "cli/client/ownership.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/nodes.hpp"
#include "cli/local/program.hpp"
#include "cli/os/process.hpp"
#include "cli/show/text.hpp"
#include "ledger/etcd.hpp"
#include "net/credentials.hpp"
#include "node/presence.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// Whoever can write in a job's folder can have a command run in its owner's name. The bit that
/// gives new files the folder's group stays, since a project's quota may depend on it.
void make_private(const fs::path& path, const std::string& folder) {
  struct stat status{};
  if (stat(path.c_str(), &status) == 0 && status.st_uid != geteuid()) {
    throw Error("{} belongs to another user; give the job a folder of your own", folder);
  }
  if (chmod(path.c_str(), 0700 | (status.st_mode & S_ISGID)) != 0 ||
      stat(path.c_str(), &status) != 0 || (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error("{} cannot be made private; give the job a folder on another file system", folder);
  }
  // Permissions that the folder above hands down would take the place of the umask.
  removexattr(path.c_str(), "system.posix_acl_default");
  // Until now, others could have put something there.
  if (!fs::is_empty(path)) throw Error("{} already holds another job, or other files", folder);
}

/// The folder of a job in the making. Unless it is kept, everything is put back as it was.
class Draft {
 public:
  explicit Draft(const std::string& folder) : path_(fs::weakly_canonical(fs::absolute(folder))) {
    if (!path_.has_filename()) path_ = path_.parent_path();
    for (fs::path above = path_; !fs::exists(above); above = above.parent_path()) {
      made_.push_back(above);
    }
    std::error_code reported_below;
    fs::create_directories(path_.parent_path(), reported_below);
    if (mkdir(path_.c_str(), 0700) != 0 && errno != EEXIST) {
      throw Error("cannot make {}: {}", folder, std::strerror(errno));
    }
    store::check_safe_path(folder);  // A stranger may have been quicker.
    folder_ = store::Folder::guarded(path_);
    make_private(folder_.way(), folder);
    forbid_others_to_write();
    // Of two commands that create the same job at once, only one can make this.
    if (mkdir((folder_.way() / kLogFolder).c_str(), 0770) != 0) {
      if (errno == EEXIST) throw Error("{} already holds another job", folder);
      throw Error("cannot write in {}: {}", folder, std::strerror(errno));
    }
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  ~Draft() {
    if (kept_) return;
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(folder_.way(), ignored))
      fs::remove_all(entry, ignored);
    for (const fs::path& folder : made_) fs::remove(folder, ignored);
  }

  const store::Folder& folder() const { return folder_; }

  /// Makes durable all that the job's settings will count on, the folder's own name included.
  void sync() const {
    store::posix_disk(folder_)->sync_folder("credentials");  // Its files are durable already.
    const auto root = store::posix_disk("/");
    for (const fs::path& folder : made_) {
      if (access(folder.parent_path().c_str(), R_OK) == 0)
        root->sync_folder(folder.parent_path().relative_path());
    }
  }

  void keep() { kept_ = true; }

 private:
  fs::path path_;
  store::Folder folder_{path_};
  std::vector<fs::path> made_;  ///< Deepest first.
  bool kept_ = false;
};

void check_folder_is_free(const std::string& folder) {
  if (folder.empty()) throw Error("JOB is empty; give the name of a folder");
  try {
    std::ignore = nlohmann::json(fs::absolute(folder).native()).dump();
  } catch (const nlohmann::json::exception&) {
    throw Error("the path of JOB must be valid UTF-8");  // Or no node could be told of it.
  }
  store::check_safe_path(folder);
  if (!fs::exists(folder)) return;
  if (!fs::is_directory(folder)) throw Error("{} is a file; JOB must be a folder", folder);
  if (fs::is_empty(folder)) return;
  if (!store::read_settings(*store::posix_disk(folder))) {
    throw Error("{} holds other files; give the job a new or empty folder", folder);
  }
  throw Error("{} already holds another job; choose a new folder, or resume that job with {}",
              folder, Job::open(folder).resume_command());
}

bool keeps_password_secret(const std::string& url) {
  const std::regex safe(R"(https://.*|(http://)?(localhost|127(\.\d+){3}|\[::1\])(:\d+)?/*)",
                        std::regex::icase);
  return std::regex_match(url, safe);
}

void connect_to_sites_etcd(const fs::path& job, const JobOptions& options) {
  const wire::Settings& settings = options.settings;
  for (const std::string& url : settings.etcd()) {
    if (url.find('@') != url.npos)
      throw Error(
          "a password in --etcd would show in logs; use --etcd-user and --etcd-password-file");
    if (!settings.etcd_user().empty() && !keeps_password_secret(url))
      throw Error(
          "the password would cross the network to {} in the clear; use https://, or a private "
          "ledger",
          url);
  }
  if (!settings.etcd_user().empty())
    ledger::keep_password(job, ledger::read_password(options.etcd_password_file));
  ledger::Etcd etcd(job, settings);
  if (etcd.try_access()) return;
  if (etcd.was_denied()) {
    throw Error(
        "etcd refuses the job ({}); give --etcd-user and --etcd-password-file for a user who may "
        "read and write under {}",
        etcd.error(), ledger::key_folder(settings));
  }
  throw Error("etcd is unreachable ({}); check --etcd, or leave it out for a private one",
              etcd.error());
}

}  // namespace

Job create_job(const std::string& folder, JobOptions options) {
  wire::Settings& settings = options.settings;
  check_folder_is_free(folder);
  if (options.max_nodes != 0 && options.max_nodes < settings.nodes()) {
    throw Error("--max-nodes is {}, but the job starts on {}", options.max_nodes, settings.nodes());
  }
  adopt_program(settings, options.tile, options.max_nodes);
  settings.set_job_id(unique_name());
  settings.set_identity(unique_name());

  catch_stop_signals();  // So that no half-made folder is left.
  Draft draft(folder);
  const fs::path& way = draft.folder().way();
  net::create_credentials(way);
  if (!settings.etcd().empty()) connect_to_sites_etcd(way, options);
  keep_program(draft.folder(), settings);
  // Later, the disk may be too full for a folder.
  for (const char* part : {node::kRunnersFolder, node::kWritersFolder})
    store::posix_disk(draft.folder())->make_folder(part);
  draft.sync();
  *settings.mutable_home() = home_of(draft.folder().path());
  if (stop_signal() != 0) throw Error("interrupted before the job was created");
  store::write_settings(*store::posix_disk(draft.folder()), settings);
  Job job = Job::open_to_run(folder);
  draft.keep();
  print_line(fmt::format(
      "created {}: {} of {} in {}", folder,
      settings.schema().members() == 0 ? "a grid" : counted(settings.schema().members(), "member"),
      fmt::join(settings.schema().extent(), " x "), counted(job.tile_count(), "tile")));
  if (const auto note = spares_note(job, settings.nodes())) print_line(*note);
  return job;
}

}  // namespace bellows::cli
