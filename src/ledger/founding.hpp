#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

// etcd can replace a member only while most voters have their data. Once they have not, the ledger
// is founded anew and empty, and the nodes write it again. Members agree on that by empty files in
// JOB/ledger.
namespace bellows::ledger {

/// From when a member finds its data gone until it has been enrolled again. Neither throws.
void set_wiped(const std::filesystem::path& job, const std::string& name, bool is_wiped);
bool is_wiped(const std::filesystem::path& job, const std::string& name);

/// Zero for the first. A disk that fails shows no later one.
std::uint64_t last_founding(const std::filesystem::path& job);
/// False if another member has been quicker. Throws Error.
bool claim_founding(const std::filesystem::path& job, std::uint64_t founding);

/// For a data folder that etcd is about to fill. Throws Error.
void note_founding(const std::filesystem::path& data, std::uint64_t founding);
/// Whether that data is of a ledger that has been given up.
bool is_bygone(const std::filesystem::path& job, const std::filesystem::path& data);

}  // namespace bellows::ledger
