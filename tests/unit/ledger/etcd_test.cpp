#include "ledger/etcd.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <chrono>
#include <future>
#include <thread>

#include "base/check.hpp"
#include "ledger/gateway.hpp"
#include "ledger/members.hpp"
#include "support/temp_folder.hpp"
#include "unit/ledger/running_member.hpp"

namespace bellows::ledger {
namespace {

using nlohmann::json;

// Repeats a call until etcd answers, as the protocol does.
template <class Call>
auto insist(Call call) {
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (std::chrono::steady_clock::now() < give_up) {
    if (auto answer = call()) return *answer;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  throw Error("etcd never answered");
}

Entry read(Etcd& etcd) {
  return insist([&] { return etcd.read(); });
}

Entry swap(Etcd& etcd, const std::string& expected, const Entry& next) {
  return insist([&] { return etcd.swap(expected, next); });
}

wire::Settings job_named(const std::string& id) {
  wire::Settings settings;
  settings.set_job_id(id);
  return settings;
}

class EtcdTest : public ::testing::Test {
 protected:
  std::unique_ptr<RunningMember> start(const std::string& name,
                                       const std::string& listen = "127.0.0.1") {
    auto member = std::make_unique<RunningMember>(MemberOptions{job_.path(), name, listen});
    wait_until_healthy(job_.path(), member->endpoint(), 60);
    return member;
  }

  json id_of(const RunningMember& member) {
    Access access = private_access(job_.path());
    access.endpoints = [&] { return std::vector{member.endpoint()}; };
    Gateway gateway(access);
    return insist([&] {
      return gateway.call("/v3/kv/range", {{"key", to_base64("any")}});
    })["header"]["member_id"];
  }

  const testing::TempFolder job_;
  const net::Credentials credentials_ = net::create_credentials(job_.path());
  Etcd etcd_{job_.path(), job_named("one")};
};

RC_GTEST_PROP(Base64, RoundTrips, (const std::vector<char>& bytes)) {
  const Bytes plain(bytes.begin(), bytes.end());
  RC_ASSERT(from_base64(to_base64(plain)).value() == plain);
}

TEST_F(EtcdTest, SwapsOnlyFromTheExpectedStamp) {
  EXPECT_FALSE(etcd_.read());
  EXPECT_THAT(etcd_.error(), ::testing::HasSubstr("bellows ledger"));
  const auto member = start("a");
  const Bytes large = Bytes("\0\xff", 2) + Bytes(1'000'000, 'x');
  EXPECT_EQ(read(etcd_).stamp, "");
  EXPECT_EQ(swap(etcd_, "never", {"0", "no"}).stamp, "");
  EXPECT_EQ(swap(etcd_, "", {"1", large}).stamp, "1");
  EXPECT_TRUE(swap(etcd_, "", {"2", "late"}).value == large);
  EXPECT_EQ(swap(etcd_, "1", {"3", ""}).stamp, "3");
  EXPECT_EQ(swap(etcd_, "1", {"4", "stale"}).stamp, "3");
  EXPECT_EQ(read(etcd_).value, "");
  Etcd other(job_.path(), job_named("on"));
  EXPECT_EQ(read(other).stamp, "");
  EXPECT_THROW(prepare_member({job_.path(), "a"}), Error);
}

TEST_F(EtcdTest, APrivateLedgerThatOutgrewItsQuotaTakesWritesAgain) {
  const RunningMember member({.job = job_.path(), .name = "a", .quota_bytes = 4'000'000});
  std::string stamp;
  for (int version = 1; version <= 12; ++version) {
    const Entry next{std::to_string(version), Bytes(1'000'000, 'x')};
    stamp = swap(etcd_, stamp, next).stamp;
    ASSERT_EQ(stamp, next.stamp);
  }
}

TEST_F(EtcdTest, APrivateLedgerDoesNotKeepOldRecordsInMemory) {
  constexpr std::uint64_t kRecords = 600;
  constexpr std::uint64_t kRecordBytes = 200'000;
  const auto member = start("a");
  std::string stamp;
  for (std::uint64_t version = 1; version <= kRecords; ++version)
    stamp = swap(etcd_, stamp, {std::to_string(version), Bytes(kRecordBytes, 'x')}).stamp;
  const std::uint64_t bytes = member->heap_bytes();
  EXPECT_GT(bytes, 0U);
  EXPECT_LT(bytes, kRecords * kRecordBytes);
}

TEST_F(EtcdTest, AValueTooLongForOneRequestIsSwappedWholeAndLeavesNothingBehind) {
  const auto member = start("a");
  const auto counting = [](int from, std::size_t size) {
    Bytes bytes;
    while (bytes.size() < size) bytes += std::to_string(from++);
    return bytes;
  };
  const Bytes first = counting(1, 3'500'000);
  const Bytes second = counting(2, 1'700'000);
  EXPECT_EQ(swap(etcd_, "", {"1", first}).stamp, "1");
  EXPECT_TRUE(swap(etcd_, "", {"2", second}).value == first);
  EXPECT_TRUE(read(etcd_).value == first);
  EXPECT_EQ(swap(etcd_, "1", {"3", second}).stamp, "3");
  EXPECT_TRUE(read(etcd_).value == second);
  EXPECT_EQ(swap(etcd_, "3", {"4", "short"}).stamp, "4");
  EXPECT_EQ(read(etcd_).value, "short");

  Gateway gateway(private_access(job_.path()));
  const json all = {{"key", to_base64("/")}, {"range_end", to_base64("0")}};
  EXPECT_EQ(insist([&] { return gateway.call("/v3/kv/range", all); })["kvs"].size(), 3);
}

TEST_F(EtcdTest, OneOfManyRivalsWins) {
  const auto member = start("a");
  std::vector<std::future<Entry>> rivals;
  for (int n = 0; n < 8; ++n) {
    rivals.push_back(std::async(std::launch::async, [this, n] {
      Etcd own(job_.path(), job_named("one"));
      return swap(own, "", {std::to_string(n), "value"});
    }));
  }
  std::vector<std::string> seen;
  for (auto& rival : rivals) seen.push_back(rival.get().stamp);
  EXPECT_THAT(seen, ::testing::Each(read(etcd_).stamp));
}

TEST_F(EtcdTest, AMemberRestartsFromItsDataEvenElsewhere) {
  auto member = start("a");
  const std::string endpoint = member->endpoint();
  swap(etcd_, "", {"1", "kept"});
  member.reset();
  EXPECT_FALSE(etcd_.read());
  member = start("a");
  EXPECT_EQ(member->endpoint(), endpoint);
  member.reset();
  member = start("a", "127.0.0.3");
  EXPECT_EQ(read(etcd_).value, "kept");
  const auto second = start("b");
  id_of(*second);
  EXPECT_EQ(swap(etcd_, "1", {"2", ""}).stamp, "2");
}

TEST_F(EtcdTest, OnlyTheJobsCredentialsAreLetIn) {
  const auto member = start("a");
  const testing::TempFolder other_job;
  net::Credentials foreign = net::create_credentials(other_job.path());
  foreign.authority = credentials_.authority;
  const auto gets_in = [&](const net::Credentials& files) {
    Gateway gateway({[&] { return std::vector{member->endpoint()}; }, files, true});
    return gateway.call("/v3/kv/range", {{"key", to_base64("any")}}).has_value();
  };
  EXPECT_TRUE(gets_in(credentials_));
  EXPECT_FALSE(gets_in(foreign));
  EXPECT_FALSE(gets_in({credentials_.authority, "", ""}));
}

TEST_F(EtcdTest, ASitesEtcdIsReachedPastDeadEndpointsAndProxies) {
  const auto member = start("a");
  wire::Settings settings = job_named("site");
  settings.add_etcd("http://127.0.0.1:1");
  settings.add_etcd(member->endpoint() + "/");
  setenv("ETCDCTL_CACERT", credentials_.authority.c_str(), 1);
  setenv("ETCDCTL_CERT", credentials_.certificate.c_str(), 1);
  setenv("ETCDCTL_KEY", credentials_.key.c_str(), 1);
  setenv("https_proxy", "http://127.0.0.1:1", 1);
  setenv("no_proxy", "nowhere", 1);
  const Seal seal(credentials_, "site");
  Etcd site(job_.path() / "no credentials here", settings, {seal});
  EXPECT_EQ(swap(site, "", {"1", "value"}).stamp, "1");
}

class SiteEtcdTest : public EtcdTest {
 protected:
  SiteEtcdTest() {
    setenv("ETCDCTL_CACERT", credentials_.authority.c_str(), 1);
    setenv("ETCDCTL_CERT", credentials_.certificate.c_str(), 1);
    setenv("ETCDCTL_KEY", credentials_.key.c_str(), 1);
  }

  Etcd tenant(const std::string& id) {
    wire::Settings settings = job_named(id);
    settings.add_etcd(member_->endpoint());
    return {job_.path(), settings};
  }

  static void write_often(Etcd& etcd) {
    for (int n = 0; n < 40; ++n) swap(etcd, read(etcd).stamp, {std::to_string(n), "value"});
  }

  json keys() {
    const json all = {{"key", to_base64("/")}, {"range_end", to_base64("~")}};
    return insist([&] { return gateway_.call("/v3/kv/range", all); }).value("kvs", json::array());
  }

  void put(const std::string& key, std::string_view value) {
    const json pair = {{"key", to_base64(key)}, {"value", to_base64(value)}};
    insist([&] { return gateway_.call("/v3/kv/put", pair); });
  }

  Bytes get(const std::string& key) {
    const json found =
        insist([&] { return gateway_.call("/v3/kv/range", {{"key", to_base64(key)}}); });
    return from_base64(found["kvs"][0].value("value", "")).value();
  }

  bool remembers(int revision) {
    return gateway_.call("/v3/kv/range", {{"key", to_base64("any")}, {"revision", revision}})
        .has_value();
  }

  const std::unique_ptr<RunningMember> member_ = start("a");
  Gateway gateway_{private_access(job_.path())};
};

TEST_F(SiteEtcdTest, JobsLeaveNoKeysLeasesOrOldRevisions) {
  Etcd first = tenant("first");
  Etcd second = tenant("second");
  swap(second, "", {"1", "kept"});
  write_often(first);
  EXPECT_FALSE(remembers(2));
  for (const json& key : keys()) EXPECT_TRUE(key.contains("lease")) << "it would never expire";

  tenant("first").erase();
  EXPECT_EQ(keys().size(), 3);
  EXPECT_EQ(read(second).value, "kept");
  EXPECT_EQ(swap(first, "", {"again", ""}).stamp, "again");
  first.erase();
  second.erase();
  EXPECT_TRUE(keys().empty());
  EXPECT_FALSE(gateway_.call("/v3/lease/leases", json::object()).value().contains("leases"));
}

TEST_F(SiteEtcdTest, WhatAStrangerWritesReadsAsNoEntryAndIsWrittenOver) {
  Etcd job = tenant("job");
  Etcd other = tenant("other");
  swap(other, "", {"1", "theirs"});
  swap(job, "", {"1", "secret"});
  const Bytes genuine = get("/bellows/job/value");
  EXPECT_EQ(genuine.find("secret"), Bytes::npos);
  Bytes altered = genuine;
  altered[altered.size() / 2] ^= 1;

  const std::vector<Entry> forgeries = {{"1", "made up"}, {"1", ""},
                                        {"1", altered},   {"2", genuine},
                                        {"", genuine},    {"1", get("/bellows/other/value")}};
  for (const Entry& forged : forgeries) {
    put("/bellows/job/stamp", forged.stamp);
    put("/bellows/job/value", forged.value);
    EXPECT_EQ(read(job).stamp + read(job).value, "");
    EXPECT_EQ(swap(job, "0", {forged.stamp, "mine"}).stamp, "") << "it must not pass for written";
    EXPECT_EQ(swap(job, "", {"3", "first"}).value, "first");
    EXPECT_EQ(swap(job, "", {"4", "second"}).value, "first");
  }
}

TEST_F(SiteEtcdTest, BeaconsLieBesideTheEntryAndCannotBeForged) {
  Etcd job = tenant("job");
  swap(job, "", {"1", "entry"});
  ASSERT_TRUE(job.put_beacon("a", "first") && job.put_beacon("a", "second"));
  ASSERT_TRUE(job.put_beacon("b", "other") && job.put_beacon("b", ""));
  for (const json& key : keys()) EXPECT_TRUE(key.contains("lease")) << "it would never expire";
  put("/bellows/job/beacon/0", "made up");
  EXPECT_EQ(job.get_beacons(), std::vector<Bytes>{"second"});
  EXPECT_EQ(tenant("other").get_beacons(), std::vector<Bytes>{});
  EXPECT_EQ(read(job).value, "entry");
}

TEST_F(SiteEtcdTest, ALongValueIsSealedAsAWhole) {
  Etcd job = tenant("job");
  const Bytes value(2'500'000, 'x');
  swap(job, "", {"1", value});
  EXPECT_TRUE(read(job).value == value);
  put(get("/bellows/job/tail") + "0003", "more");
  EXPECT_EQ(read(job).stamp, "");
}

TEST_F(SiteEtcdTest, OtherUsersKeepTheirPast) {
  for (const char* key : {"/apps", "/bellows0", "zoo"}) {
    const json put = {{"key", to_base64(key)}, {"value", to_base64("theirs")}};
    insist([&] { return gateway_.call("/v3/kv/put", put); });
    Etcd job = tenant("job");
    write_often(job);
    job.erase();
    EXPECT_TRUE(remembers(2));
    EXPECT_EQ(keys().size(), 1);
    insist([&] { return gateway_.call("/v3/kv/deleterange", {{"key", to_base64(key)}}); });
  }
}

TEST_F(EtcdTest, AMemberThatWasTakenOverIsNoLongerBelieved) {
  const MemberOptions options{.job = job_.path(), .may_move = true};
  const RunningMember old(options);
  swap(etcd_, "", {"1", "before"});
  move_data(options, data_folder(options));
  const RunningMember successor(options);
  Etcd other(job_.path(), job_named("one"));
  EXPECT_EQ(swap(other, "1", {"2", "theirs"}).stamp, "2");
  EXPECT_EQ(swap(etcd_, "1", {"3", "ours"}).value, "theirs");
}

TEST_F(EtcdTest, ThreeMembersOutliveAHangAndALostDisk) {
  auto a = start("a");
  const auto b = start("b", "127.0.0.2");
  auto c = start("c", "127.0.0.3");
  const json old_self = id_of(*a);
  id_of(*c);
  swap(etcd_, "", {"1", "first"});

  a->signal(SIGSTOP);
  EXPECT_EQ(swap(etcd_, "1", {"2", "second"}).stamp, "2");

  a.reset();
  std::filesystem::remove_all(job_.path() / "ledger" / "a");
  a = start("a");
  EXPECT_NE(id_of(*a), old_self);

  c.reset();  // Now nothing can be agreed without the new member.
  EXPECT_EQ(read(etcd_).value, "second");
  EXPECT_EQ(swap(etcd_, "2", {"3", "third"}).stamp, "3");
}

TEST(Members, AFileThatOpensButCannotBeReadIsPassedOver) {
  const bellows::testing::TempFolder job;
  std::filesystem::create_directories(ledger_folder(job.path()) / "folder.json");
  EXPECT_TRUE(read_members(job.path()).empty());
}

}  // namespace
}  // namespace bellows::ledger
