#include "cli/client/results.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/home.hpp"
#include "cli/client/program_files.hpp"
#include "cli/show/text.hpp"
#include "hdf5/array_file.hpp"
#include "node/presence.hpp"
#include "node/watchdog.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/disk/identity.hpp"
#include "store/disk/stamps.hpp"
#include "store/history/history_reader.hpp"
#include "store/snapshot/snapshots.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::cli {
namespace {

/// What JOB is to answer for, less what the history has given up already.
struct Results {
  std::map<std::string, wire::Event> snapshots;  ///< By file.
  std::map<std::string, Step> unfinished;        ///< Snapshots that were never reported.
  std::vector<store::HistoryDamage> damage;
  std::set<std::string> given_up;                 ///< Snapshots that were reported, and later lost.
  std::set<std::pair<std::string, Step>> frames;  ///< That movies lack.
  /// Snapshots that were moved aside, by file, with the number of the amendment that did so.
  std::map<std::string, std::pair<wire::Event, std::uint32_t>> superseded;
};

/// The snapshots that were being made at the newest checkpoint, and whose parts are not there. If
/// that cannot be read now, the job has its own ways to wait for it.
std::map<std::string, Step> find_unfinished(const Job& job) try {
  std::map<std::string, Step> files;
  for (const wire::Manifest& manifest : store::Checkpoints(job.disk).list().manifests) {
    if (job.has_disowned(manifest)) continue;
    for (const auto& snapshot : manifest.unfinished_snapshots()) {
      if (!store::Snapshots(job.disk).has_parts_of(snapshot.step()))
        files[snapshot.file()] = snapshot.step();
    }
    break;
  }
  return files;
} catch (const Error&) {
  return {};
}

/// Adds the snapshots that the history reports, and removes whatever it gives up.
Results apply_history(const Job& job, Results results) {
  // What the earlier program made beyond its checkpoint is no longer the job's.
  std::uint32_t amendments = 0;
  std::map<std::string, wire::Event> lost;  // The user may yet bring them back.
  const auto amend = [&](Step from, std::uint32_t number) {
    amendments = std::max(amendments + 1, number);
    const auto supersede = [&](const auto& file) {
      const bool is_beyond = from == 0 || file.second.step() > from;
      if (is_beyond) results.superseded[file.first] = {file.second, amendments};
      return is_beyond;
    };
    std::erase_if(lost, supersede);
    std::erase_if(results.snapshots, supersede);
  };
  store::HistoryReader(*job.disk, store::Extent::kWritten).read_new([&](std::string_view line) {
    node::watchdog::note_sign_of_life();
    if (line.find(R"("event":"step")") != line.npos) return;  // Most lines, and slow to parse.
    const wire::Event event = store::parse_event(line).value_or(wire::Event());
    if (event.event() == "snapshot") {
      results.snapshots[event.file()] = event;
      results.given_up.erase(event.file());
      results.superseded.erase(event.file());
      lost.erase(event.file());
    }
    if (event.event() == "snapshot_lost" && results.snapshots.contains(event.file())) {
      lost.insert(results.snapshots.extract(event.file()));
      results.given_up.insert(event.file());
    }
    if (event.event() == "snapshot_lost") results.frames.emplace(event.file(), event.step());
    if (event.event().starts_with("snapshot")) results.unfinished.erase(event.file());
    if (event.event() == "amended") amend(event.step(), event.amendments());
    if (event.event() == "events_lost")
      std::erase(results.damage, store::HistoryDamage{event.file(), event.bytes()});
  });
  if (job.has_untold_amendment()) amend(job.settings.amended_step(), job.settings.amendments());
  return results;
}

/// A snapshot of lists or structs has no frame, and nor has one that the user has spoilt.
bool is_owed_frame(const Job& job, const std::string& snapshot) try {
  const auto file = hdf5::open_hdf5(job.folder.way() / snapshot);
  return std::ranges::any_of(job.settings.schema().fields(), [&](const wire::FieldSchema& field) {
    return store::xdmf_can_show(field) && file->has(field.name());
  });
} catch (const Error&) {
  return false;
}

std::string series_of(const std::string& file) {
  return file.substr(0, file.rfind('/'));
}

std::string movie_beside(const std::string& snapshot) {
  return series_of(snapshot) + "/movie.xdmf";
}

/// Frames are only ever added, so a movie that is absent, cut short, or was copied before its
/// snapshots would lack them for good.
std::set<std::pair<std::string, Step>> find_missing_frames(const Job& job, const Results& told) {
  std::map<std::string, std::map<Step, std::string>> files;  // By movie.
  for (const auto& [file, event] : told.snapshots) {
    if (event.has_bytes() && has_reported_size(job, event))
      files[movie_beside(file)][event.step()] = file;
  }
  std::set<std::pair<std::string, Step>> missing;
  for (const auto& [movie, snapshots] : files) {
    Bytes text = store::read_text(*job.disk, movie);
    if (text.find('\0') != Bytes::npos) text.clear();  // No viewer would open it.
    const auto shown = store::xdmf_steps(text);
    for (const auto& [step, file] : snapshots) {
      node::watchdog::note_sign_of_life();
      // A user may have deleted the movie, and the job then begun another.
      const bool is_past_end = shown.empty() || step > *shown.rbegin();
      if (is_past_end && !told.frames.contains({movie, step}) && is_owed_frame(job, file))
        missing.emplace(movie, step);
    }
  }
  return missing;
}

/// But for those that lack frames, which are reported for that, or were given up.
std::set<std::string> find_changed_movies(const Job& job, const Results& missing) {
  const Results told = apply_history(job, {.frames = missing.frames});
  std::set<std::string> movies;
  for (const auto& [file, event] : told.snapshots) movies.insert(movie_beside(file));
  for (const auto& [movie, step] : told.frames) movies.erase(movie);
  std::erase_if(movies, [&](const std::string& movie) {
    const Bytes text = store::read_text(*job.disk, movie);
    return text.empty() || store::xdmf_is_unchanged(text);
  });
  return movies;
}

bool is_link(const Job& job, const std::string& path) {
  std::error_code absent;
  return std::filesystem::is_symlink(job.folder.way() / path, absent);
}

/// A restore leaves such a series as it was.
bool is_behind_link(const Job& job, const std::string& series) {
  return is_link(job, "snapshots") || is_link(job, series);
}

/// Whether its stamp names an amendment of this job that the settings do not know.
bool is_later_programs(const Job& job, const std::string& file) {
  node::watchdog::note_sign_of_life();
  const std::string stamp = dynamic_cast<store::Stamps&>(*job.disk).stamp_of(file);
  return !stamp.empty() && store::has_branched_off(stamp, job.settings.identity());
}

/// Whether a later run has written another snapshot in the place of that one. A stamp only spares
/// reading it.
bool is_anothers(const Job& job, const wire::Event& snapshot) {
  const std::string stamp = dynamic_cast<store::Stamps&>(*job.disk).stamp_of(snapshot.file());
  if (!stamp.empty()) return is_later_programs(job, snapshot.file());
  return snapshot.has_crc32() && !has_reported_crc(job, snapshot);
}

Results find_missing(const Job& job) {
  Results missing = apply_history(
      job, {.unfinished = find_unfinished(job), .damage = store::find_damage(*job.disk)});
  missing.frames = find_missing_frames(job, missing);
  const bool is_restored = may_be_restored(job);
  std::erase_if(missing.snapshots, [&](const auto& reported) {
    const auto& [file, event] = reported;
    return has_reported_size(job, event) &&
           !(is_restored && is_behind_link(job, series_of(file)) && is_anothers(job, event));
  });
  std::erase_if(missing.unfinished,
                [&](const auto& file) { return job.disk->size(file.first) > 0U; });
  return missing;
}

/// Empty if nothing is missing.
std::string describe(const Results& missing) {
  std::vector<std::string> parts;
  if (!missing.snapshots.empty()) {
    parts.push_back(fmt::format(
        "{} that the job reported, up to {}, cannot be found with the reported size",
        counted(missing.snapshots.size(), "snapshot"), missing.snapshots.rbegin()->first));
  }
  if (!missing.unfinished.empty()) {
    parts.push_back(fmt::format("{} that the job was making, up to {}, cannot be found",
                                counted(missing.unfinished.size(), "snapshot"),
                                missing.unfinished.rbegin()->first));
  }
  if (!missing.frames.empty()) {
    parts.push_back(fmt::format("{} lacks the frame of step {}", missing.frames.begin()->first,
                                missing.frames.begin()->second));
  }
  if (!missing.damage.empty()) {
    parts.push_back("some of the job's events and output are missing: " +
                    missing.damage.front().sentence());
  }
  return fmt::format("{}", fmt::join(parts, ", and "));
}

/// A snapshot that the user has compressed or annotated still opens. One that is cut short does
/// not.
bool is_damaged(const Job& job, const std::string& file) {
  if (!job.disk->size(file)) return false;
  job.disk->read(file, 0, 1);  // Throws if it is the disk that fails.
  try {
    hdf5::open_hdf5(job.folder.way() / file);
    return false;
  } catch (const Error&) {
    return true;
  }
}

void take_out(const Job& job, const std::string& file, const std::string& place) {
  node::watchdog::note_sign_of_life();
  store::Snapshots(job.disk).drop_frame(file, std::stoull(file.substr(file.rfind('/') + 1)));
  const bool is_new = job.disk->create(place) != nullptr;  // For the folders above it.
  const std::string moved = store::Snapshots(job.disk).move_aside(file, place);
  store::sync_path(*job.disk, moved);
  if (is_new && moved != place) job.disk->remove(place);
}

/// Whether `file` is only a way to `place`, by a link of its own or of a folder above it.
bool leads_to(const Job& job, const std::string& file, const std::string& place) {
  std::error_code absent;
  const std::filesystem::path to = job.folder.way() / place;
  return std::filesystem::canonical(job.folder.way() / file, absent) ==
         std::filesystem::canonical(to.parent_path(), absent) / to.filename();
}

std::string superseded_place(const Job& job, const std::string& file, std::uint32_t amendment) {
  return store::Snapshots(job.disk).superseded_folder(amendment) + file.substr(file.find('/'));
}

bool is_among(const Job& job, const std::string& folder, const std::set<std::string>& series) {
  return std::ranges::any_of(series, [&](const std::string& other) {
    std::error_code gone;
    return std::filesystem::equivalent(job.folder.way() / folder, job.folder.way() / other, gone);
  });
}

/// Snapshots behind a link that a later program wrote, or that are unreported, from `first` on.
struct Later {
  std::vector<std::string> own;
  /// In a series of which the job has reported nothing, and which so may be another job's.
  std::vector<std::string> doubtful;
};

Later find_later_snapshots(const Job& job, const Results& told, Step first) {
  std::set<std::string> own_series{"snapshots"};
  for (const auto& [file, event] : told.snapshots) own_series.insert(series_of(file));
  for (const auto& [file, event] : told.superseded) own_series.insert(series_of(file));
  for (const std::string& file : told.given_up) own_series.insert(series_of(file));
  const store::Snapshots snapshots(job.disk);
  std::vector<std::string> folders = snapshots.list_series();
  folders.emplace_back("snapshots");
  Later later;
  for (const std::string& folder : folders) {
    if (!is_behind_link(job, folder)) continue;
    const bool is_own = own_series.contains(folder);
    if (!is_own && is_among(job, folder, own_series)) continue;  // A second name.
    for (const std::string& entry : snapshots.list_from(folder, 0)) {
      const std::string file = fmt::format("{}/{}", folder, entry);
      const auto earlier = told.superseded.find(file);
      const bool is_known =
          earlier == told.superseded.end()
              ? told.snapshots.contains(file) || told.given_up.contains(file)
              : leads_to(job, file, superseded_place(job, file, earlier->second.second));
      if ((!is_known && std::stoull(entry) >= first) || is_later_programs(job, file))
        (is_own ? later.own : later.doubtful).push_back(file);
    }
  }
  return later;
}

Error doubt_about(const Job& job, const std::string& file) {
  return Error(
      "{}/{} is not the restored job's; move such snapshots and their movie away, or if they are "
      "another job's, give their link or folder a name with a dot",
      job.name, file);
}

/// Nobody resumes a finished job, so a series that it has not reported counts only by its stamps.
Later find_later_than_end(const Job& job) {
  const auto last = job.final_status();
  if (!last || last->state() != wire::FINISHED || !may_be_restored(job)) return {};
  if (job.is_copy && is_original_there(job)) return {};  // They are the original's, which went on.
  Later later = find_later_snapshots(job, apply_history(job, {}), last->step() + 1);
  std::erase_if(later.doubtful, [&](const auto& file) { return !is_later_programs(job, file); });
  return later;
}

void move_to_before_restore(const Job& job, const std::vector<std::string>& files) {
  const std::string aside = "snapshots/before-restore." + unique_name();
  for (const std::string& file : files) take_out(job, file, aside + file.substr(file.find('/')));
}

}  // namespace

