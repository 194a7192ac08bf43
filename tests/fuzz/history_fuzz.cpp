// The history's segments. In the input, NUL starts the next segment, and \1 closes a batch with a
// true checksum. Whatever is there, a successor can seal it, and readers see the same before the
// seal.

#include "fuzz/target.hpp"
#include "store/history_reader.hpp"
#include "store/segment.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {
namespace {

// Hundreds of empty batches would reach nothing new, and take most of the time.
constexpr int kMaxBatches = 2;

void write_segment(store::Disk::Writer& file, std::string_view text) {
  for (int batch = 0; batch < kMaxBatches; ++batch) {
    const std::size_t end = text.find('\1');
    if (end == std::string_view::npos) break;
    file.append(store::close_batch(Bytes(text.substr(0, end)), {.last_step = end}));
    text.remove_prefix(end + 1);
  }
  file.append(text);
}

std::vector<Bytes> read_lines(store::Disk& disk) {
  std::vector<Bytes> lines;
  store::HistoryReader(disk).read_new([&](std::string_view line) { lines.emplace_back(line); });
  return lines;
}

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes event = R"({"t":1.5,"event":"output","step":3,"nodes":2,"text":"\u00e9"})"
                      "\n";
  const Bytes first = store::header_line({"a", {}}) + '\1' + event + '\1';
  const Bytes second = store::header_line({"b", {store::Segment{1, 0, 1}.path(), 200}}) + '\1';
  return {first, first + '\0' + second + store::close_batch(event, {.saved = 1})};
}

void decode(std::string_view input) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  const bool with_takeover = input.size() % 16 == 0;  // It decodes everything several times more.
  std::uint64_t term = 1;
  for (; term <= 3 && !input.empty(); ++term) {
    const std::string_view text = input.substr(0, input.find('\0'));
    write_segment(*disk->create(store::Segment{term, 0, 1}.path()), text);
    input.remove_prefix(std::min(text.size() + 1, input.size()));
  }
  const auto lines = read_lines(*disk);
  for (const Bytes& line : lines) {
    const auto event = store::parse_event(line);
    BELLOWS_CHECK(!event || store::parse_event(store::event_json(*event)));
  }
  if (!with_takeover) return;
  store::read_head(*disk);
  const store::Summary summary = store::summarise(*disk);
  const auto successor = store::open_history(disk, {term, {1}});
  BELLOWS_CHECK(successor->inherited() == store::summarise(*disk));
  // While the newest segment has no header, readers hold back the batch before it.
  if (!store::last_batch(*disk, store::whole(*disk, store::Segment{term - 1, 0, 1}.path()))) return;
  BELLOWS_CHECK(successor->inherited() == summary && read_lines(*disk) == lines);
}

}  // namespace bellows::fuzz
