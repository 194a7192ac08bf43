#include "protocol/work/save/shelving.hpp"

#include <gmock/gmock.h>

#include "grid/slip.hpp"
#include "protocol/work/move/seed.hpp"
#include "support/fake_disk.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

using grid::throws_error;

/// One tile, whose phases change `busy`, change `quiet`, and discard `scratch`.
class Shelving : public ::testing::Test {
 protected:
  enum Field : std::uint8_t { kBusy, kQuiet, kScratch, kCount };
  enum Turn : std::uint8_t { kStep, kRevise, kDiscard };
  static constexpr std::uint64_t kFieldBytes = 256 * 256 * 8;

  Shelving() {
    Program program({.extent = {256, 256}});
    const std::array fields{program.field<double>("busy"), program.field<double>("quiet"),
                            program.field<double>("scratch")};
    const auto adds_to = [](auto field) {
      return [=](auto& tile) {
        tile.for_each([&](Index i, Index j, Index) {
          tile.write(field)(i, j) += static_cast<double>(i + 3 * j);
        });
      };
    };
    for (const auto field : fields) program.start(adds_to(field));
    program.phase("step")
        .reads(fields[kQuiet], {.depth = 1})
        .updates(fields[kBusy])
        .kernel(adds_to(fields[kBusy]));
    program.phase("revise").updates(fields[kQuiet]).kernel(adds_to(fields[kQuiet]));
    program.phase("discard").discards(fields[kScratch]).kernel([](auto&) {});
    engine_ = grid::engine_of(grid::repeated(program, 1), Triple{256, 256, 1});
    tile_ = engine_->start(0);
    run(kStep);
  }

  void run(Turn phase, int times = 1) {
    for (; times > 0; --times) tile_->compute(phase, engine_->first_decision().globals);
  }

  store::Copy save(const store::Copy& earlier = {}, std::uint64_t borrowable_bytes = UINT64_MAX) {
    PinnedTile pinned(0, *tile_, kCount, earlier);
    pinned.borrowable_bytes = borrowable_bytes;
    check_unchanged(pinned);
    return shelve(std::move(pinned), shelf_);
  }

  /// As a kernel in C could, in a phase that only reads it.
  void spoil(Field field) {
    const auto memory = tile_->memory()[field];
    const_cast<std::byte&>(memory[memory.size() / 2]) ^= std::byte{1};
  }

  std::shared_ptr<const grid::Engine> engine_;
  std::unique_ptr<grid::Tile> tile_;
  store::Shelf shelf_{std::make_shared<testing::FakeDisk>(), UINT64_MAX / 2};
};

TEST_F(Shelving, AQuietFieldIsBorrowedUntilItsTileChangesIt) {
  const Bytes quiet = tile_->pack(kQuiet);
  const store::Copy copy = save();
  run(kStep, 3);
  EXPECT_FALSE(copy.fields[kBusy].blob->is_borrowed());
  EXPECT_TRUE(copy.fields[kQuiet].blob->is_borrowed());
  EXPECT_TRUE(fetch_checked(0, *copy.fields[kQuiet].blob).text() == quiet);
  run(kRevise);
  EXPECT_FALSE(copy.fields[kQuiet].blob->is_borrowed());
  EXPECT_TRUE(fetch_checked(0, *copy.fields[kQuiet].blob).text() == quiet);
  EXPECT_EQ(shelf_.bytes_in_memory(), kCount * kFieldBytes) << "there must be room to detach it";
}

TEST_F(Shelving, ABorrowedFieldOutlivesItsTileAndCanBeSpilled) {
  const Bytes quiet = tile_->pack(kQuiet);
  const store::Copy copy = save();
  tile_.reset();
  EXPECT_TRUE(fetch_checked(0, *copy.fields[kQuiet].blob).text() == quiet);
  shelf_.reserve(UINT64_MAX / 2);
  shelf_.make_room();
  EXPECT_TRUE(store::Shelf::is_spilled(*copy.fields[kQuiet].blob));
  EXPECT_TRUE(fetch_checked(0, *copy.fields[kQuiet].blob).text() == quiet);
}

TEST_F(Shelving, ACopyThatHasGoneQuietGivesUpItsMemory) {
  run(kRevise);
  const store::Copy first = save();
  const Buffer memory = first.fields[kQuiet].blob->fetch();
  run(kStep, 20);
  const store::Copy second = save(first);
  EXPECT_EQ(second.fields[kQuiet].blob, first.fields[kQuiet].blob);
  EXPECT_FALSE(memory.is_shared());
  run(kRevise);
  EXPECT_TRUE(fetch_checked(0, *first.fields[kQuiet].blob).text() == memory.text());
}

TEST_F(Shelving, NoMoreIsBorrowedThanASuperstepMayCopy) {
  const store::Copy copy = save({}, kFieldBytes + 1);
  EXPECT_TRUE(copy.fields[kQuiet].blob->is_borrowed());
  EXPECT_FALSE(copy.fields[kScratch].blob->is_borrowed());
}

TEST_F(Shelving, AStrayWriteToABorrowedFieldIsASlipAtTheNextSave) {
  const store::Copy copy = save();
  spoil(kScratch);
  EXPECT_THROW(save(copy), grid::ProgramError);
}

// The copy is then given up as damaged, so the next save has nothing to compare with.
TEST_F(Shelving, WhoeverReadsItFirstStopsTheTile) {
  const store::Copy copy = save();
  spoil(kScratch);
  EXPECT_THROW(fetch_checked(0, *copy.fields[kScratch].blob), Damage);
  EXPECT_THAT([&] { run(kStep); }, throws_error("field number 3", "writes what it only reads"));
}

TEST_F(Shelving, ADiscardedFieldIsNeitherHeldNorSent) {
  run(kDiscard);
  const store::Copy copy = save();
  EXPECT_EQ(shelf_.bytes_in_memory(), 2 * kFieldBytes);

  const Cargo sent = fetch(copy, {});
  EXPECT_EQ(sent.size(), 2 * kFieldBytes);
  store::Shelf keepers(std::make_shared<testing::FakeDisk>(), UINT64_MAX / 2);
  const store::Copy kept = shelve(0, room_for(offer_of(1, sent)), {}, keepers);
  EXPECT_EQ(keepers.bytes_in_memory(), 2 * kFieldBytes);
  EXPECT_TRUE(fetch_checked(0, *kept.fields[kScratch].blob).text() == Bytes(kFieldBytes, '\0'));
}

TEST_F(Shelving, ADiscardedFieldIsNotMovedEvenASecondTime) {
  run(kDiscard);
  const auto moved = unpack_seed(*engine_, 0, pack_seed(pin_seed(*tile_, kCount)));
  EXPECT_EQ(moved->hash(), tile_->hash());
  EXPECT_EQ(pack_seed(pin_seed(*moved, kCount)).size(), 2 * kFieldBytes);
}

TEST_F(Shelving, AStrayWriteToADiscardedFieldIsASlip) {
  run(kDiscard);
  spoil(kScratch);
  EXPECT_THROW(save(), grid::ProgramError);
}

TEST(Cargo, OnlyAPieceThatHadItsHashAsItCameIsNotReadAgain) {
  Cargo cargo{.pieces = {{0, 7, Buffer::copy_of("not of that hash")}}};
  EXPECT_THROW(check(cargo), Damage);
  cargo.pieces[0].landed_hash = 8;
  EXPECT_THROW(check(cargo), Damage);
  cargo.pieces[0].landed_hash = 7;
  EXPECT_NO_THROW(check(cargo));
}

}  // namespace
}  // namespace bellows::protocol
