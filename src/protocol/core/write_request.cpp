#include "protocol/core/write_request.hpp"

#include <fmt/core.h>

#include <cstdlib>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"

namespace bellows::protocol {
namespace {

constexpr const char* kFolder = "summons";
constexpr const char* kRequest = "summons/order";

std::string path_of_answer(const std::string& checkpoint, PartId part) {
  return fmt::format("{}/{}.{:016x}", kFolder, checkpoint, part);
}

std::vector<PartId> answered_parts(store::Disk& job, const std::string& checkpoint) {
  std::vector<PartId> parts;
  for (const std::string& file : job.list(kFolder)) {
    if (!file.starts_with(checkpoint + ".")) continue;
    const PartId part = std::strtoull(file.substr(checkpoint.size() + 1).c_str(), nullptr, 16);
    if (path_of_answer(checkpoint, part).ends_with(file)) parts.push_back(part);
  }
  return parts;
}

void write(store::Disk& job, const std::string& path, const Bytes& bytes) {
  store::replace_file(job, path, "new", store::with_checksum(bytes, path));
}

template <class Message>
std::optional<Message> read(store::Disk& job, const std::string& path) {
  auto bytes = store::read_file(job, path);
  if (!bytes) return std::nullopt;
  Message message;
  if (!message.ParseFromString(store::without_checksum(std::move(*bytes), path)))
    throw Damage("{} is damaged", path);
  return message;
}

}  // namespace

PartId requested_writer(const std::string& name) {
  return hash_bytes(name);
}

void post_write_request(store::Disk& job, const wire::Writing& request) {
  write(job, kRequest, request.SerializeAsString());
}

void remove_write_request(store::Disk& job) {
  job.remove(kFolder);
}

wire::Writing read_write_request(store::Disk& job) {
  return read<wire::Writing>(job, kRequest).value_or(wire::Writing());
}

void write_answer(store::Disk& job, const std::string& checkpoint, PartId part,
                  const wire::Holding& written) {
  write(job, path_of_answer(checkpoint, part), written.SerializeAsString());
}

std::optional<wire::Holding> read_answer(store::Disk& job, const std::string& checkpoint,
                                         PartId part) {
  return read<wire::Holding>(job, path_of_answer(checkpoint, part));
}

std::map<PartId, wire::Holding> read_answers(store::Disk& job, const std::string& checkpoint) {
  std::map<PartId, wire::Holding> answers;
  for (const PartId part : answered_parts(job, checkpoint)) {
    if (auto answer = read_answer(job, checkpoint, part)) answers[part] = std::move(*answer);
  }
  return answers;
}

void remove_answers(store::Disk& job, const std::string& checkpoint) {
  for (const PartId part : answered_parts(job, checkpoint))
    store::try_remove(job, path_of_answer(checkpoint, part));
}

wire::Manifest manifest_of_answers(const Context& context, const wire::Writing& request,
                                   const std::map<PartId, wire::Holding>& answers) {
  wire::Manifest manifest = manifest_of(context, request);
  const auto tile_count = static_cast<int>(context.tile_count());
  manifest.mutable_writer_of_tile()->Resize(tile_count, 0);
  for (const auto& extra : request.extras()) {
    if (!answers.contains(extra.part())) continue;
    const wire::Holding& answer = answers.at(extra.part());
    if (answer.has_cursor()) *manifest.mutable_cursor() = answer.cursor();
    if (!answer.list_units().empty()) manifest.mutable_list_units()->Resize(tile_count, 0);
    for (int nth = 0; nth < extra.tiles_size(); ++nth) {
      const auto tile = static_cast<int>(extra.tiles(nth));
      manifest.set_writer_of_tile(tile, manifest.writers_size());
      if (nth < answer.list_units_size()) manifest.set_list_units(tile, answer.list_units(nth));
    }
    manifest.add_writers(extra.part());
  }
  BELLOWS_CHECK(manifest.cursor().step() == request.step());
  manifest.set_told_step(request.step());
  return manifest;
}

}  // namespace bellows::protocol
