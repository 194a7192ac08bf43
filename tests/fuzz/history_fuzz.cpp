// The history's segments. In the input, NUL starts the next segment, and \1 closes a batch with a
// true checksum. Whatever is there, a successor can seal it, and the seal adds and drops nothing.

#include <algorithm>

#include "fuzz/target.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"
#include "store/history/segment.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {
namespace {

// Hundreds of empty batches would reach nothing new, and take most of the time.
constexpr int kMaxBatches = 3;

void write_segment(store::Disk::Writer& file, std::string_view text) {
  for (int batch = 0; batch < kMaxBatches; ++batch) {
    const std::size_t end = text.find('\1');
    if (end == std::string_view::npos) break;
    file.append(store::close_batch(Bytes(text.substr(0, end)), {.last_step = end}));
    text.remove_prefix(end + 1);
  }
  file.append(text);
}

std::vector<Bytes> read_lines(store::Disk& disk, store::Extent extent = store::Extent::kSettled) {
  std::vector<Bytes> lines;
  store::HistoryReader(disk, extent).read_new([&](std::string_view line) {
    lines.emplace_back(line);
  });
  return lines;
}

std::vector<Bytes> batches_of(store::Disk& disk, const store::Segment& segment) {
  std::vector<Bytes> batches;
  store::scan_batches(disk, store::whole(disk, segment.path()), 0, [&](const store::Batch& batch) {
    batches.push_back(batch.lines);
    return true;
  });
  return batches;
}

/// A header vouches for nothing, so what is held back ends with the last batch that is not one.
std::ptrdiff_t most_held_back(store::Disk& disk) {
  std::ptrdiff_t lines = 0;
  for (auto segments = store::list_segments(disk); !segments.empty(); segments.pop_back()) {
    const auto batches = batches_of(disk, segments.back());
    if (!batches.empty()) lines += std::ranges::count(batches.back(), '\n');
    if (batches.size() > 1) break;
  }
  return lines;
}

/// What a seal must leave: the history as if no segment had been begun after the last with a
/// header.
struct Settled {
  std::vector<Bytes> lines;
  store::Summary summary;
  bool is_comparable = true;  ///< With what readers show before the seal.
};

Settled settled(store::Disk& disk) {
  auto segments = store::list_segments(disk);
  const std::size_t begun = segments.size();
  while (!segments.empty() && batches_of(disk, segments.back()).empty()) segments.pop_back();
  testing::FakeDisk copy;
  for (const store::Segment& segment : segments) {
    copy.create(segment.path())->append(*store::read_file(disk, segment.path()));
  }
  // While the newest segment has no header, readers hold back the batch before it. If that batch is
  // a header, what they show instead may be something that no writer would have sealed off.
  const bool is_comparable =
      segments.size() == begun || segments.empty() || batches_of(disk, segments.back()).size() > 1;
  return {read_lines(copy, store::Extent::kWritten),
          store::summarise(copy, store::Extent::kWritten), is_comparable};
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
  const Settled expected = settled(*disk);
  if (expected.is_comparable) {
    const auto [shown, held] = std::ranges::mismatch(lines, expected.lines);
    BELLOWS_CHECK(shown == lines.end());
    BELLOWS_CHECK(expected.lines.end() - held <= most_held_back(*disk));
  }
  const auto successor = store::open_history(disk, {term, {1}});
  BELLOWS_CHECK(successor->inherited() == expected.summary);
  const std::vector<wire::Event> first(1);
  successor->append(first, false);
  auto all = expected.lines;
  all.push_back(store::event_json(first[0]));
  BELLOWS_CHECK(store::summarise(*disk) == expected.summary && read_lines(*disk) == all);
}

}  // namespace bellows::fuzz