ReportedSnapshots reported_snapshots(const Job& job) {
  Results results = apply_history(job, {});
  return {std::move(results.snapshots), std::move(results.given_up)};
}

// Formats before 3 reported no size. But a copy that runs out of room leaves empty files.
bool has_reported_size(const Job& job, const wire::Event& snapshot) {
  const auto size = job.disk->size(snapshot.file());
  return snapshot.has_bytes() ? size == snapshot.bytes() : size > 0U;
}

bool has_reported_crc(const Job& job, const wire::Event& snapshot) {
  const std::uint64_t size = job.disk->size(snapshot.file()).value_or(0);
  return store::crc_of(*job.disk, snapshot.file(), size, node::watchdog::note_sign_of_life) ==
         snapshot.crc32();
}

std::map<std::string, std::string> find_revived_snapshots(const Job& job) {
  // A program that runs, or was killed, may have made such a file again, and not yet reported it.
  const bool has_told_all = job.last_term() <= job.settings.bygone_term() || job.final_status();
  if (job.settings.amendments() == 0 || (!has_told_all && !may_be_restored(job))) return {};
  const auto unfinished = find_unfinished(job);  // The present program's, whatever their bytes.
  std::map<std::string, std::string> places;
  for (const auto& [file, told] : apply_history(job, {}).superseded) {
    const auto& [event, amendment] = told;
    if (unfinished.contains(file) || !has_reported_size(job, event) ||
        !has_reported_crc(job, event))
      continue;
    const std::string place = superseded_place(job, file, amendment);
    if (!leads_to(job, file, place)) places[file] = place;
  }
  return places;
}

