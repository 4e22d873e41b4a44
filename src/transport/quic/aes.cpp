#include "transport/quic/aes.h"

#include "core/base/invariant.h"

#ifdef HOLDFAST_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace holdfast::inline transport::quic {

#ifdef HOLDFAST_IPSEC_MB

namespace {

// The routines that suit this processor.
IMB_MGR* routines() {
  static const auto manager = [] {
    Owned<IMB_MGR*, free_mb_mgr> made(alloc_mb_mgr(0));
    invariant(made != nullptr, "the AES library starts");
    init_mb_mgr_auto(made.get(), nullptr);
    invariant(imb_get_errno(made.get()) == 0, "the processor has AES instructions");
    return made;
  }();
  return manager.get();
}

gcm_key_data* keys(GcmState& state) {
  static_assert(sizeof(gcm_key_data) <= sizeof(state) && alignof(gcm_key_data) <= alignof(GcmState));
  return reinterpret_cast<gcm_key_data*>(&state);
}

}  // namespace

AesGcm::AesGcm(const AesKey& key) : state_{} {
  IMB_AES128_GCM_PRE(routines(), key.data(), keys(state_));
}

void AesGcm::seal(const Nonce& nonce, ByteView header, ByteView plain, std::uint8_t* out) {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(routines(), keys(state_), &context, out, plain.data(), plain.size(), nonce.data(),
                     header.data(), header.size(), out + plain.size(), kTagBytes);
}

bool AesGcm::open(const Nonce& nonce, ByteView header, ByteView sealed, std::uint8_t* out) {
  const std::size_t size = sealed.size() - kTagBytes;
  gcm_context_data context;
  std::array<std::uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC(routines(), keys(state_), &context, out, sealed.data(), size, nonce.data(),
                     header.data(), header.size(), tag.data(), kTagBytes);
  return gnutls_memcmp(tag.data(), &sealed[size], kTagBytes) == 0;
}

AesBlockCipher::AesBlockCipher(const AesKey& key) : state_{} {
  BlockState for_decryption{};
  IMB_AES_KEYEXP_128(routines(), key.data(), &state_, &for_decryption);
}

// One block of ECB is CFB of zeros, with the block as its IV.
AesBlock AesBlockCipher::encrypt(const std::uint8_t* block) {
  AesBlock result{};
  IMB_AES128_CFB_ONE(routines(), result.data(), result.data(), block, &state_, result.size());
  return result;
}

#else

AesGcm::AesGcm(const AesKey& key) {
  const gnutls_datum_t datum = as_datum(key);
  gnutls_aead_cipher_hd_t cipher = nullptr;
  check_gnutls(gnutls_aead_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_GCM, &datum));
  state_.reset(cipher);
}

void AesGcm::seal(const Nonce& nonce, ByteView header, ByteView plain, std::uint8_t* out) {
  std::size_t size = plain.size() + kTagBytes;
  invariant(gnutls_aead_cipher_encrypt(state_.get(), nonce.data(), nonce.size(), header.data(), header.size(),
                                       kTagBytes, plain.data(), plain.size(), out, &size) == 0,
            "a packet is sealed");
}

bool AesGcm::open(const Nonce& nonce, ByteView header, ByteView sealed, std::uint8_t* out) {
  std::size_t size = sealed.size() - kTagBytes;
  return gnutls_aead_cipher_decrypt(state_.get(), nonce.data(), nonce.size(), header.data(), header.size(),
                                    kTagBytes, sealed.data(), sealed.size(), out, &size) == 0;
}

AesBlockCipher::AesBlockCipher(const AesKey& key) {
  const gnutls_datum_t datum = as_datum(key);
  gnutls_cipher_hd_t cipher = nullptr;
  check_gnutls(gnutls_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_CBC, &datum, nullptr));
  state_.reset(cipher);
}

// One block of ECB is CBC from an IV of zeros.
AesBlock AesBlockCipher::encrypt(const std::uint8_t* block) {
  AesBlock result{};
  gnutls_cipher_set_iv(state_.get(), result.data(), result.size());
  invariant(gnutls_cipher_encrypt2(state_.get(), block, result.size(), result.data(), result.size()) == 0,
            "a block is encrypted");
  return result;
}

#endif

}  // namespace holdfast::inline transport::quic
