#include "store/history/event_json.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>

namespace bellows::store {
namespace {

TEST(EventJson, HasPlainNumbersAndMicroseconds) {
  wire::Event event;
  event.set_t(1799073435.1234564);
  event.set_event("step");
  event.set_step(0);
  event.set_nodes(4);
  event.set_bytes(UINT64_MAX);
  const std::string line =
      R"({"t":1799073435.123456,"event":"step","step":0,"nodes":4,"bytes":18446744073709551615})";
  EXPECT_EQ(event_json(event), line);
  EXPECT_EQ(event_json(parse_event(line).value()), line);
}

TEST(EventJson, AnyTextAndAnyNumberGiveOneValidLine) {
  EXPECT_TRUE(rc::check([](const std::string& text) {
    wire::Event event;
    event.set_event("output");
    event.set_text(text);
    event.set_estimate_s(text.size() % 2 == 0 ? NAN : INFINITY);
    const std::string line = event_json(event);
    RC_ASSERT(line.find('\n') == std::string::npos);
    RC_ASSERT(parse_event(line).has_value());
  }));
}

TEST(EventJson, KeepsUtf8AndReplacesTheRest) {
  wire::Event event;
  event.set_event("output");
  event.set_text("\"é\"\n\xff");
  EXPECT_EQ(parse_event(event_json(event)).value().text(), "\"é\"\n\uFFFD");
}

}  // namespace
}  // namespace bellows::store
