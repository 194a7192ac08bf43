#include "hdf5/export.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <variant>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/destination.hpp"
#include "cli/client/foreign_parts.hpp"
#include "cli/client/lost_end.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/commands/export_writers.hpp"
#include "cli/os/process.hpp"
#include "cli/show/text.hpp"
#include "grid/schema.hpp"
#include "grid/tile/parcels.hpp"
#include "grid/transit.hpp"
#include "node/machine.hpp"
#include "node/presence.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/aside.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/history/history.hpp"
#include "store/snapshot/seal.hpp"
#include "store/snapshot/xdmf.hpp"
#include "wire/trail.pb.h"

namespace bellows::cli {
namespace {

class WatchedReader : public store::CheckpointReader {
 public:
  explicit WatchedReader(std::unique_ptr<store::CheckpointReader> reader)
      : reader_(std::move(reader)) {}

  const wire::Manifest& manifest() const override { return reader_->manifest(); }

  std::vector<grid::PackedField> read(TileId tile) override { return reader_->read(tile); }

  SharedBytes read_field(TileId tile, int field) override {
    try {
      return reader_->read_field(tile, field);
    } catch (const Damage&) {
      met_damage_ = true;
      throw;
    } catch (const Error&) {
      failed_ = true;
      throw;
    }
  }

  bool met_damage() const { return met_damage_; }
  bool failed() const { return failed_; }

