#include "store/publish/progress.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "wire/output.hpp"

namespace bellows::store {

Bytes encode(const Progress& progress) {
  auto lengths = nlohmann::json::object();
  auto crcs = nlohmann::json::object();
  for (const auto& [name, log] : progress.logs) {
    lengths[name] = log.length;
    if (log.crc) crcs[name] = *log.crc;
  }
  const nlohmann::json note{{"segment", progress.place.segment},
                            {"offset", progress.place.offset},
                            {"rewinds", progress.rewinds},
                            {"logs", lengths},
                            {"crcs", crcs},
                            {"step", progress.step},
                            {"owed", progress.owed},
                            {"refusal", progress.refusal}};
  return with_checksum(note.dump() + '\n', kProgressFile);
}

std::optional<Progress> decode_progress(Bytes bytes) try {
  const auto note = nlohmann::json::parse(without_checksum(std::move(bytes), kProgressFile));
  Progress progress;
  note.at("segment").get_to(progress.place.segment);
  progress.place.offset = note.at("offset").get_ref<const std::uint64_t&>();
  progress.rewinds = note.at("rewinds").get_ref<const std::uint64_t&>();
  note.at("refusal").get_to(progress.refusal);
  for (const auto& [name, length] : note.at("logs").items()) {
    if (!wire::flaw_of_file_name(name).empty()) return std::nullopt;
    progress.logs[name] = {length.get_ref<const std::uint64_t&>(), std::nullopt};
  }
  if (!note.contains("crcs")) return progress;
  for (auto& [name, log] : progress.logs) {
    if (note.at("crcs").contains(name))
      log.crc =
          static_cast<std::uint32_t>(note.at("crcs").at(name).get_ref<const std::uint64_t&>());
  }
  progress.step = note.at("step").get_ref<const std::uint64_t&>();
  note.at("owed").get_to(progress.owed);
  return progress;
} catch (const Damage&) {
  return std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::optional<Progress> read_progress(Disk& job) {
  return decode_progress(read_file(job, kProgressFile).value_or(""));
}

// If its place has been lost, the files have what the history lacks. They are kept so, unless the
// job logs those supersteps again.
bool fits(const Progress& progress, const FileRecords& records, Disk& job) {
  if (progress.place == FileRecords::Bookmark() || records.has_sought()) return true;
  if (records.end() < progress.place || progress.step == 0 ||
      summarise(job).last_step < progress.step || records.rewinds() != progress.rewinds)
    return false;
  bool is_repeated = false;
  records.for_each([&](const FileRecords::Entry& entry) {
    is_repeated |= entry.place > progress.place && entry.record.step() <= progress.step;
  });
  return !is_repeated && (records.has_lost_events() || !find_damage(job).empty());
}

}  // namespace bellows::store
