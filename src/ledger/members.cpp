#include "ledger/members.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/check.hpp"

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
    auto json = nlohmann::json::parse(std::ifstream(at->path()), nullptr, false);
    if (!json.is_object() || !json["client_url"].is_string() || !json["peer_url"].is_string()) {
      continue;
    }
    members.push_back({at->path().stem(), json["client_url"], json["peer_url"]});
  }
  std::ranges::sort(members, {}, &Member::name);
  return members;
}

void publish_member(const fs::path& job, const Member& member) {
  const fs::path path = ledger_folder(job) / (member.name + ".json");
  const fs::path draft = path.string() + ".draft";
  const std::string text =
      nlohmann::json{{"client_url", member.client_url}, {"peer_url", member.peer_url}}.dump() +
      "\n";
  const int file = open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  const bool published = file >= 0 && write(file, text.data(), text.size()) == std::ssize(text) &&
                         fsync(file) == 0 && std::rename(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  if (file >= 0) close(file);
  if (!published) throw Error("cannot write {}: {}", path.string(), std::strerror(cause));
}

}  // namespace bellows::ledger
