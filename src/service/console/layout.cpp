#include "service/console/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "service/config/voters.h"

namespace holdfast::inline service {
namespace {

struct WeakSite {
  std::string name;
  std::size_t voters = 0;
};

// One that may take an encoder with it, and so many voters that the rest are no majority.
std::optional<WeakSite> find_weak_site(const std::vector<EncoderSettings>& encoders,
                                       const std::vector<std::uint32_t>& voters) {
  std::map<std::string, std::size_t> voters_at;
  for (const ListedRelay& relay : encoders.front().relays) {
    const auto may_be_there = [&](const EncoderSettings& encoder) {
      return encoder.site.empty() || relay.site.empty() || encoder.site == relay.site;
    };
    if (std::ranges::count(voters, relay.id) > 0 && std::ranges::any_of(encoders, may_be_there)) {
      ++voters_at[relay.site.empty() ? fmt::format("relay {}", relay.id)
                                     : fmt::format("site \"{}\"", relay.site)];
    }
  }
  for (const auto& [name, count] : voters_at) {
    if (2 * count >= voters.size()) return WeakSite{name, count};
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> layout_warning(const std::vector<EncoderSettings>& encoders) {
  if (encoders.size() < 2) return std::nullopt;
  const EncoderSettings& first = encoders.front();
  if (!first.site.empty() && first.site == encoders.back().site) {
    return fmt::format("losing site \"{}\" ends the lecture, since both encoders are there; move one",
                       first.site);
  }
  const std::optional<WeakSite> weak = find_weak_site(encoders, first.voters);
  if (!weak) return std::nullopt;
  std::string cure =
      "add a relay with max_viewers = 0 at a third site, and name voters at all three in fleet.voters";
  // One voter at each of three sites is always enough.
  std::vector<ListedRelay> one_a_site;
  for (const ListedRelay& relay : first.relays) {
    if (relay.site.empty() || std::ranges::count(one_a_site, relay.site, &ListedRelay::site) == 0)
      one_a_site.push_back(relay);
  }
  for (const auto& voters : {spread_voters(one_a_site), spread_voters(first.relays)}) {
    if (!find_weak_site(encoders, voters))
      cure = fmt::format("set fleet.voters = [{}]", fmt::join(voters, ", "));
  }
  return fmt::format(
      "nobody could join after the loss of {} with an encoder, since it has {} of the {} voters; {}",
      weak->name, weak->voters, first.voters.size(), cure);
}

}  // namespace holdfast::inline service
