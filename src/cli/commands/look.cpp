// The commands that only look: status, layout, events and report.

#include <cstring>
#include <limits>
#include <map>
#include <memory>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/checkpoint_check.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/destination.hpp"
#include "cli/client/home.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/sighting.hpp"
#include "cli/client/summaries.hpp"
#include "cli/commands/commands.hpp"
#include "cli/report/report.hpp"
#include "cli/show/json.hpp"
#include "cli/show/screen.hpp"
#include "cli/show/speeds.hpp"
#include "cli/show/text.hpp"
#include "cli/show/values.hpp"
#include "node/presence.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kWatchGap = 1;
constexpr Seconds kPollGap = 0.05;
constexpr Seconds kFirstLayoutPatience = 5;

void print_status_json(const Sighting& sighting, const wire::Speeds& speeds,
                       const LatestValues& values) {
  Json json = status_json(sighting.status);
  json.update(speeds_json(speeds));
  json["series"] = values_json(values);
  json["note"] = text_or_null(sighting.note);
  print_json(json);
}

void print_status_page(const Sighting& sighting, const wire::Speeds& speeds,
                       const LatestValues& values, bool redraw) {
  const std::string table = values_table(values);
  constexpr std::size_t kRowsForNote = 4;
  std::size_t max_nodes = std::numeric_limits<std::size_t>::max();
  std::string page;
  if (const auto terminal = terminal_size(); terminal && redraw) {
    const std::size_t taken =
        kRowsForNote + std::ranges::count(status_page(sighting.status, 0, speeds, table), '\n');
    max_nodes = std::max(terminal->rows, taken + 1) - taken;
  }
  if (!sighting.note.empty()) page += sighting.note + "\n\n";
  print_page(page + status_page(sighting.status, max_nodes, speeds, table), redraw);
}

// Only a coordinator knows who holds the copies, and the ledger may have gone back, so this waits
// rather than piece a layout together.
wire::JobStatus wait_for_layout(const Job& job) {
  CoordinatorClient coordinator(job);
  const Seconds began = steady_seconds();
  const std::uint64_t logged = store::summarise(*job.disk).layout;
  while (true) {
    const auto status = coordinator.status(0, true);
    if (status && !status->owners().empty() && status->layout() >= logged) return *status;
    if (status && has_ended(*status)) throw Error("no layout: {}", job.explain_end(*status));
    if (logged == 0 && steady_seconds() > began + kFirstLayoutPatience) {
      throw Error("no layout yet: the job starts when it has {}",
                  counted(job.settings.nodes(), "node"));
    }
    coordinator.give_up_if_hopeless(began);
    sleep_for(kPollGap);
  }
}

void print_layout_table(const Json& layout) {
  struct Counts {
    int owned = 0;
    int held = 0;
  };
  std::map<std::string, Counts> nodes;
  for (const Json& owner : layout["owners"]) ++nodes[owner].owned;
  for (const Json& holders : layout["holders"]) {
    for (const Json& holder : holders) ++nodes[holder].held;
  }
  print_line(fmt::format("layout {} of {}; saved step {}\n\n OWNS  HOLDS  NODE",
                         layout["layout"].dump(), counted(layout["owners"].size(), "tile"),
                         layout["saved_step"].dump()));
  for (const auto& [name, counts] : nodes) {
    print_line(fmt::format("{:>5}  {:>5}  {}", counts.owned, counts.held, name));
  }
}

/// Checkpoints that fail or hang must not keep a running job's history from being shown.
std::optional<std::string> find_lost_end(const Job& job) try {
  const bool is_at_rest = job.is_copy || job.disk->list(node::kRunnersFolder).empty();
  return is_at_rest ? find_gap_in_history(job) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

/// What cannot be read now shows nothing.
bool has_lost_final_status(const Job& job) try {
  return find_purged_end(job) &&
         !node::Lookout(job.folder.way() / node::kRunnersFolder, job.settings).guess();
} catch (const Error&) {
  return false;
}

/// To be called after all that could be read has been given.
void check_history(const Job& job) {
  const auto damage = store::find_damage(*job.disk);
  if (damage.empty()) {
    if (const auto gap = find_lost_end(job)) throw Error("{}", *gap);
    return;
  }
  throw Error("some of {}'s events and output are missing: {}; restore it from a backup", job.name,
              damage.front().sentence());
}

/// A file is replaced whole, and so is a link that another user could have laid. Any other link,
/// such as /dev/stdout, is followed.
void write_output(const Job& job, const std::string& out, std::string_view text) {
  store::check_safe_path(out);
  const fs::path path = follow_own_links(fs::absolute(out));
  refuse_file_of_a_job(job, path);
  if (!is_own_special_file(path)) {
    std::error_code absent;
    if (!fs::is_directory(path.parent_path(), absent))
      throw Error("cannot write {}: there is no such folder", out);
    return store::replace_file(*store::posix_disk(path.parent_path()), path.filename(),
                               unique_name(), text);
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "we"), std::fclose);
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      std::fflush(file.get()) != 0) {
    throw Error("cannot write {}: {}", out, std::strerror(errno));
  }
}

}  // namespace

void show_status(const Job& job, bool json, bool watch) {
  CoordinatorClient coordinator(job);
  CheckpointCheck checkpoint_check(job);
  while (true) {
    Sighting sighting = look_at(job, coordinator);
    checkpoint_check.correct(sighting);
    if (sighting.note.empty() && sighting.status.state() == wire::FINISHED &&
        job.after_run().is_owed())
      sighting.note = job.explain_owed_code();
    const wire::Speeds speeds = last_summary(job).speeds();
    const LatestValues values = latest_values(*job.disk);
    json ? print_status_json(sighting, speeds, values)
         : print_status_page(sighting, speeds, values, watch);
    check_printed();
    if (!watch || has_ended(sighting.status)) return;
    sleep_for(kWatchGap);
  }
}

void show_layout(const Job& job, bool json) {
  const Json layout = layout_json(wait_for_layout(job));
  json ? print_json(layout) : print_layout_table(layout);
  check_printed();
}

void show_events(const Job& job, bool follow) {
  follow = follow && !has_lost_final_status(job);
  store::HistoryReader history(*job.disk);
  while (true) {
    // The final status is written after the last event, so this order misses none.
    const bool last_round = !follow || job.final_status();
    LineBatch lines(print_line);
    history.read_new([&](std::string_view line) { lines.add(line); });
    lines.flush();
    check_printed();
    if (last_round) return check_history(job);
    sleep_for(kPollGap);
  }
}

void write_report(const Job& job, const std::string& out) {
  std::vector<std::string> unread;
  const std::string page = report::page(job, unread);
  write_output(job, out, page);
  print_line(fmt::format("wrote {} ({})", out, bytes_text(page.size())));
  check_history(job);
  if (!unread.empty())
    throw Error("the report lacks {}: {}", counted(unread.size(), "layout"), unread.front());
}

}  // namespace bellows::cli
