#include "protocol/work/audit/audit_sample.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/check.hpp"
#include "protocol/work/audit/rota.hpp"
#include "store/disk/files.hpp"
#include "support/fake_disk.hpp"

namespace bellows::protocol {
namespace {

Cargo with_faces(const Bytes& one, const Bytes& other) {
  return pack_audit_sample({.step = 7},
                           {{0, 1, 7, share(Bytes(one))}, {0, 2, 7, share(Bytes(other))}}, {});
}

TEST(AuditSample, ItsFacesTravelInNoMessageHoweverLargeTheyAre) {
  constexpr std::size_t kBytes = 129 << 20;
  const Cargo cargo = with_faces(Bytes(kBytes, 'f'), "");
  EXPECT_EQ(cargo.size(), kBytes);
  EXPECT_LT(offer_of(1, cargo).ByteSizeLong(), 100);
}

TEST(AuditSample, ItComesBackFromTheDisk) {
  testing::FakeDisk disk;
  const Cargo written = with_faces(Bytes(3 << 19, 'f') + "g", "");
  write_audit_sample(disk, "audits/s", written);
  const Cargo read = read_audit_sample(disk, "audits/s");
  EXPECT_EQ(offer_of(1, read).SerializeAsString(), offer_of(1, written).SerializeAsString());
  EXPECT_TRUE(read.pieces.at(0).bytes.text() == written.pieces.at(0).bytes.text());
}

TEST(AuditSample, NoDamageToItsFileGoesUnseen) {
  testing::FakeDisk disk;
  write_audit_sample(disk, "s", with_faces("north", Bytes(70 << 10, 's')));
  const Bytes whole = disk.contents("s");
  for (std::size_t at = 0; at < whole.size(); at += at < 200 ? 1 : 997) {
    Bytes flipped = whole;
    flipped[at] ^= 0x40;
    for (const Bytes& damaged : {flipped, whole.substr(0, at)}) {
      store::replace_file(disk, "s", "new", damaged);
      EXPECT_THROW(read_audit_sample(disk, "s"), Error) << at;
    }
  }
}

TEST(Rota, EveryTileIsSeenInEveryPhase) {
  const std::vector<TileId> owned = {3, 4, 8, 9};
  Rota rota;
  std::set<std::pair<TileId, std::uint32_t>> seen;
  for (std::uint32_t turn = 0; turn < 8; ++turn)
    seen.emplace(rota.next(owned, turn % 2, 0), turn % 2);
  EXPECT_EQ(seen.size(), 8);
}

}  // namespace
}  // namespace bellows::protocol
