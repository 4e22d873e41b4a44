#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/bulletin/revocations.h"
#include "control/timetable/campus_room.h"
#include "core/base/ids.h"

namespace holdfast::inline service {

// The name in the certificate of every admin port, which follows from the admin token.
inline constexpr const char* kAdminCertificateName = "holdfast-admin";

// 256 random bits, in hexadecimal.
std::string make_secret();

// What a relay demands before it drains. The admin token only reads, since every scraper holds
// it. `life` is drawn at each start, so a proof that was overheard is good for nothing later.
std::string drain_proof(std::string_view fleet_secret, std::string_view life);
// What an encoder demands before it takes the other for dead. Each `challenge` is good once.
std::string death_proof(std::string_view fleet_secret, std::string_view challenge);
// What an encoder demands before it starts or ends a lecture. No id is reused, so neither is a proof.
std::string lecture_proof(std::string_view fleet_secret, std::string_view verb, std::string_view lecture);

// What the control service demands of a host that reports to it.
std::string host_proof(std::string_view fleet_secret);
// What it also demands of an agent or an ingest host. Empty if the secret is.
std::string input_proof(std::string_view input_secret);
// What a recorder demands before it gives out its archive, or deletes a recording.
std::string archive_proof(std::string_view fleet_secret);
// On a campus, the SRT passphrase of one lecture's presenter, and the token of its captioner. `secret` is
// ServerSettings::presenters_secret().
std::string presenter_key(std::string_view secret, LectureId lecture);
std::string caption_key(std::string_view fleet_secret, LectureId lecture);
// A room's SRT passphrase. `keyed_at` is as in CampusRoom.
std::string room_key(std::string_view secret, RoomId room, std::chrono::sys_seconds keyed_at);
// The presenter's page for that lecture. `url` is fleet.url. With the `ids` by which an instructor can be
// revoked, its key is one that holds those, and from which the lecture's own does not follow.
std::string presenter_link(std::string_view url, std::string_view secret, LectureId lecture,
                           const std::vector<RevocationId>& ids = {});
// Those of such a link's key. Nothing if it does not open that lecture.
std::optional<std::vector<RevocationId>> ids_in_page_key(std::string_view secret, LectureId lecture,
                                                         std::string_view key);

// What a platform must sign to finish one LTI login.
std::string launch_nonce(std::string_view secret, const std::string& login);

// Signs the passes of a platform's students.
std::string platform_pass_key(std::string_view secret);

// 64 bits that tell texts apart, though someone chooses them.
std::uint64_t fingerprint(std::string_view key, const std::string& text);

// Takes the same time wherever the two differ.
bool same_secret(std::string_view one, std::string_view other);

}  // namespace holdfast::inline service