void set_aside_revived_snapshots(const Job& job) {
  for (const auto& [file, place] : find_revived_snapshots(job)) take_out(job, file, place);
}

void set_aside_later_snapshots(const Job& job) {
  const auto checkpoints = store::Checkpoints(job.disk).list();
  Step first = 0;
  for (const wire::Manifest& manifest : checkpoints.manifests) {
    if (!job.has_disowned(manifest)) first = std::max<Step>(first, manifest.cursor().step() + 1);
  }
  const auto [own, doubtful] = find_later_snapshots(job, apply_history(job, {}), first);
  if (!checkpoints.failures.empty() && (!own.empty() || !doubtful.empty())) {
    throw Error("cannot tell which snapshots are later than the restored job ({}); try again",
                checkpoints.failures.begin()->second);
  }
  if (!doubtful.empty()) throw doubt_about(job, doubtful.front());
  if (is_link(job, "snapshots"))
    store::Snapshots(job.disk).drop_later_programs_parts(job.settings.amendments());
  move_to_before_restore(job, own);
}

std::vector<std::string> find_snapshots_beyond_end(const Job& job) {
  auto [files, doubtful] = find_later_than_end(job);
  files.insert(files.end(), doubtful.begin(), doubtful.end());
  return files;
}

void set_aside_snapshots_beyond_end(const Job& job) {
  const auto [own, doubtful] = find_later_than_end(job);
  if (!doubtful.empty()) throw doubt_about(job, doubtful.front());
  if (own.empty()) return;
  set_aside_revived_snapshots(job);  // Those have a place of their own.
  move_to_before_restore(job, find_later_than_end(job).own);
}

