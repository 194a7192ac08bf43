#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "ledger/etcd_program.hpp"

namespace bellows::ledger {

/// The command that starts that version of etcd with these flags, which are given by their names.
/// It adds those whose names differ between versions, and may write a file in `folder`.
/// Throws Error.
std::vector<std::string> etcd_command(const std::string& program,
                                      std::optional<EtcdVersion> version, nlohmann::json flags,
                                      const std::filesystem::path& folder);

}  // namespace bellows::ledger
