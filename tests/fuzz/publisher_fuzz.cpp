// A publisher, on a history with any events and on any note of its progress. In the input, NUL
// parts the two. Whatever they say, it changes nothing outside its own folders.

#include "fuzz/target.hpp"
#include "store/disk/files.hpp"
#include "store/history/segment.hpp"
#include "store/publish/inspection.hpp"
#include "store/publish/publisher.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  const Bytes events =
      R"({"t":1,"event":"append","step":1,"bytes":2,"file":"a/log","data":"aGk="})"
      "\n"
      R"({"t":1,"event":"replace","step":2,"bytes":1,"source":"staged/2-7","file":"b","crc32":"0"})"
      "\n"
      R"({"t":1,"event":"replace","step":3,"bytes":2,"file":"b","data":"aGk="})"
      "\n"
      R"({"t":1,"event":"amended","step":2})"
      "\n";
  const Bytes note =
      store::without_checksum(store::encode({.logs = {{"a/log", {1}}}}), store::kProgressFile);
  return {events, events + '\0' + note};
}

void decode(std::string_view input) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  const std::string_view events = input.substr(0, input.find('\0'));
  const Bytes segment = store::close_batch(store::header_line({}), {}) +
                        store::close_batch(Bytes(events), {}) + Bytes(store::kVoucher);
  const std::string path = store::Segment{1, 0, 1}.path();
  disk->create(path)->append(segment);
  disk->create("staged/2-7")->append("x");
  input.remove_prefix(std::min(events.size() + 1, input.size()));
  disk->create(store::kProgressFile)
      ->append(store::with_checksum(Bytes(input), store::kProgressFile));

  store::inspect_files(*disk, {.is_restored = true});
  store::Publisher(disk, 1).catch_up();
  store::Publisher(disk, 1).mend_restored();
  BELLOWS_CHECK(store::read_file(*disk, path) == segment);
  for (const std::string& name : disk->list(""))
    BELLOWS_CHECK(name == "events" || name == "files" || name == "staged" ||
                  name == "superseded-files");
}

}  // namespace bellows::fuzz
