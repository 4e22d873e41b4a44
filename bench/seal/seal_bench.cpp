// What it costs to seal and open one full datagram between servers, beside other ways to seal it.

#include <fmt/core.h>
#include <gnutls/crypto.h>

#include <algorithm>

#include "core/base/terms.h"
#include "service/access/seal.h"
#include "transport/net/clock.h"
#include "transport/net/gnutls_support.h"

namespace holdfast {
namespace {

void report(std::string_view name, const auto& once) {
  constexpr int kRepeats = 100'000;
  Duration best = Duration::max();
  for (int round = 0; round < 7; ++round) {
    const Instant start = monotonic_now();
    for (int repeat = 0; repeat < kRepeats; ++repeat) once();
    best = std::min(best, monotonic_now() - start);
  }
  fmt::print("{:44} {:5.0f} ns\n", name, to_seconds(best) * 1e9 / kRepeats);
}

void report_random_nonce(std::string_view name, gnutls_cipher_algorithm_t algorithm, ByteView message) {
  const Bytes key(gnutls_cipher_get_key_size(algorithm), 1);
  const gnutls_datum_t datum = as_datum(key);
  gnutls_aead_cipher_hd_t cipher = nullptr;
  check_gnutls(gnutls_aead_cipher_init(&cipher, algorithm, &datum));
  Bytes nonce(gnutls_cipher_get_iv_size(algorithm));
  Bytes packet(message.size() + 16);
  report(name, [&] {
    std::size_t size = packet.size();
    check_gnutls(gnutls_rnd(GNUTLS_RND_NONCE, nonce.data(), nonce.size()));
    check_gnutls(gnutls_aead_cipher_encrypt(cipher, nonce.data(), nonce.size(), nullptr, 0, 16,
                                            message.data(), message.size(), packet.data(), &size));
  });
  gnutls_aead_cipher_deinit(cipher);
}

void run() {
  const Bytes message(kMaxMessageBytes, 7);
  Seal sender("secret");
  Seal receiver("secret");
  Seal stranger("guess");
  report("seal", [&] { sender.seal(receiver.id(), {}, message); });
  report("open", [&, packet = sender.seal(receiver.id(), {}, message)] { receiver.open(packet); });
  report("refuse a wrong secret",
         [&, packet = stranger.seal(receiver.id(), {}, message)] { receiver.open(packet); });
  report_random_nonce("seal: AES-256-GCM, random nonce", GNUTLS_CIPHER_AES_256_GCM, message);
  report_random_nonce("seal: ChaCha20-Poly1305, random nonce", GNUTLS_CIPHER_CHACHA20_POLY1305, message);
  report_random_nonce("seal: AES-256-SIV, random nonce", GNUTLS_CIPHER_AES_256_SIV, message);
}

}  // namespace
}  // namespace holdfast

int main() try { holdfast::run(); } catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
