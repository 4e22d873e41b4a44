#pragma once

#include <istream>
#include <ostream>
#include <stdexcept>
#include <string>

#include "service/config/load.h"
#include "transport/net/server_error.h"

// An operator's commands. Each writes to `out`, and returns whether all is well.
// `admin` is a HOST:PORT that overrides the settings' admin_listen, or empty.
namespace holdfast::inline service {

struct StatusOptions {
  std::string admin;
  bool as_json = false;
  bool is_whole = false;  // a campus's lists are, however long
  double wait_s = 0;      // for the server to answer and be well
};

// Of the relay that the settings select, or else of the whole fleet as its leading encoder sees it.
bool show_status(const Sources& sources, const StatusOptions& options, std::ostream& out);

// The PEM text of the certificate that all admin ports show, for Prometheus to trust.
std::string admin_certificate(const Sources& sources);

// Returns once the relay has handed its viewers and child relays over, and stopped.
bool drain_relay(const Sources& sources, const std::string& admin, std::ostream& out);

// Tells the other encoder that `dead` is. Throws ServerError if that one still hears it.
void declare_dead(const Sources& sources, std::uint32_t dead, const std::string& admin, std::ostream& out);

// Posts each line as it comes. One that cannot be delivered is named in `errors`, and the rest still go.
bool post_captions(const Settings& settings, const std::string& ca_file, std::istream& in,
                   std::ostream& errors);

// Checks the relay that the settings select, or else every listed one, as a student would reach it.
bool run_doctor(const Sources& sources, const std::string& ca_file, std::ostream& out);

}  // namespace holdfast::inline service
