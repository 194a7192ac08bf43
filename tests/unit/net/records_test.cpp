#include "net/records.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "net/tls.hpp"
#include "support/temp_folder.hpp"

namespace bellows::net {
namespace {

constexpr RecordKeys::Secret kSecret{1, 2, 3};
constexpr auto kOpenSsl = Gcm::Library::kOpenSsl;

Bytes seal(RecordSealer& sealer, std::string_view plain) {
  Bytes record(plain.size() + kRecordOverhead, '\0');
  EXPECT_EQ(sealer.seal(plain, record), record.size());
  return record;
}

/// What the sink was given, and then "!" if the stream was refused.
Bytes open(RecordOpener& opener, std::string_view stream, std::size_t piece = SIZE_MAX) {
  std::vector<char> room(kMaxRecordBytes);
  Bytes opened;
  for (; !stream.empty(); stream.remove_prefix(std::min(piece, stream.size()))) {
    const auto sink = [&](std::string_view plain) { return opened += plain, true; };
    if (!opener.feed(stream.substr(0, piece), room, sink)) return opened + "!";
  }
  return opened;
}

class RecordsOf : public ::testing::TestWithParam<Gcm::Library> {
 protected:
  static Gcm::Library library() { return std::min(GetParam(), Gcm::fastest()); }
  static RecordKeys keys(std::uint64_t blocks_per_key = RecordKeys::kBlocksPerKey) {
    return RecordKeys(kSecret, blocks_per_key, library());
  }
  static Bytes open_afresh(std::string_view stream) {
    RecordOpener opener(keys());
    return open(opener, stream);
  }
};
INSTANTIATE_TEST_SUITE_P(EachLibraryThatRunsHere, RecordsOf,
                         ::testing::Values(kOpenSsl, Gcm::Library::kIpsecMbAvx2,
                                           Gcm::Library::kIpsecMbVaes));

// Test case 2 of GCM's specification.
TEST_P(RecordsOf, TheCipherGivesThePublishedAnswer) {
  const Bytes zeros(16, '\0');
  const std::array<std::string_view, 3> parts{std::string_view(zeros).substr(0, 5), "",
                                              std::string_view(zeros).substr(5)};
  std::array<unsigned char, 32> sealed{};
  Gcm::make({}, library())->seal({}, parts, reinterpret_cast<char*>(sealed.data()));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(sealed, "")),
            "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST_P(RecordsOf, AnySizeInAnyPartsOpensInEitherLibraryHoweverTheStreamIsCut) {
  std::mt19937 random(1);
  RecordSealer sealer(keys(5000));
  RecordSealer plainly(RecordKeys(kSecret, 5000, kOpenSsl));
  Bytes all;
  Bytes stream;
  for (std::size_t size = 1; size <= kMaxRecordBytes; size += size < 2100 ? 1 : 2269) {
    Bytes plain(size > kMaxRecordBytes - 2269 ? kMaxRecordBytes : size, '\0');
    for (char& byte : plain) byte = static_cast<char>(random());
    const std::size_t cut = random() % plain.size();
    const std::array parts{std::string_view(plain).substr(0, cut),
                           std::string_view(plain).substr(cut)};
    Bytes record(plain.size() + kRecordOverhead, '\0');
    sealer.seal(parts, record);
    ASSERT_EQ(record, seal(plainly, plain)) << size;
    all += plain;
    stream += record;
  }
  for (const std::size_t piece : {3UL, 1448UL, kBatchBytes, SIZE_MAX}) {
    RecordOpener opener(keys(5000));
    EXPECT_TRUE(open(opener, stream, piece) == all) << piece;
  }
}

TEST_P(RecordsOf, NoChangedBitGetsThrough) {
  RecordSealer sealer(keys());
  const Bytes first = seal(sealer, "first");
  const Bytes second = seal(sealer, "second");
  for (std::size_t bit = 0; bit < 8 * second.size(); ++bit) {
    Bytes changed = second;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
    // A longer length is found out only when so many bytes have come.
    EXPECT_EQ(open_afresh(first + changed + Bytes(kMaxRecordBytes, 'x')), "first!") << bit;
  }
}

TEST_P(RecordsOf, ARecordOpensOnlyInItsPlace) {
  RecordSealer sealer(keys());
  const Bytes a = seal(sealer, "a");
  const Bytes b = seal(sealer, "b");
  const Bytes c = seal(sealer, "c");
  EXPECT_EQ(open_afresh(a + b + c), "abc");
  EXPECT_EQ(open_afresh(a + a), "a!");
  EXPECT_EQ(open_afresh(a + c), "a!");
  EXPECT_EQ(open_afresh(b + a), "!");
}

TEST_P(RecordsOf, NothingOpensAfterARefusal) {
  RecordSealer sealer(keys());
  Bytes first = seal(sealer, "first");
  first.back() ^= 1;
  RecordOpener opener(keys());
  EXPECT_EQ(open(opener, first), "!");
  EXPECT_EQ(open(opener, seal(sealer, "second")), "!");
}

TEST_P(RecordsOf, ALengthThatNoRecordHasIsRefusedAtOnce) {
  Bytes header(kFrameHeaderBytes, '\0');
  write_frame_header(kMaxRecordBytes + Gcm::kTagBytes + 1, header.data());
  EXPECT_EQ(open_afresh(header), "!");
  for (std::size_t size = 0; size <= Gcm::kTagBytes; ++size) {
    write_frame_header(size, header.data());
    EXPECT_EQ(open_afresh(header + Bytes(size, '\0')), "!");
  }
}

TEST_P(RecordsOf, KeysAreRenewedByCountAndNoKeyStreamComesTwice) {
  RecordSealer renewing(keys(6));  // Three records of one block and a tag.
  RecordSealer lasting(keys());
  std::set<Bytes> seen;
  for (int count = 0; count < 1000; ++count) {
    const Bytes record = seal(renewing, Bytes(16, '\0'));
    EXPECT_EQ(record == seal(lasting, Bytes(16, '\0')), count < 3);
    EXPECT_TRUE(seen.insert(record.substr(kFrameHeaderBytes, 16)).second);
  }
}

TEST(Records, EachDirectionOfEachConnectionHasKeysOfItsOwn) {
  const testing::TempFolder job;
  const TlsContext context(create_credentials(job.path()));
  std::set<Bytes> seen;
  for (int connection = 0; connection < 2; ++connection) {
    auto dialler = std::make_unique<TlsSession>(context, Role::kDialler);
    auto acceptor = std::make_unique<TlsSession>(context, Role::kAcceptor);
    std::vector<char> room(4096 + TlsSession::kCarriedBytes);
    Bytes flight;
    for (TlsSession* end : {dialler.get(), acceptor.get(), dialler.get(), acceptor.get()})
      ASSERT_TRUE(end->open(std::exchange(flight, {}), room, flight));
    const std::array ends{TlsSession::take_records(dialler), TlsSession::take_records(acceptor)};
    ASSERT_TRUE(ends[0] && ends[1] && !dialler && !acceptor);
    for (const std::size_t from : {0, 1}) {
      const Bytes record = seal(ends.at(from)->out, "hello");
      EXPECT_EQ(open(ends.at(1 - from)->in, record), "hello");
      EXPECT_TRUE(seen.insert(record).second);
    }
  }
}

}  // namespace
}  // namespace bellows::net
