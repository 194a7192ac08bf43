#include "store/publish/progress.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "wire/output.hpp"

namespace bellows::store {

Bytes encode(const Progress& progress) {
  const nlohmann::json note{{"segment", progress.place.segment},
                            {"offset", progress.place.offset},
                            {"rewinds", progress.rewinds},
                            {"logs", progress.logs},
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
    progress.logs[name] = length.get_ref<const std::uint64_t&>();
  }
  return progress;
} catch (const Damage&) {
  return std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::optional<Progress> read_progress(Disk& job) {
  return decode_progress(read_file(job, kProgressFile).value_or(""));
}

}  // namespace bellows::store
