#include "service/relay_server/relay_certificate.h"

#include <array>
#include <fstream>
#include <stdexcept>

namespace holdfast::inline service {
namespace {

// Ten times a usual chain.
constexpr std::size_t kComparedBytes = std::size_t{64} << 10;

}  // namespace

RelayCertificate::RelayCertificate(const RelaySettings& settings, WallTime now)
    : chain_file_(settings.certificate), key_file_(settings.private_key), last_read_(contents()) {
  if (chain_file_.empty()) {
    rotation_.emplace(now, std::chrono::seconds(settings.certificate_term_s));
  } else if (auto loaded = load_certificate(chain_file_, key_file_)) {
    loaded_ = *std::move(loaded);
  } else {
    throw std::runtime_error(loaded.error());
  }
}

bool RelayCertificate::refresh(WallTime now, bool reread,
                               const std::function<void(const Certificate&)>& install) {
  if (rotation_) {
    const bool has_turned = rotation_->advance(now);
    if (has_turned) install(current());
    return has_turned;
  }
  if (const std::string before = std::exchange(last_read_, contents()); before == last_read_ && !reread) {
    return false;
  }
  auto loaded = load_certificate(chain_file_, key_file_);
  if (!loaded) throw std::runtime_error(loaded.error());
  install(*loaded);
  loaded_ = *std::move(loaded);
  return true;
}

std::vector<CertificateHash> RelayCertificate::pins() const {
  return rotation_ ? rotation_->hashes() : std::vector<CertificateHash>();
}

// The bytes themselves, since `cp -p`, rsync and package stores keep a file's old time. A missing file is
// empty.
std::string RelayCertificate::contents() const {
  std::string both;
  for (const std::filesystem::path& file : {chain_file_, key_file_}) {
    std::array<char, kComparedBytes> bytes{};
    both.append(bytes.data(),
                std::ifstream(file, std::ios::binary).read(bytes.data(), bytes.size()).gcount());
  }
  return both;
}

}  // namespace holdfast::inline service
