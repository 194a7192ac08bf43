// settings.json, which people edit: whatever is accepted can be written and read back unchanged.

#include "fuzz/target.hpp"
#include "store/settings.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  wire::Settings settings;
  settings.set_job_id("job");
  settings.add_command("/bin/heat");
  settings.add_etcd("http://etcd:2379");
  settings.set_nodes(4);
  settings.set_save_every(2);
  settings.set_failure_timeout_s(2.5);
  auto& schema = *settings.mutable_schema();
  schema.add_extent(100);
  schema.add_periodic(true);
  schema.add_tiles(7);
  schema.add_fields()->set_name("u");
  schema.mutable_fields(0)->set_element_bytes(4);
  testing::FakeDisk disk;
  store::write_settings(disk, settings);
  const Bytes text = disk.contents("settings.json");
  return {text, "{" + text.substr(text.find(',') + 1)};  // With and without its checksum.
}

void decode(std::string_view input) {
  testing::FakeDisk disk;
  disk.create("settings.json")->append(input);
  const wire::Settings settings = store::read_settings(disk).value();
  store::write_settings(disk, settings);
  BELLOWS_CHECK(store::read_settings(disk)->SerializeAsString() == settings.SerializeAsString());
}

}  // namespace bellows::fuzz
