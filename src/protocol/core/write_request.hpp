#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/core/writings.hpp"
#include "store/disk/disk.hpp"
#include "wire/message.pb.h"

// The files by which a recovery orders a checkpoint from nodes that the network hides, and by which
// they answer. Each part is an extra of the write request.
namespace bellows::protocol {

/// By name, since a holder gets a new id each time that it tries to join again.
PartId requested_writer(const std::string& name);

/// An answer for this part says that some writer has found the disk full.
inline constexpr PartId kNoRoom = 0;

/// Replaces any earlier one.
void post_write_request(store::Disk& job, const wire::Writing& request);
void remove_write_request(store::Disk& job);
/// An empty one if there is none.
wire::Writing read_write_request(store::Disk& job);

/// Says that the part is durable, and what is in it.
void write_answer(store::Disk& job, const std::string& checkpoint, PartId part,
                  const wire::Holding& written);
std::optional<wire::Holding> read_answer(store::Disk& job, const std::string& checkpoint,
                                         PartId part);
std::map<PartId, wire::Holding> read_answers(store::Disk& job, const std::string& checkpoint);
void remove_answers(store::Disk& job, const std::string& checkpoint);

/// Of the request's extras that have answered, which must have every tile. This does not block.
wire::Manifest manifest_of_answers(const Context& context, const wire::Writing& request,
                                   const std::map<PartId, wire::Holding>& answers);

}  // namespace bellows::protocol