void refuse_foreign_series(const Job& job) {
  const std::vector<std::string> links = job.disk->list_elsewhere("snapshots");
  if (links.empty()) return;
  const Results told = apply_history(job, {.unfinished = find_unfinished(job)});
  std::set<std::string> own = told.given_up;
  for (const auto& [file, event] : told.snapshots) own.insert(file);
  for (const auto& [file, step] : told.unfinished) own.insert(file);
  for (const auto& [file, event] : told.superseded) own.insert(file);
  std::set<std::string> series;
  for (const std::string& file : own) series.insert(series_of(file));
  const store::Snapshots snapshots(job.disk);
  for (const std::string& folder : snapshots.list_series()) {
    if (std::ranges::count(links, folder.substr(folder.find('/') + 1)) == 0) continue;
    if (is_among(job, folder, series) || snapshots.list_from(folder, 0).empty()) continue;
    throw Error(
        "{0}/{1} leads to snapshots that this job has not reported, and they would be set aside as "
        "its own; remove that link, or give it a name with a dot",
        job.name, folder);
  }
}

std::vector<std::string> find_unreported_losses(const Job& job) {
  // A job that runs replaces its movies, and finishes its snapshots, as we look.
  const node::Lookout lookout(job.folder.way() / node::kRunnersFolder, job.settings);
  if (!job.is_copy && !job.final_status() && lookout.guess()) return {};
  const Results missing = find_missing(job);
  std::vector<std::string> lines{describe({.unfinished = missing.unfinished}),
                                 describe({.frames = missing.frames})};
  std::erase(lines, "");
  for (const std::string& movie : find_changed_movies(job, missing))
    lines.push_back(fmt::format("{} has changed since the job wrote it", movie));
  return lines;
}

