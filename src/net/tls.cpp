#include "net/tls.hpp"

#include "base/check.hpp"

namespace bellows::net {
namespace {

constexpr long kMaxCertificateBytes = 4096;
constexpr std::array<unsigned char, 7> kIdentity{'b', 'e', 'l', 'l', 'o', 'w', 's'};
constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};

/// X25519 takes half the time, but a site in FIPS mode may have only P-256.
bool offer_groups(SSL_CTX* context) {
  if (SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1) return true;
  ERR_clear_error();
  return SSL_CTX_set1_groups_list(context, "P-256") == 1;
}

}  // namespace

TlsContext::TlsContext(const Credentials& credentials)
    : secret_(derive_secret(credentials, "bellows")), context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  const bool loaded =
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 && offer_groups(context) &&
      SSL_CTX_load_verify_file(context, credentials.authority.c_str()) == 1 &&
      SSL_CTX_use_certificate_file(context, credentials.certificate.c_str(), SSL_FILETYPE_PEM) ==
          1 &&
      SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM) == 1 &&
      SSL_CTX_check_private_key(context) == 1 &&
      SSL_CTX_set_session_id_context(context, kIdentity.data(), kIdentity.size()) == 1 &&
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
