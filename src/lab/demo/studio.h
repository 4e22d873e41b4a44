#pragma once

#include <memory>

#include "lab/demo/demo.h"
#include "lab/trial/process.h"
#include "service/settings/settings.h"

namespace holdfast::inline lab {

struct DemoLecture {
  std::string stream;
  std::uint32_t viewers = 0;
  // Both are empty if the relays ask for none.
  std::string ticket;
  std::string caption_token;
  std::string presenter_page;  // if it waits for one
  // On a campus:
  std::string instructor_page;
  std::string personal_ticket;
  bool is_recorded = false;
};

// Whatever makes the demo's streams. The stage calls it from one thread at a time.
class Studio {
 public:
  virtual ~Studio() = default;

  // Adds what makes a server one of its fleet.
  [[nodiscard]] virtual Launch enlist(Launch server) const = 0;
  // Once the relays run. It returns the lectures that are on, the main one first.
  virtual std::vector<DemoLecture> open() = 0;
  // Such as "an encoder".
  [[nodiscard]] virtual std::string describe() const = 0;
  // http://HOST:PORT of the fleet page.
  [[nodiscard]] virtual std::string admin_url() const = 0;
  virtual void tend(Instant now) = 0;
  // Returns a sentence that says what it did.
  virtual std::string kill_encoder(const std::string& stream, bool is_leader) = 0;
};

// The real control service, encoder pool, ingest and recorder, with several lectures. `page` is the HOST:PORT
// of a relay.
std::unique_ptr<Studio> make_campus_studio(const DemoOptions& options, const std::string& page);
// One encoder. A port, a pipe or a camera can be opened only once.
std::unique_ptr<Studio> make_lone_studio(const DemoOptions& options, const std::vector<ListedRelay>& relays);

}  // namespace holdfast::inline lab
