#include "transport/net/batch_offload.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <string_view>
#include <vector>

#include "transport/net/descriptor.h"

namespace holdfast::inline transport {

std::optional<BatchOffload> batch_offload_of(const std::string& interface) {
  const Descriptor any(check_system(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  // Each answer is its head, and then an array.
  const auto ask = [&](std::vector<std::uint32_t> words, std::size_t array_bytes) {
    words.resize(words.size() + array_bytes / sizeof(std::uint32_t));
    ifreq request{};
    interface.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(words.data());
    if (ioctl(any.get(), SIOCETHTOOL, &request) != 0) words.clear();
    return words;
  };
  const std::vector<std::uint32_t> size = ask({ETHTOOL_GFEATURES, 0}, 0);
  if (size.empty()) return std::nullopt;
  constexpr std::size_t kInBlock = 32;
  const auto states = ask({ETHTOOL_GFEATURES, size[1]}, size[1] * sizeof(ethtool_get_features_block));
  const auto names = ask({ETHTOOL_GSTRINGS, ETH_SS_FEATURES, 0}, size[1] * kInBlock * ETH_GSTRING_LEN);
  for (std::size_t feature = 0; !states.empty() && !names.empty() && feature < names[2]; ++feature) {
    const char* name = reinterpret_cast<const char*>(&names[3]) + feature * ETH_GSTRING_LEN;
    if (!std::string_view(name, ETH_GSTRING_LEN).starts_with(kBatchOffload)) continue;
    const auto& block = reinterpret_cast<const ethtool_get_features_block*>(&states[2])[feature / kInBlock];
    const std::uint32_t bit = 1U << (feature % kInBlock);
    if ((block.active & bit) != 0) return BatchOffload::kOn;
    return (block.available & bit) != 0 ? BatchOffload::kOff : BatchOffload::kImpossible;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline transport