 private:
  std::unique_ptr<store::CheckpointReader> reader_;
  std::atomic<bool> met_damage_ = false;
  std::atomic<bool> failed_ = false;
};

/// More would only queue at the disk, and each holds a row of tiles.
unsigned writing_threads() {
  constexpr unsigned kMost = 16;
  return std::min(node::usable_cores(), kMost);
}

/// A disk that fails says nothing about the checkpoint, so an older one must not take its place.
Error unreadable(const std::string& name, std::string_view why) {
  return Error("{}; try again, or to export an older checkpoint, move checkpoints/{} aside", why,
               name);
}

bool has_things_in_transit(const wire::Manifest& manifest) {
  wire::Trail trail;
  return trail.ParseFromString(manifest.cursor().trail()) && trail.awaits_delivery();
}

/// A phase that sums over members, or accumulates, takes several supersteps. Between them its field
/// has values that the program never sees.
struct PartlySummed {
  std::string field;
};

/// Among the `chosen` fields, or if there are none, among all.
std::optional<PartlySummed> find_partly_summed(store::CheckpointReader& checkpoint,
                                               const std::vector<std::uint32_t>& chosen) {
  if (!has_things_in_transit(checkpoint.manifest())) return std::nullopt;
  const wire::Schema& schema = checkpoint.manifest().schema();
  const TileId tiles = grid::tiling_of(schema).tile_count();
  for (TileId tile = 0; tile < tiles; ++tile) {
    const auto transit = checkpoint.read_field(tile, static_cast<int>(grid::transit_of(schema)));
    for (int field = 0; field < schema.fields_size(); ++field) {
      const bool is_chosen = chosen.empty() || std::ranges::count(chosen, field) > 0;
      if (is_chosen && !schema.fields(field).per_tile() &&
          grid::has_terms_in_transit(std::as_bytes(std::span(*transit)), field))
        return PartlySummed{schema.fields(field).name()};
    }
  }
  return std::nullopt;
}

/// Gives the fraction that other processes wrote.
std::variant<double, Damage, PartlySummed> try_export(const store::Checkpoints& checkpoints,
                                                      const std::string& name,
                                                      const std::string& out,
                                                      const hdf5::ExportOptions& options) {
  std::optional<WatchedReader> reader;
  try {
    const auto held = checkpoints.hold(name);
    reader.emplace(checkpoints.open(name));
    if (auto partly = find_partly_summed(*reader, options.fields)) return std::move(*partly);
    return hdf5::export_checkpoint(*reader, out, options);
  } catch (const Error& error) {
    if (reader && reader->met_damage()) {
      checkpoints.doubt(name);
      return Damage("{}", error.what());
    }
    if (reader && !reader->failed()) throw;
    // The job may have deleted it just before it was held.
    if (!checkpoints.is_whole(name)) return Damage("{}", error.what());
    throw unreadable(name, error.what());
  }
}

std::vector<std::uint32_t> fields_named(const Job& job, const std::vector<std::string>& wanted) {
  std::vector<std::string> names;
  for (const wire::FieldSchema& field : job.settings.schema().fields())
    names.push_back(field.name());
  std::vector<std::uint32_t> fields;
  for (const std::string& name : wanted) {
    const auto field = static_cast<std::uint32_t>(std::ranges::find(names, name) - names.begin());
    if (field == names.size() || name == grid::kTransitName) {
      std::erase(names, grid::kTransitName);
      throw Error("{} has no field '{}'; choose among {}", job.name, name, fmt::join(names, ","));
    }
    if (std::ranges::count(fields, field) == 0) fields.push_back(field);
  }
  return fields;
}

std::optional<std::uint32_t> checked_member(const Job& job, std::optional<std::uint32_t> member) {
  const std::uint32_t members = job.settings.schema().members();
  if (!member || *member < members) return member;
  if (members == 0) throw Error("{} has no members; leave out --member", job.name);
  throw Error("{} has no member {}; choose from 0 to {}", job.name, *member, members - 1);
}

bool is_inside_iteration(const wire::Manifest& manifest) {
  return manifest.cursor().inside_iteration();
}

/// By the signs in JOB, which need no answer from anyone.
bool seems_to_run(const Job& job) {
  return !job.is_copy && !job.final_status() &&
         node::Lookout(job.folder.way() / node::kRunnersFolder, job.settings).guess();
}

/// The job aims for the end of an iteration, but can miss it if it has to begin a checkpoint anew.
/// Gives what kept it from asking a job that seems to run.
std::optional<std::string> checkpoint_if_running(const Job& job, bool anywhere) {
  CoordinatorClient coordinator(job);
  wire::Request request;
  request.mutable_checkpoint()->set_between_iterations(!anywhere);
  for (Seconds heard_at = steady_seconds();;) {
    const Sighting sighting = look_at(job, coordinator);
    if (!sighting.nodes_answer) {
      if (!seems_to_run(job)) return std::nullopt;
      if (steady_seconds() > heard_at + coordinator.recovery_patience()) return sighting.note;
      continue;
    }
    const auto reply = coordinator.request(request);
    if (!reply) return std::nullopt;
    heard_at = steady_seconds();
    const auto has_missed = [&](const wire::Manifest& manifest) {
      return manifest.cursor().step() == reply->step() &&
             (anywhere ? has_things_in_transit(manifest) : is_inside_iteration(manifest));
    };
    if (std::ranges::none_of(store::Checkpoints(job.disk).list().manifests, has_missed))
      return std::nullopt;
  }
}

void add_doubts(const std::optional<wire::JobStatus>& end, const wire::Manifest& exported,
                std::vector<std::string>& warnings) {
  if (!end) return;
  if (end->state() == wire::FINISHED && !exported.cursor().finished())
    warnings.emplace_back("this is not the final state, which is not on disk");
  if (end->cause() == wire::IN_DOUBT) warnings.push_back(end->outcome());
  if (!end->disputes().empty())
    warnings.emplace_back("two nodes have computed different results, and that is not settled");
}

/// A script must not take an older step for the newest, so that is an error. Damage to a still
/// older one takes nothing from the export.
void tell_of_trouble(const wire::Manifest& exported, const std::vector<std::string>& damage,
                     bool has_met_damage, std::vector<std::string> warnings) {
  // Of a manifest, it begins with the path, and checkpoints' names sort by step.
  const auto is_newer = [&](const std::string& line) {
    return line > "checkpoints/" + exported.name();
  };
  warnings.insert(warnings.begin(), damage.begin(), damage.end());
  if (has_met_damage || std::ranges::any_of(damage, is_newer)) {
    throw Error("the export is of step {}, since a newer checkpoint is damaged: {}",
                exported.cursor().step(), fmt::join(warnings, "; "));
  }
  for (const std::string& line : warnings) complain("warning: " + line);
}

/// The export takes the place of what is there, so that must be a plain file, and no job's.
std::string destination_of(const Job& job, const std::string& out) {
  namespace fs = std::filesystem;
  if (out.empty()) return out;
  const fs::path named = fs::absolute(out);
  const fs::path file = follow_own_links(named);
  if (file != named) store::check_safe_path(named);
  std::error_code absent;
  for (const fs::path& one : {file, fs::path(file).replace_extension(".xdmf")}) {
    refuse_file_of_a_job(job, one);
    if (is_own_special_file(one) && !fs::is_directory(one, absent))
      throw Error("cannot export to {}: {} is not a plain file", out, one.native());
  }
  return file == named ? out : file.native();
}

/// A copy has its original's identity, and the oldest jobs have none.
std::string maker_of(const Job& job) {
  const wire::Settings& own = job.settings;
  const std::string& home = job.is_copy ? job.path.native() : own.home().path();
  return fmt::format("{:x}-{}", hash_bytes(home),
                     own.identity().empty() ? own.job_id() : own.identity());
}

/// Any other file may be the only one of its kind, such as another job's input.
void spare_other_files(const Job& job, const std::filesystem::path& file) {
  namespace fs = std::filesystem;
  const auto has_bytes = [](const fs::path& path) {
    std::error_code absent;
    return fs::is_regular_file(fs::symlink_status(path, absent)) && !fs::is_empty(path, absent);
  };
  const auto refusal = [&](const fs::path& path) {
    return Error("{} is not as an export of {} left it; choose another name, or pass --replace",
                 path.native(), job.name);
  };
  const fs::path index = fs::path(file).replace_extension(".xdmf");
  if (file.empty() || file == index) return;  // That is refused as a name.
  const auto disk = store::posix_disk(fs::absolute(file).parent_path());
  const std::string name = file.filename();
  const auto sealer =
      has_bytes(file) ? store::sealer_of(*disk, name, maker_of(job)) : store::Sealer::kSame;
  if (sealer == store::Sealer::kOther) throw refusal(file);
  if (has_bytes(index) && !store::is_xdmf_of_one(store::read_text(*disk, index.filename())))
    throw refusal(index);
  if (sealer == store::Sealer::kSame) return;
  complain(fmt::format("warning: {} is of an earlier job in that folder, and is kept as {}",
                       file.native(), store::keep_aside(*disk, name, 0, name + ".earlier")));
}

/// Both must outlive it.
hdf5::ExportOptions how_to_export(const Job& job, const ExportOptions& options) {
  return {
      .fields = fields_named(job, options.fields),
      .member = checked_member(job, options.member),
      .threads = writing_threads(),
      .invite = [&](const auto& folder) { return invite_writers(job, folder, options.launcher); },
      .is_interrupted = [] { return stop_signal() != 0; },
      .maker = maker_of(job)};
}

}  // namespace

void export_job(const Job& job, const std::string& out, const ExportOptions& options) {
  const std::string file = destination_of(job, out);
  const bool anywhere = options.anywhere;
  const hdf5::ExportOptions how = how_to_export(job, options);
  refuse_foreign_checkpoints(job);
  if (const auto what = find_later_program(job)) throw Error("{}", *what);
  if (!options.replaces) spare_other_files(job, file);
  const std::optional<std::string> silence = checkpoint_if_running(job, anywhere);
  catch_stop_signals();  // Writers go on until the export's folder is removed.
  auto end = store::read_final_status(*job.disk);  // Not after OUT has been replaced.
  if (!end && !seems_to_run(job)) end = find_lost_verdict(job);
  const Step told = job.reported_checkpoint();  // Before the listing, as the job may go on.
  const store::Checkpoints checkpoints(job.disk);
  auto [manifests, damage, failures] = checkpoints.list();
  std::erase_if(manifests, [&](const auto& manifest) { return job.has_disowned(manifest); });
  const Step newest = manifests.empty() ? 0 : manifests.front().cursor().step();
  std::vector<std::string> warnings;
  if (!anywhere && std::erase_if(manifests, is_inside_iteration) > 0) {
    if (manifests.empty()) {
      throw Error(
          "{} has no checkpoint between two iterations; resume it and export it as it runs, "
          "or take step {} as it is with --anywhere",
          job.name, newest);
    }
    if (manifests.front().cursor().step() < newest)
      warnings.push_back(fmt::format("passed over step {}, which is inside an iteration", newest));
  }
  bool has_met_damage = false;
  std::optional<std::string> unfinished_sum;
  for (const wire::Manifest& manifest : manifests) {
    if (const auto newer = failures.upper_bound(manifest.name()); newer != failures.end())
      throw unreadable(newer->first, newer->second);
    const auto outcome = try_export(checkpoints, manifest.name(), file, how);
    if (const auto* found = std::get_if<Damage>(&outcome)) {
      damage.emplace_back(found->what());
      has_met_damage = true;
      continue;
    }
    if (const auto* partly = std::get_if<PartlySummed>(&outcome)) {
      const std::string what = fmt::format("step {}, where '{}' is only partly summed",
                                           manifest.cursor().step(), partly->field);
      warnings.push_back("passed over " + what);
      if (!unfinished_sum) unfinished_sum = what;
      continue;
    }
    print_line(fmt::format("wrote step {} to {}", manifest.cursor().step(), out));
    if (const double by_others = std::get<double>(outcome); by_others > 0)
      print_line(fmt::format("other processes wrote {:.0f}% of it", 100 * by_others));
    add_doubts(end, manifest, warnings);
    tell_of_trouble(manifest, damage, has_met_damage, warnings);
    if (told > newest) {
      throw Error("the export is of step {}, since the checkpoint of step {} is missing",
                  manifest.cursor().step(), told);
    }
    if (silence)
      throw Error("the job may be beyond step {}: {}", manifest.cursor().step(), *silence);
    return;
  }
  if (!failures.empty()) throw Error("{}", failures.rbegin()->second);
  if (unfinished_sum) {
    throw Error("{} stands at {}; resume it and export it as it runs, or choose other --fields",
                job.name, *unfinished_sum);
  }
  if (silence) throw Error("{} has no checkpoint to export: {}", job.name, *silence);
  if (damage.empty()) throw Error("{} has no checkpoint to export, and is not running", job.name);
  throw Error("no checkpoint verifies: {}", damage.front());
}

void join_export(const Job& job, const std::string& folder) {
  hdf5::join_export(job.disk, folder, writing_threads());
}

}  // namespace bellows::cli
