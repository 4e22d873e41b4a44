#include "service/control_server/lent_secret.h"

#include "service/access/secrets.h"

namespace holdfast::inline service {

std::string input_secret_of(const ControlSettings& settings) {
  if (!settings.server.input_secret.empty()) return settings.server.input_secret;
  // Whoever has the token can ask for every key and input anyway. Only loopback may have none.
  return input_proof(settings.token.empty() ? settings.signing_keys.at(0) : settings.token);
}

std::string presenters_secret_of(const ControlSettings& settings, const Bulletin& bulletin,
                                 LectureId lecture) {
  return bulletin.revision == 0 || bulletin.has_lent_secret(lecture)
             ? settings.server.fleet_secret + input_secret_of(settings)
             : settings.server.presenters_secret();
}

std::optional<bool> do_all_borrow(const HeardHosts& hosts) {
  std::optional<bool> do_all = true;
  for (const auto& [id, host] : hosts) {
    if ((id.kind != HostKind::kAgent && id.kind != HostKind::kIngest) || host.report.offer.borrows_secret ||
        (host.is_retired && host.is_lost()))
      continue;
    if (!host.report.version.empty()) return false;
    if (!host.has_reported) do_all.reset();
  }
  return do_all;
}

}  // namespace holdfast::inline service
