#include "service/encoder_server/agent_line.h"

#include <sys/socket.h>

#include "control/pool/pool_placement.h"
#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLongestAlone = 1min;
constexpr Duration kAnswerLasts = 1s;
int accept_agent() {
  return check_system(accept4(STDIN_FILENO, nullptr, nullptr, SOCK_CLOEXEC), "cannot answer the agent");
}

// An encoder takes these only at its start.
bool needs_restart(const Duty& own, const Duty& next) {
  return own.server.fleet_secret != next.server.fleet_secret ||
         own.server.input_secret != next.server.input_secret ||
         own.server.admin_token != next.server.admin_token ||
         (own.lecture().booking.input != next.lecture().booking.input &&
          next.bulletin.revision >= own.bulletin.revision);
}

}  // namespace

EncoderSettings settings_for(const Duty& duty) {
  const OpenLecture& lecture = duty.lecture();
  const LecturePlan& plan = lecture.plan;
  const EncoderSlot& own = plan.encoders[duty.slot];
  EncoderSettings settings{.server = duty.server, .id = duty.slot + 1};
  settings.server.stream = plan.stream;
  settings.server.lecture = plan.id;
  settings.server.admin_listen = settings.listen = format_address(own.address);
  settings.encoders = {format_address(plan.encoders[0].address), format_address(plan.encoders[1].address)};
  if (lecture.booking.input.empty()) {
    settings.input = "srt://" + format_address(source_port_of(own.address)) + "?mode=listener";
    settings.input_passphrase = presenter_key(duty.server.presenters_secret(), plan.id);
  } else if (lecture.booking.input != kTestInput) {
    settings.input = lecture.booking.input;
    // Relays see it, and the input may have a password.
    settings.input_mark =
        static_cast<std::uint32_t>(fingerprint(duty.server.presenters_secret(), settings.input));
  }
  settings.screen_started_us = Duration(lecture.booking.from.time_since_epoch()).count();
  if (plan.max_kbps != 0) settings.max_mbps = plan.max_kbps / 1000.0;
  settings.guaranteed_mbps = plan.rate().guaranteed_mbps;
  if (lecture.playout_ms != 0) settings.playout_ms = lecture.playout_ms;
  if (duty.playout_ms) settings.playout_ms = duty.playout_ms;
  settings.threads = duty.threads;
  settings.ends_after_s = 0;  // control ends the lecture
  settings.may_go_off_the_record = true;
  settings.shares_cores = true;
  settings.generation = own.generation;
  if (lecture.replaced[duty.slot] != Address{})
    settings.replaces = format_address(lecture.replaced[duty.slot]);
  settings.key_consent = "voters";
  settings.site = duty.site;
  for (const RelayId voter : plan.voters) settings.voters.push_back(raw(voter));
  for (const auto& [id, host] : duty.bulletin.hosts)
    settings.relays.push_back({id.number, host.offer.site, host.offer.contact});
  return settings;
}

AgentLine::AgentLine() {
  // It listens already. Saying so again makes this process the one that callers are told of.
  if (listen(STDIN_FILENO, SOMAXCONN) != 0)
    throw std::invalid_argument("--pooled is only for an encoder that `holdfast agent` starts");
  std::string message;
  while (message.empty()) message = agent_.emplace(accept_agent()).receive();
  duty_ = read_duty(message);
  start_->follow(duty_);
  pause_->take_turns(duty_.lecture().pause_turns);
}

EncoderSettings AgentLine::settings() const {
  EncoderSettings settings = settings_for(duty_);
  settings.shown_hours = [start = start_](bool is_page) { return start->at(is_page); };
  settings.presenter_pause = pause_;
  return settings;
}

// The agent takes the line's end for the process's, so a copy stays open until it exits.
AgentLine::~AgentLine() {
  if (agent_) std::ignore = dup(agent_->descriptor());
}

void AgentLine::run(EncoderServer& server) {
  needed_at_ = current_at_ = monotonic_now();
  server.follow(duty_.lecture().plan, duty_.slot);
  server.follow(duty_.record_switch());
  server.loop().watch(STDIN_FILENO, [&] { answer(server); });
  watch(server);
  server.run([&] { beat(server); });
}

void AgentLine::say_last_words(std::string_view cause) const {
  if (agent_) agent_->send(wire::write(LastWords{std::string(cause.substr(0, LastWords::kMaxBytes))}).view());
}

void AgentLine::answer(EncoderServer& server) {
  hang_up(server.loop());
  agent_.emplace(accept_agent());
  watch(server);
  beat(server);
}

void AgentLine::watch(EncoderServer& server) {
  server.loop().watch(agent_->descriptor(), [&] { hear(server); });
}

void AgentLine::hear(EncoderServer& server) try {
  const std::string message = agent_->receive();
  if (message.empty()) return hang_up(server.loop());
  if (!message.starts_with('{')) return take_revocations(server, bytes_of(message));
  Duty duty = read_duty(message);
  if (needs_restart(duty_, duty)) {
    say_last_words(LastWords::kHasNewSettings);
    return server.stop();
  }
  if (duty.bulletin.revision < duty_.bulletin.revision) return;
  duty_ = std::move(duty);
  start_->follow(duty_);
  pause_->take_turns(duty_.lecture().pause_turns);
  server.follow(duty_.lecture().plan, duty_.slot);
  server.follow(duty_.record_switch());
} catch (const std::invalid_argument& error) {
  log_event(LogLevel::kError, "duty not read",
            {{"cause", error.what()}, {"effect", "it keeps its last plan"}});
}

void AgentLine::take_revocations(EncoderServer& server, ByteView answer) {
  const std::optional<bool> is_current = server.revocations().take_agents_answer(answer);
  if (!is_current && agent_) agent_->send(server.revocations().question().view());
  if (is_current == true) current_at_ = monotonic_now();
}

void AgentLine::hang_up(EventLoop& loop) {
  if (agent_) loop.unwatch(agent_->descriptor());
  agent_.reset();
}

void AgentLine::beat(EncoderServer& server) {
  const EncoderStatus status = server.status();
  const LecturePlan& plan = duty_.lecture().plan;
  Pulse pulse{
      .report = {.lecture = plan.id, .slot = duty_.slot, .generation = plan.encoders[duty_.slot].generation},
      .revision = plan.revision,
      .serves = !status.successor && server.has_relays(),
      .stops_for_new_settings = true};
  pulse.report.port = server.fleet_port();
  pulse.report.holds_slot = !status.successor && !status.awaits_slot;
  const bool awaits_first_picture = status.term == Term{} && !status.lacks_relays && !status.lacks_voters &&
                                    status.source == SourceState::kNotStarted && !status.has_begun;
  pulse.report.is_ready = status.ready || awaits_first_picture;
  pulse.report.pause_turns = pause_->turns();
  pulse.report.leads = status.leads;
  pulse.report.has_source = status.source == SourceState::kLive;
  if (agent_) agent_->send(wire::write(pulse).view());
  if (agent_) agent_->send(server.revocations().question().view());
  server.revocations().keep_house(monotonic_now(), current_at_ > monotonic_now() - kAnswerLasts);
  if (agent_ || pulse.serves) needed_at_ = monotonic_now();
  if (monotonic_now() - needed_at_ > kLongestAlone) server.stop();
}

}  // namespace holdfast::inline service
