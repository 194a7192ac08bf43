#include "store/history/older_formats.hpp"

#include <cstdlib>
#include <string>
#include <string_view>

namespace bellows::store {
namespace {

// These are stored in old jobs, and must not follow any change to today's messages.
constexpr std::string_view kDisputeOpened = "; the job will not finish until that is settled";
constexpr std::string_view kDisputeSettled = "settled: ";
constexpr std::string_view kEventsLost = "some of the job's events and output are missing: ";
constexpr std::string_view kAfterByte = " is damaged or cut short after byte ";

}  // namespace

void upgrade(wire::Event& event) {
  if (event.has_serial() || event.event() != "warning") return;
  const std::string& why = event.why();
  if (why.ends_with(kDisputeOpened)) {
    event.set_is_settled(false);
    event.set_text(why.substr(0, why.size() - kDisputeOpened.size()));
  } else if (why.starts_with(kDisputeSettled)) {
    event.set_is_settled(true);
  } else if (const auto at = why.find(kAfterByte); why.starts_with(kEventsLost) && at != why.npos) {
    event.set_event("events_lost");
    event.set_file(why.substr(kEventsLost.size(), at - kEventsLost.size()));
    event.set_bytes(std::strtoull(&why[at + kAfterByte.size()], nullptr, 10));
  }
}

}  // namespace bellows::store
