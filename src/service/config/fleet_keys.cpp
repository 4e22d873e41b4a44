#include "service/config/keys.h"

namespace holdfast::inline service {

std::vector<Key> bind_fleet_keys(Settings& settings) {
  using enum Form;
  EncoderSettings& encoder = settings.encoder;
  RelaySettings& relay = settings.relay;
  AccessSettings& access = relay.access;
  return {
      {"fleet", "stream", &relay.server.stream, kName, "The lecture's name"},
      {"fleet", "url", &settings.url, kUrl, "The one address that students open"},
      {"fleet", "class_size", &settings.class_size, kAny, "", 0, 100'000'000},
      {"fleet", "encoder", &relay.encoders, kPeer,
       "HOST:PORT where relays reach the encoder; two, with a comma, for a standby"},
      {"fleet", "voters", &encoder.voters, kAny, "", 0, 4'294'967'294},
      {"fleet", "key_consent", &encoder.key_consent},
      {"fleet", "secret", &relay.server.fleet_secret, kSecret},
      {"fleet", "admin_token", &relay.server.admin_token, kSecret},
      {"fleet", "state_dir", &relay.server.state_dir, kPath, "A folder for what must outlast a restart"},
      {"fleet", "log_level", &relay.server.log_level, kLevel, "debug, info, warn, error or off"},

      {"access", "signing_keys", &access.signing_keys, kSecret},
      {"access", "platform_secrets", &access.platform_secrets, kSecret},
      {"access", "platform_public_keys", &access.platform_public_keys, kPath},
      {"access", "platform_issuer", &access.platform_issuer},
      {"access", "platform_audience", &access.platform_audience},
      {"access", "max_devices", &access.max_devices, kAny, "", 1, 1000},
      {"access", "visit_hours", &access.visit_hours, kAny, "", 1, 168},
      {"access", "revoked", &access.revoked, kId},
      {"access", "caption_token", &access.caption_token, kSecret},

      {"control", "address", &relay.server.control, kPeer, "HOST:PORT of each control host, with commas"},
      {"control", "public_keys", &relay.server.control_keys, kPublicKey},
      {"control", "input_secret", &relay.server.input_secret, kSecret},
      {"control", "listen", &settings.control.server.admin_listen, kListen,
       "HOST:PORT for hosts and operators; by default the first address"},
      {"control", "signing_keys", &settings.control.signing_keys, kSecret},
      {"control", "token", &settings.control.token, kSecret},
      {"control", "database", &settings.control.database, kPath},
      {"control", "attendance_days", &settings.control.attendance_days, kAny, "", 0, 3660},
      {"control", "calendars", &settings.control.calendars, kFeed},
      {"control", "calendar_period_s", &settings.control.calendar_period_s, kAny, "", 1, 86'400},

      {"lti", "issuer", &settings.control.lti.issuer},
      {"lti", "client_id", &settings.control.lti.client_id},
      {"lti", "deployments", &settings.control.lti.deployments},
      {"lti", "auth_url", &settings.control.lti.auth_url, kSecureUrl},
      {"lti", "keys_url", &settings.control.lti.keys_url, kSecureUrl},
  };
}

}  // namespace holdfast::inline service
