#include "net/tls.hpp"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "support/temp_folder.hpp"

namespace bellows::net {
namespace {

/// A header, the type of the content, and the tag.
constexpr std::size_t kTlsOverhead = 5 + 1 + 16;
constexpr std::size_t kKeyUpdateBytes = kTlsOverhead + 5;

class KeyRenewal : public ::testing::Test {
 protected:
  KeyRenewal() {
    Bytes flight;
    for (TlsSession* end : {&dialler_, &acceptor_, &dialler_, &acceptor_})
      EXPECT_TRUE(end->open(std::exchange(flight, {}), room_, flight));
  }

  /// Delivers it byte by byte, and gives how many keys were renewed.
  std::size_t send(TlsSession& from, TlsSession& to, const Bytes& plain, std::size_t records) {
    Bytes sealed;
    EXPECT_TRUE(from.seal(plain, sealed));
    Bytes received;
    Bytes answer;
    for (const char& byte : sealed) {
      received += to.open({&byte, 1}, room_, answer).value_or("refused");
      EXPECT_TRUE(from.established() && to.established());
    }
    EXPECT_EQ(received, plain);
    EXPECT_EQ(answer, "") << "a connection that only receives must not have to send";
    return (sealed.size() - plain.size() - records * kTlsOverhead) / kKeyUpdateBytes;
  }

  testing::TempFolder job_;
  const TlsContext context_{create_credentials(job_.path())};
  TlsSession dialler_{context_, Role::kDialler, 3};
  TlsSession acceptor_{context_, Role::kAcceptor, 3};
  std::vector<char> room_ = std::vector<char>(4096 + TlsSession::kCarriedBytes);
};

TEST(Tls, APeerThatHasOnlyP256IsAnswered) {
  const Owned<SSL_CTX, SSL_CTX_free> only_p256(SSL_CTX_new(TLS_method()));
  ASSERT_EQ(SSL_CTX_set1_groups_list(only_p256.get(), "P-256"), 1);
  const Owned<SSL, SSL_free> peer(SSL_new(only_p256.get()));
  SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(peer.get());
  Bytes hello(4096, '\0');
  hello.resize(BIO_read(SSL_get_wbio(peer.get()), hello.data(), static_cast<int>(hello.size())));

  const testing::TempFolder job;
  const TlsContext context(create_credentials(job.path()));
  TlsSession acceptor(context, Role::kAcceptor);
  std::vector<char> room(hello.size() + TlsSession::kCarriedBytes);
  Bytes answer;
  EXPECT_TRUE(acceptor.open(hello, room, answer));
  EXPECT_EQ(answer.at(0), SSL3_RT_HANDSHAKE);
}

TEST_F(KeyRenewal, EachEndRenewsItsKeyAgainAndAgain) {
  for (int record = 0; record < 300; ++record) {
    const std::size_t due = record > 0 && record % 3 == 0 ? 1 : 0;
    ASSERT_EQ(send(dialler_, acceptor_, std::to_string(record), 1), due);
    ASSERT_EQ(send(acceptor_, dialler_, "reply", 1), due);
  }
}

TEST_F(KeyRenewal, ALargeMessageCountsAsAllItsRecords) {
  EXPECT_EQ(send(dialler_, acceptor_, Bytes(2 * SSL3_RT_MAX_PLAIN_LENGTH + 1, 'x'), 3), 0);
  EXPECT_EQ(send(dialler_, acceptor_, "next", 1), 1);
}

}  // namespace
}  // namespace bellows::net
