// The plan of an export, with a true checksum to get past that check.

#include "fuzz/target.hpp"
#include "store/disk/files.hpp"
#include "store/snapshot/export_folder.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  wire::ExportPlan plan;
  plan.set_checkpoint("1-1-1");
  plan.mutable_snapshot()->add_fields(0);
  plan.add_offsets(4096);
  plan.set_shares(2);
  return {plan.SerializeAsString()};
}

void decode(std::string_view input) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  disk->create("plan")->append(store::with_checksum(Bytes(input), "plan"));
  disk->create("1.done");
  const auto folder = store::ExportFolder::open(disk);
  BELLOWS_CHECK(folder.plan().offsets_size() == folder.plan().snapshot().fields_size());
  BELLOWS_CHECK(folder.done().size() <= folder.plan().shares());
}

}  // namespace bellows::fuzz
