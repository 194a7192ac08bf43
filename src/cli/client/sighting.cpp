#include "cli/client/sighting.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/check.hpp"
#include "cli/client/lost_end.hpp"
#include "cli/client/writer.hpp"
#include "ledger/members.hpp"
#include "net/standstill.hpp"
#include "node/presence.hpp"
#include "store/history/history_reader.hpp"
#include "store/history/segment.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kPatience = 1;
constexpr Seconds kStandstillPatience = 3;
constexpr int kMostCalls = 256;

void list_members(const wire::Record& record, wire::JobStatus& status) {
  std::map<NodeId, std::uint32_t> tiles;
  const wire::Layout& layout = record.layout();
  for (const std::uint32_t owner : layout.owners()) ++tiles[layout.nodes(static_cast<int>(owner))];
  for (const wire::Member& member : record.members()) {
    wire::NodeStatus& node = *status.add_nodes();
    *node.mutable_info() = member.info();
    node.set_state(member.has_deadline() ? "leaving" : member.working() ? "active" : "joining");
    node.set_tiles(tiles[member.info().id()]);
  }
}

wire::JobStatus piece_together(const store::Summary& history,
                               const std::optional<wire::Record>& record) {
  wire::JobStatus status;
  status.set_state(history.last_step || history.layout > 0 ? wire::RECOVERING : wire::STARTING);
  status.set_step(history.last_step.value_or(0));
  status.set_saved_step(history.saved.value_or(0));
  status.set_checkpoint_step(history.checkpoint);
  status.set_layout(history.layout);
  status.set_ledger_away(!record);
  // A ledger that was restored from an old copy is behind the history, and is not believed.
  if (!record || record->version() < history.version) return status;
  status.set_term(record->term());
  list_members(*record, status);
  return status;
}

std::string advice_on_silence(const Job& job) {
  const std::string cure = job.settings.etcd().empty()
                               ? fmt::format("start one with `bellows ledger {}`", job.name)
                               : "wait for it";
  return fmt::format("ask on that machine, and if the job has lost its ledger, {}", cure);
}

std::string note_on(const Job& job, const Sighting& sighting) {
  const wire::JobStatus& status = sighting.status;
  if (sighting.nodes_answer) return "no coordinator answers at the moment, but other nodes do";
  if (job.is_copy) {
    return fmt::format("nothing is running: this is a copy of {}; {} makes it a job of its own",
                       job.settings.home().path(), job.resume_command());
  }
  const bool awaits_nodes = status.state() == wire::STARTING && status.nodes().empty();
  if (awaits_nodes && !status.ledger_away()) return "no node has joined yet";
  if (const auto runner = node::Lookout(job.path / node::kRunnersFolder, job.settings).guess()) {
    return fmt::format("no node answers from here, but {} {} alive; {}", runner->who,
                       runner->is_alive ? "is" : "seems", advice_on_silence(job));
  }
  if (status.ledger_away() && job.was_submitted()) {
    return fmt::format("nothing is running: it waits in Slurm's queue, or else {} goes on with it",
                       job.resume_command());
  }
  if (status.ledger_away()) {
    return fmt::format("nothing is running: no coordinator or ledger answers; {} goes on with it",
                       job.resume_command());
  }
  return fmt::format("nothing is running but the ledger: no node answers; {} goes on with it",
                     job.resume_command());
}

/// Of the last coordinator, a few nodes, and the private ledger if that does not answer.
std::vector<std::string> addresses_of(const Job& job, const std::optional<wire::Record>& record) {
  std::vector<std::string> addresses;
  if (const auto head = store::read_head(*job.disk)) addresses.push_back(head->coordinator.address);
  if (record) {
    const int stride = 1 + record->members_size() / kMostCalls;
    for (int at = 0; at < record->members_size(); at += stride)
      addresses.push_back(record->members(at).info().address());
    return addresses;
  }
  for (const ledger::Member& member : ledger::read_members(job.folder.way()))
    addresses.push_back(member.client_url.substr(member.client_url.rfind('/') + 1));
  return addresses;
}

/// The file of a process that is paused on another machine may look just like a dead one's, and
/// find_runner() would remove it. So this comes first.
void refuse_if_paused(const Job& job, const std::optional<wire::Record>& record) {
  using Other = node::Lookout::Other;
  const auto runners = node::Lookout(job.folder.way() / node::kRunnersFolder, job.settings).look();
  if (runners.empty() || std::ranges::any_of(runners, &Other::is_alive)) return;
  const auto hidden = std::ranges::find_if(runners, &Other::is_in_doubt);
  if (hidden != runners.end())
    throw doubt_about(
        job, *hidden,
        "it does not answer from here, and locks do not hold between machines on this file system");
  if (const auto address = net::find_standstill(addresses_of(job, record), kStandstillPatience))
    throw doubt_about(job, runners.front(),
                      fmt::format("the job's port {} is open, but does not answer", *address));
}

}  // namespace

// The history is read in full only if its last batch tells of an end.
std::optional<wire::JobStatus> find_purged_end(const Job& job) {
  const auto segments = store::list_segments(*job.disk);
  if (segments.empty()) return std::nullopt;
  const auto last = store::last_batch(*job.disk, store::whole(*job.disk, segments.back().path()));
  const auto has = [&](const char* text) { return last->lines.find(text) != std::string::npos; };
  if (!last || !(has(R"("event":"failed")") || has(R"("event":"finished")"))) return std::nullopt;
  return find_lost_verdict(job);
}

Sighting look_at(const Job& job, CoordinatorClient& coordinator) {
  if (auto status = coordinator.status(kPatience)) {
    return {.status = *status, .nodes_answer = !has_ended(*status)};
  }
  const auto record = coordinator.was_ledger_away() ? std::nullopt : coordinator.read_record();
  const bool nodes_answer = record && coordinator.any_member_answers(*record);
  if (const auto end = nodes_answer ? std::nullopt : find_purged_end(job)) return {.status = *end};
  Sighting sighting{piece_together(store::summarise(*job.disk), record), "", nodes_answer};
  sighting.note = note_on(job, sighting);
  return sighting;
}

void refuse_if_running(const Job& job, CoordinatorClient& coordinator, std::string_view refusal) {
  if (job.final_status()) return;
  if (coordinator.glance()) throw Error("{}", refusal);
  const auto record = coordinator.read_record();
  if (record && coordinator.any_member_answers(*record)) throw Error("{}", refusal);
  refuse_if_paused(job, record);
  if (const auto runner = find_runner(job)) {
    throw Error("{} is still running, though no node answers from here: {}; {}", job.name, *runner,
                advice_on_silence(job));
  }
}

}  // namespace bellows::cli
