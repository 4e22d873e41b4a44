#include "core/encoder/leadership/tenure.h"

#include <utility>

#include "core/base/loopback.h"
#include "core/fleet/key_vote.h"
#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

// By then it does without the old host's address, or without the picture, which may be of another codec.
constexpr Duration kLongestPreparation = 10s;
// A twin stays one though an answer is lost.
constexpr Duration kInquiryInterval = kEncoderSilence / 3;

}  // namespace

Tenure::Tenure(Instant now, std::uint64_t life, const EncoderConfig& config, const Children& children,
               ServerPort& port)
    : began_at_(now),
      life_(life),
      config_(config),
      children_(children),
      port_(port),
      slot_(config.stream, static_cast<std::uint8_t>(config.index), {}),
      has_taken_slot_(!config.replaces),
      asked_since_(now + kLongestPreparation),
      next_claim_at_(config.generation > 0 ? now : kNever) {}

void Tenure::hear(Instant now, const Address& from, const wire::SlotNews& news) {
  slot_.hear(now, from, news);
  if (news.holder.generation == config_.generation) has_taken_slot_ = true;
  // This host may have been given the file of the one that has replaced it.
  const bool replaces_this_host =
      news.speaker == wire::Speaker::kHolder && news.is_question && news.life != life_;
  if ((news.is_to_twin || replaces_this_host) && news.holder.generation == config_.generation) {
    twin_ = replaces_this_host ? from : as_named_by(from, news.holder.host);
    twin_heard_at_ = now;
  }
  if (news.speaker == wire::Speaker::kHolder && news.holder.generation < config_.generation) {
    predecessor_heard_at_ = now;
    predecessors_input_ = news.input;
    is_contested_ = true;
  }
  if (!news.is_question) return hear_answer(now, from, news);
  wire::SlotNews answer = this->news(now);
  answer.asked = news.asked;
  send_message(port_, from, {}, answer);
}

// A host that is started with another's file must not serve beside that one. Its name leads there, or else
// the relays still do.
void Tenure::hear_answer(Instant now, const Address& from, const wire::SlotNews& answer) {
  if (answer.asked == Address{} || answer.holder.generation != config_.generation) return;
  if (answer.speaker != wire::Speaker::kHolder) {
    if (std::ranges::count(config_.witnesses, answer.asked) > 0 && answer.holder.host != Address{})
      ask(as_named_by(from, answer.holder.host));
  } else if (answer.life == life_) {
    if (answer.asked == namesake_) next_question_at_ = kNever;
  } else if (answer.uptime > now - began_at_ &&
             (answer.asked == namesake_ || answer.asked != config_.replaces)) {
    twin_ = answer.asked;
    twin_heard_at_ = now;
  }
}

void Tenure::ask(const Address& whom) {
  const auto slot = static_cast<std::uint8_t>(config_.index);
  send_message(port_, whom, {},
               wire::SlotNews{.stream = config_.stream, .slot = slot, .asked = whom, .is_question = true});
}

void Tenure::ask_namesake(Instant now) {
  next_question_at_ = now + kHelloInterval;
  ask(namesake_);
}

Instant Tenure::next_inquiry_at() const {
  return config_.witnesses.empty() ? kNever : inquired_at_ + kInquiryInterval;
}

void Tenure::ask_witnesses(Instant now) {
  inquired_at_ = now;
  const std::vector<Address> own = children_.relay_addresses();
  for (const Address& witness : config_.witnesses) {
    if (witness != Address{} && std::ranges::count(own, witness) == 0) ask(witness);
  }
}

bool Tenure::poll(Instant now, const Fitness& own) {
  input_ = own.input;
  note_predecessors_relays(now);
  if (!has_taken_slot_ && may_take_slot(now, own)) {
    has_taken_slot_ = true;
    next_claim_at_ = now;
    if (now - predecessor_heard_at_ < kEncoderSilence) relieved_at_ = now;
  }
  if (now >= std::min(slot_.deadline(), next_claim_at_)) tell_neighbours(now);
  if (std::exchange(namesake_, config_.namesake) != config_.namesake || now >= next_question_at_)
    ask_namesake(now);
  if (now >= next_inquiry_at()) ask_witnesses(now);
  return std::exchange(is_contested_, false) || replacement(now).has_value();
}

// They may hear it when this host cannot. And after a restart they show that the slot was taken long ago.
void Tenure::note_predecessors_relays(Instant now) {
  if (config_.generation == 0) return;
  for (const auto& child : children_.list()) {
    if (!child->is_heard(now)) continue;
    const wire::Progress& its = *child->progress();
    if (its.run == Run{} || slot_of(its.run.term) != config_.index) continue;
    if (its.run.generation == config_.generation) has_taken_slot_ = true;
    if (its.run.generation >= config_.generation) continue;
    is_contested_ = is_contested_ || its.silence < kKeySpacing;
    if (is_starved(its)) continue;
    predecessor_heard_at_ = now;
    predecessors_input_ = its.standing.merit.input;
  }
}

// A living predecessor is relieved only by a host that can do as well.
bool Tenure::may_take_slot(Instant now, const Fitness& own) {
  if (now - std::max(predecessor_heard_at_, asked_since_) >= kEncoderSilence) return true;
  const bool is_fit =
      predecessor_heard_at_ != kLongAgo && own.hears_most_relays && own.input >= predecessors_input_;
  fit_since_ = is_fit ? std::min(fit_since_, now) : kNever;
  return is_fit && (own.has_picture || now - fit_since_ >= kLongestPreparation);
}

// It tells the host that it replaced for as long as it runs, since that one may start again.
void Tenure::tell_neighbours(Instant now) {
  slot_.take_letters(now);
  next_claim_at_ = config_.generation > 0 ? now + kHelloInterval : kNever;
  wire::SlotNews word = news(now);
  for (const Address& relay : children_.relay_addresses()) send_message(port_, relay, {}, word);
  if (config_.peer) send_message(port_, *config_.peer, {}, word);
  if (!config_.replaces || *config_.replaces == Address{}) return;
  if (!std::exchange(has_asked_, true)) asked_since_ = now;
  word.is_question = true;
  word.asked = *config_.replaces;
  send_message(port_, word.asked, {}, word);
}

std::optional<Address> Tenure::replacement(Instant now) const {
  if (slot_.holder().generation > config_.generation) return slot_.holder().host;
  return is_twin(now) ? std::optional(twin_) : std::nullopt;
}

wire::SlotNews Tenure::news(Instant now) const {
  wire::SlotNews news = slot_.news(now);
  if (slot_.holder().generation > config_.generation) return news;
  if (has_taken_slot_) {
    news.speaker = wire::Speaker::kHolder;
    news.holder = {.generation = config_.generation};
    news.life = life_;
    news.uptime = now - began_at_;
    news.input = input_;
  } else if (news.successor.generation <= config_.generation) {
    news.speaker = wire::Speaker::kSuccessor;
    news.successor = {.generation = config_.generation};
    news.successor_age = {};
  }
  return news;
}

}  // namespace holdfast::inline core