std::optional<std::string> find_missing_results(const Job& job) {
  std::vector<std::string> parts{describe(find_missing(job)), describe_lost_files(job)};
  std::erase(parts, "");
  if (parts.empty()) return std::nullopt;
  return fmt::format(
      "{0}; the job will not make them again, so put them back in {1}, or if you moved or changed "
      "them yourself or can do without, run `bellows accept-losses {1}`",
      fmt::join(parts, ", and "), job.name);
}

void refuse_missing_results(const Job& job) {
  std::optional<std::string> refusal;
  try {
    refusal = find_missing_results(job);
  } catch (const Error& error) {
    throw Error("cannot tell whether the job's results are all there ({}); try again",
                error.what());
  }
  if (refusal) throw Error("{}", *refusal);
}

std::string give_up_missing_results(const Job& job) {
  const Results missing = find_missing(job);
  std::vector<wire::Event> events;
  const auto add = [&](const char* name, const std::string& file,
                       const std::string& why) -> wire::Event& {
    wire::Event& event = events.emplace_back();
    event.set_t(unix_seconds());
    event.set_event(name);
    event.set_file(file);
    event.set_why(why);
    return event;
  };
  auto steps = missing.unfinished;
  for (const auto& [file, snapshot] : missing.snapshots) steps[file] = snapshot.step();
  std::string sentence = describe(missing);
  std::vector<std::string> set_aside;
  for (const auto& [file, step] : steps) {
    if (is_damaged(job, file))
      set_aside.push_back(store::Snapshots(job.disk).set_aside_damaged(file, step));
    add("snapshot_lost", file,
        "it is no longer in JOB as it was written, and the user accepts that")
        .set_step(step);
  }
  for (const auto& [movie, step] : missing.frames)
    add("snapshot_lost", movie, "it lacks this frame, and the user accepts that").set_step(step);
  for (const auto& damage : missing.damage)
    add("events_lost", damage.path, damage.sentence()).set_bytes(damage.offset);
  if (!events.empty()) job.open_history()->append(events, true);
  if (set_aside.empty()) return sentence;
  return fmt::format("{}; renamed {} that cannot be opened, up to {}", sentence,
                     counted(set_aside.size(), "snapshot"), set_aside.back());
}

}  // namespace bellows::cli
