#include "net/tls.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "net/pem.hpp"

namespace bellows::net {
namespace {

constexpr long kMaxCertificateBytes = 4096;
constexpr std::array<unsigned char, 7> kIdentity{'b', 'e', 'l', 'l', 'o', 'w', 's'};
constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
/// A list of one name, by which the ends agree in the handshake (RFC 7301) that they know records.
constexpr std::array<unsigned char, 10> kRecordsName{9,   'b', 'e', 'l', 'l',
                                                     'o', 'w', 's', '/', '2'};

int choose_records(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* size,
                   const unsigned char* offered, unsigned offered_size, void* /*unused*/) {
  if (!std::ranges::equal(std::span(offered, offered_size), kRecordsName))
    return SSL_TLSEXT_ERR_NOACK;
  *chosen = offered + 1;
  *size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

/// X25519 takes half the time, but a site in FIPS mode may have only P-256.
bool offer_groups(SSL_CTX* context) {
  if (SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1) return true;
  ERR_clear_error();
  return SSL_CTX_set1_groups_list(context, "P-256") == 1;
}

bool use_credentials(SSL_CTX* context, const Credentials& credentials) {
  const Certificate authority = parse_certificate(credentials.text_of(credentials.authority));
  const Certificate own = parse_certificate(credentials.text_of(credentials.certificate));
  const Key key = parse_key(credentials.text_of(credentials.key));
  return authority && own && key &&
         X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1 &&
         SSL_CTX_use_certificate(context, own.get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, key.get()) == 1 && SSL_CTX_check_private_key(context) == 1;
}

}  // namespace

TlsContext::TlsContext(const Credentials& credentials)
    : secret_(derive_secret(credentials, "bellows")), context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  const bool loaded =
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 && offer_groups(context) &&
      use_credentials(context, credentials) &&
      SSL_CTX_set_session_id_context(context, kIdentity.data(), kIdentity.size()) == 1 &&
      SSL_CTX_set_alpn_protos(context, kRecordsName.data(), kRecordsName.size()) == 0 &&
      SSL_CTX_set_app_data(context, this) == 1;
  if (!loaded) {
    throw Error("the credentials in {} are damaged: {}", credentials.key.parent_path().string(),
                take_openssl_error());
  }
  SSL_CTX_set_psk_use_session_callback(
      context, [](SSL* ssl, const EVP_MD*, const unsigned char** identity, std::size_t* size,
                  SSL_SESSION** session) {
        *identity = kIdentity.data();
        *size = kIdentity.size();
        return make_session(ssl, session);
      });
  SSL_CTX_set_psk_find_session_callback(
      context, [](SSL* ssl, const unsigned char*, std::size_t, SSL_SESSION** session) {
        return make_session(ssl, session);
      });
  SSL_CTX_set_alpn_select_cb(context, choose_records, nullptr);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateBytes);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // An idle connection keeps no buffers, and the peer has the authority's certificate already.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

int TlsContext::make_session(SSL* ssl, SSL_SESSION** made) {
  const auto& secret =
      static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->secret_;
  Owned<SSL_SESSION, SSL_SESSION_free> session(SSL_SESSION_new());
  const bool is_made =
      session && SSL_SESSION_set1_master_key(session.get(), secret.data(), secret.size()) == 1 &&
      SSL_SESSION_set_cipher(session.get(), SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set1_id_context(session.get(), kIdentity.data(), kIdentity.size()) == 1 &&
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1;
  *made = is_made ? session.release() : nullptr;
  return is_made ? 1 : 0;
}

const BIO_METHOD* TlsSession::memory_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BELLOWS_CHECK(made != nullptr);
    BIO_meth_set_read_ex(made, [](BIO* bio, char* data, std::size_t size, std::size_t* read) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *read = input.copy(data, size);
      input.remove_prefix(*read);
      BIO_clear_retry_flags(bio);
      if (*read == 0) BIO_set_retry_read(bio);
      return *read > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* data, std::size_t size, std::size_t* put) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_->append(data, size);
      *put = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context, Role role, std::uint64_t records_per_key)
    : ssl_(SSL_new(context.context_.get())), records_per_key_(records_per_key) {
  BIO* bio = BIO_new(memory_method());
  BELLOWS_CHECK(ssl_ && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (role == Role::kDialler) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

std::optional<std::string_view> TlsSession::open(std::string_view sealed, std::span<char> room,
                                                 Bytes& answer) {
  BELLOWS_CHECK(room.size() >= sealed.size() + kCarriedBytes);
  input_ = sealed;
  output_ = &answer;
  ERR_clear_error();
  std::size_t filled = 0;
  std::size_t read = 0;
  while (SSL_read_ex(ssl_.get(), room.data() + filled, room.size() - filled, &read) == 1) {
    filled += read;
  }
  if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ || !input_.empty()) return std::nullopt;
  return std::string_view(room.data(), filled);
}

std::unique_ptr<Records> TlsSession::take_records(std::unique_ptr<TlsSession>& session) {
  BELLOWS_CHECK(session->established());
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session->ssl_.get(), &name, &size);
  if (size == 0) return nullptr;
  // With the session gone, nobody can have these secrets a second time (RFC 8446, 7.5).
  const auto ended = std::move(session);
  constexpr std::string_view kLabel = "EXPERIMENTAL bellows records";
  std::array<RecordKeys::Secret, 2> secrets{};  // The dialler's, and the acceptor's.
  if (SSL_export_keying_material(ended->ssl_.get(), reinterpret_cast<unsigned char*>(&secrets),
                                 sizeof secrets, kLabel.data(), kLabel.size(), nullptr, 0,
                                 0) != 1) {
    throw Error("cannot derive a key: {}", take_openssl_error());
  }
  const std::size_t own = SSL_is_server(ended->ssl_.get()) == 1 ? 1 : 0;
  auto records = std::make_unique<Records>(Records{RecordSealer(RecordKeys(secrets.at(own))),
                                                   RecordOpener(RecordKeys(secrets.at(1 - own)))});
  OPENSSL_cleanse(&secrets, sizeof secrets);
  return records;
}

bool TlsSession::seal(std::string_view plain, Bytes& sealed) {
  output_ = &sealed;
  if (records_ >= records_per_key_) {
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return false;
    records_ = 0;
  }
  records_ += (plain.size() + SSL3_RT_MAX_PLAIN_LENGTH - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
  std::size_t written = 0;
  return SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written) == 1;
}

}  // namespace bellows::net
