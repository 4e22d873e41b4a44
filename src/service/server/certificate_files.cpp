#include "service/server/certificate_files.h"

#include <array>
#include <fstream>
#include <stdexcept>
#include <utility>

#include "transport/net/renewal.h"

namespace holdfast::inline service {
namespace {

// Ten times a usual chain.
constexpr std::size_t kComparedBytes = std::size_t{64} << 10;

}  // namespace

CertificateFiles::CertificateFiles(std::filesystem::path chain_file, std::filesystem::path key_file,
                                   std::vector<std::string> hosts)
    : chain_file_(std::move(chain_file)),
      key_file_(std::move(key_file)),
      hosts_(std::move(hosts)),
      last_read_(contents()),
      current_(load()) {}

bool CertificateFiles::refresh(bool reread) {
  const WallTime now = std::chrono::system_clock::now();
  const std::string before = std::exchange(last_read_, contents());
  if (before == last_read_ && !reread && now <= retry_at_) return false;
  retry_at_ = WallTime::max();
  ServedCertificate next = load();
  if (const auto setback = find_setback(current_.certificate, next.certificate, hosts_)) {
    const WallTime starts = next.certificate.starts;
    retry_at_ = std::min(current_.certificate.expires, starts > now ? starts : WallTime::max());
    throw std::runtime_error(chain_file_.string() + ": " + *setback);
  }
  current_ = std::move(next);
  return true;
}

ServedCertificate CertificateFiles::load() const {
  const auto loaded = load_certificate(chain_file_, key_file_);
  if (!loaded) throw std::runtime_error(loaded.error());
  try {
    return {*loaded, make_https_identity(*loaded)};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(chain_file_.string() + " with " + key_file_.string() + ": " + error.what());
  }
}

// The bytes themselves, since `cp -p`, rsync and package stores keep a file's old time. A missing file is
// empty.
std::string CertificateFiles::contents() const {
  std::string both;
  for (const std::filesystem::path& file : {chain_file_, key_file_}) {
    std::array<char, kComparedBytes> bytes{};
    both.append(bytes.data(),
                std::ifstream(file, std::ios::binary).read(bytes.data(), bytes.size()).gcount());
  }
  return both;
}

}  // namespace holdfast::inline service
