#include "store/history/output_digests.hpp"

#include <algorithm>
#include <string_view>

#include "base/hash.hpp"
#include "store/history/history_reader.hpp"
#include "wire/output.hpp"

namespace bellows::store {

WaitingDrafts OutputDigests::drafts_at(Step step) const {
  WaitingDrafts waiting = drafts;
  for (const wire::Event& event : draft_events) {
    if (event.step() <= step) waiting.include(event);
  }
  return waiting;
}

/// Not a staged file's `source`, which differs from run to run.
std::uint64_t digest_with(std::uint64_t digest, const wire::Event& output) {
  if (output.has_draft() && !wire::is_file_record(output)) return digest;
  for (const auto* part :
       {&output.event(), &output.text(), &output.file(), &output.data(), &output.crc32()})
    digest = hash_bytes(*part, digest);
  return output.has_value() ? hash_bytes(output.name() + json_number(output.value()), digest)
                            : digest;
}

OutputDigests read_output_digests(Disk& job) {
  OutputDigests found;
  auto& by_step = found.by_step;
  auto& draft_events = found.draft_events;
  HistoryReader(job).read_new([&](std::string_view line) {
    if (line.find(R"("event":"step")") != line.npos) return;  // Most lines, and slow to parse.
    wire::Event event = parse_event(line).value_or(wire::Event());
    const Step step = event.step();
    if (wire::is_output(event) && step > found.after) {
      by_step[step] = digest_with(by_step[step], event);
    } else if (takes_back(event)) {
      found.after = std::min(found.after, step);
      by_step.erase(by_step.upper_bound(step), by_step.end());
      std::erase_if(draft_events, [=](const wire::Event& one) { return one.step() > step; });
    } else if (event.event() == "checkpoint" || event.event() == "events_lost") {
      // A recovery may yet go to that checkpoint, and then nothing before it is logged again.
      found.after = std::max(found.after, step);
      by_step.erase(by_step.begin(), by_step.upper_bound(step));
      found.drafts = found.drafts_at(step);
      found.drafts.include(event);
      std::erase_if(draft_events, [=](const wire::Event& one) { return one.step() <= step; });
    }
    event.clear_data();
    if (event.has_draft() || takes_back(event)) draft_events.push_back(std::move(event));
  });
  return found;
}

}  // namespace bellows::store
