#include "ledger/members.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::ledger {

namespace fs = std::filesystem;

fs::path ledger_folder(const fs::path& job) {
  return job / "ledger";
}

std::vector<Member> read_members(const fs::path& job) {
  std::vector<Member> members;
  std::error_code error;
  for (fs::directory_iterator at(ledger_folder(job), error), end; !error && at != end;
       at.increment(error)) {
    if (at->path().extension() != ".json") continue;
    // The parser would let a failed read throw.
    constexpr std::size_t kMaxBytes = 4096;
    std::string text(kMaxBytes, '\0');
    text.resize(std::ifstream(at->path()).read(text.data(), kMaxBytes).gcount());
    auto json = nlohmann::json::parse(text, nullptr, false);
    if (!json.is_object() || !json["client_url"].is_string() || !json["peer_url"].is_string()) {
      continue;
    }
    members.push_back(
        {at->path().stem(), json["client_url"], json["peer_url"], json["may_move"] == true});
  }
  std::ranges::sort(members, {}, &Member::name);
  return members;
}

void publish_member(const fs::path& job, const Member& member) {
  const nlohmann::json json{{"client_url", member.client_url},
                            {"peer_url", member.peer_url},
                            {"may_move", member.may_move}};
  const std::string file = member.name + ".json";
  // Always of one length, so that on a full disk it can be written over the old one.
  const std::string text = fmt::format("{:<255}\n", json.dump());
  try {
    store::replace_file(*store::posix_disk(ledger_folder(job)), file, std::to_string(getpid()),
                        text);
  } catch (const Error&) {
    if (!(std::fstream(ledger_folder(job) / file) << text << std::flush)) throw;
  }
}

void remove_member(const fs::path& job, const std::string& name) {
  const auto folder = store::posix_disk(ledger_folder(job));
  folder->remove(name);
  folder->remove(name + ".json");
}

}  // namespace bellows::ledger
