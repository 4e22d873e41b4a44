#pragma once

#include "control/bulletin/bulletin.h"
#include "service/access/ticket.h"
#include "service/recorder/library.h"
#include "transport/http/file_response.h"

namespace holdfast::inline service {

// Every request to a recorder's public port: /recordings, and the files under /replay/. For one at a time.
class ReplayDesk {
 public:
  // Throws as Keyring does.
  ReplayDesk(const RecorderSettings& settings, const Library& library)
      : server_(settings.server), keys_(settings.access, settings.server.fleet_secret), library_(library) {}

  [[nodiscard]] HttpResponse answer(sys_seconds now, const Revocations& revoked,
                                    const HttpRequest& request) const;

 private:
  using Verdict = tl::expected<VerifiedTicket, TicketFault>;

  [[nodiscard]] Verdict verify(sys_seconds now, const Revocations& revoked, const std::string& text,
                               const std::string& stream) const;
  [[nodiscard]] HttpResponse list(sys_seconds now, const Revocations& revoked,
                                  const HttpRequest& request) const;
  [[nodiscard]] HttpResponse file(sys_seconds now, const Revocations& revoked,
                                  const HttpRequest& request) const;
  [[nodiscard]] bool opens(const VerifiedTicket& verified, const RecordingNote& note) const;
  [[nodiscard]] std::string url_of(sys_seconds now, const RecordingNote& note, const VerifiedTicket& verified,
                                   std::string_view mark) const;

  ServerSettings server_;
  Keyring keys_;
  const Library& library_;
  mutable FileResponder files_;
};

}  // namespace holdfast::inline service
