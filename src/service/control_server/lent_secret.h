#pragma once

#include "control/steering/host_roll.h"
#include "service/settings/control_settings.h"

// With the files of release 0.6.0, a relay knows all that a pool host does. So control makes the secret that
// those lack, and tells it to pool and ingest hosts alone.
namespace holdfast::inline service {

// control.input_secret, or else the one that it lends.
std::string input_secret_of(const ControlSettings& settings);
// What a lecture's presenter's key follows from.
std::string presenters_secret_of(const ControlSettings& settings, const Bulletin& bulletin,
                                 LectureId lecture);
// Whether every pool and ingest host in service borrows it. Nothing while that is not known.
std::optional<bool> do_all_borrow(const HeardHosts& hosts);

}  // namespace holdfast::inline service
