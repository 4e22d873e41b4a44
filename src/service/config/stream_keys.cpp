#include "service/config/keys.h"

namespace holdfast::inline service {

std::vector<Key> bind_stream_keys(Settings& settings) {
  std::vector<Key> keys = bind_fleet_keys(settings);
  std::erase_if(keys, [](const Key& key) {
    return key.name != "encoder" && key.name != "voters" && key.name != "class_size" &&
           key.name != "caption_token";
  });
  keys.push_back({"", "relays", &settings.relay.carriers, Form::kAny, "", 0, 4'294'967'294});
  for (Key& key : keys) key.section = "streams";
  return keys;
}

void clear_stream(Settings& settings) {
  settings.class_size = 0;
  settings.encoder = {.key_consent = settings.encoder.key_consent};
  settings.encoder.max_mbps = 0;  // until it is set, or chosen to suit the fleet
  settings.relay.encoders.clear();
  settings.relay.carriers.clear();
  settings.relay.access.caption_token.clear();
}

}  // namespace holdfast::inline service
