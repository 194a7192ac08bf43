#include "protocol/core/write_request.hpp"

#include <fmt/core.h>

#include <utility>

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

}  // namespace bellows::protocol
