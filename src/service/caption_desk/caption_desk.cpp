#include "service/caption_desk/caption_desk.h"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <charconv>
#include <utility>

#include "service/access/secrets.h"
#include "service/caption_desk/caption_text.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMaxPostBytes = 1000;
constexpr std::size_t kMaxPostLines = 10;
// Fast speech is about 20 bytes a second in English, and three times that in Thai.
constexpr double kBytesPerSecond = 200;
constexpr double kBurstBytes = 2000;
constexpr std::size_t kLeastCharge = 50;
// Longer than a lone encoder takes to restart.
constexpr Duration kLongestWait = 10s;

CaptionDesk::Answer taken(int status, std::uint64_t last_line) {
  return {.status = status, .id = fmt::format("{:016x}", last_line)};
}

CaptionDesk::Answer overtaken() {
  return {409, "A later line has been shown already, so this one would be out of order. It is left out."};
}

}  // namespace

CaptionDesk::CaptionDesk(const AccessSettings& access, std::function<void()> wake)
    : wake_(std::move(wake)), allowance_(kBytesPerSecond, kBurstBytes) {
  reload(access);
}

void CaptionDesk::reload(const AccessSettings& access) {
  const std::scoped_lock lock(mutex_);
  token_ = access.caption_token;
  asks_for_tickets_ = access.asks_for_tickets();
}

CaptionDesk::Answer CaptionDesk::answer(Instant now, const HttpRequest& request) {
  const std::scoped_lock lock(mutex_);
  return counted(judge(now, request));
}

CaptionDesk::Answer CaptionDesk::answer_again(Instant now, std::uint64_t awaited) {
  const std::scoped_lock lock(mutex_);
  if (const auto post = posts_.find(awaited); post != posts_.end()) {
    if (post->second.came_back) return taken(202, awaited);
    if (post->second.is_overtaken) return counted(overtaken());
    if (now - post->second.at <= kLongestWait) return {.status = 202, .awaited = awaited};
  }
  return counted({504, "No encoder has confirmed the post in time. It may still be shown."});
}

CaptionDesk::Answer CaptionDesk::counted(Answer answer) {
  if (!answer.error.empty()) ++refusals_;
  return answer;
}

// A relay that asks for no tickets is on loopback, where only another site's page is a stranger.
std::optional<CaptionDesk::Answer> CaptionDesk::check_credential(const HttpRequest& request) const {
  if (!token_.empty()) {
    if (same_secret(request.credential("Bearer"), token_)) return std::nullopt;
    return Answer{401,
                  "Captions need access.caption_token, or on a campus the token of an open lecture, as a "
                  "bearer token."};
  }
  if (!asks_for_tickets_ && request.header("origin").empty()) return std::nullopt;
  return Answer{403, "This relay takes no captions until the operator sets access.caption_token."};
}

CaptionDesk::Answer CaptionDesk::judge(Instant now, const HttpRequest& request) {
  if (const std::optional<Answer> refusal = check_credential(request)) return *refusal;
  if (request.body.size() > kMaxPostBytes)
    return {413, fmt::format("A post may have at most {} bytes.", kMaxPostBytes)};
  const auto lines = split_captions(request.body);
  if (!lines) return {400, lines.error()};
  if (lines->size() > kMaxPostLines)
    return {413, fmt::format("A post may have at most {} lines.", kMaxPostLines)};
  const std::string named = request.query("after");
  std::uint64_t after = 0;
  const auto [end, fault] = std::from_chars(named.data(), named.data() + named.size(), after, 16);
  if (!named.empty() && (fault != std::errc{} || *end != '\0'))
    return {400, "`after` must be the id that a post was given."};
  if (lines->empty()) return {200};

  // Every relay gives a repeated post the same ids.
  const std::string key(request.header("idempotency-key"));
  const std::string identity = key + '\n' + request.body;
  std::uint64_t id = key.empty() ? std::uniform_int_distribution<std::uint64_t>()(random_)
                                 : XXH3_64bits(identity.data(), identity.size());
  const std::uint64_t last_id = id + lines->size() - 1;
  std::erase_if(posts_, [&](const auto& each) { return now - each.second.at >= kPostLife; });
  if (const auto known = posts_.find(last_id); known != posts_.end()) {
    if (known->second.came_back) return taken(200, last_id);
    return known->second.is_overtaken ? overtaken() : taken(202, last_id);
  }

  const auto is_stuck = [&](const auto& each) {
    return !each.second.came_back && !each.second.is_overtaken && now - each.second.at > kLongestWait;
  };
  if (now >= end_.load()) return {409, "Its lecture has ended, so this is left out."};
  if (hour_ == Hour::kBeforeItsStart) return {409, "The lecture has not begun, so this is left out."};
  if (hour_ == Hour::kBetweenLectures)
    return {409, "The last lecture has ended and the next has not begun, so this is left out."};
  if (hour_ == Hour::kInDoubt || std::ranges::any_of(posts_, is_stuck))
    return {503, "This relay cannot reach an encoder. Try another."};
  std::size_t charge = 0;
  for (const std::string& line : *lines) charge += std::max(line.size(), kLeastCharge);
  if (!allowance_.try_spend(now, static_cast<double>(charge))) {
    return {429, fmt::format("Captions are limited to {} bytes a second, and a line counts as at least {}.",
                             kBytesPerSecond, kLeastCharge)};
  }
  // A repeat may come after later lines, so the relay must not guess which line it follows.
  if (!key.empty() && (after == 0 || after - id < lines->size())) after = id;
  Post& post = posts_[last_id] = {.at = now};
  for (const std::string& line : *lines) {
    post.untaken.push_back({.id = id, .after = after, .text = line});
    after = id++;
  }
  untaken_.push_back(last_id);
  wake_();
  return key.empty() ? Answer{.status = 202, .awaited = last_id} : taken(202, last_id);
}

std::vector<wire::CaptionLine> CaptionDesk::take_lines(Instant now, const IsOvertaken& is_overtaken) {
  const std::scoped_lock lock(mutex_);
  for (auto& [last_line, post] : posts_) {
    if (is_overtaken && !post.came_back && is_overtaken(last_line, now - post.at)) post.is_overtaken = true;
  }
  std::vector<wire::CaptionLine> lines;
  for (const std::uint64_t last_line : std::exchange(untaken_, {})) {
    const auto post = posts_.find(last_line);
    if (post == posts_.end() || post->second.is_overtaken) continue;
    for (wire::CaptionLine& line : std::exchange(post->second.untaken, {})) {
      line.age = std::max(now - post->second.at, Duration{});
      lines.push_back(std::move(line));
    }
  }
  return lines;
}

void CaptionDesk::on_came_back(std::uint64_t line) {
  const std::scoped_lock lock(mutex_);
  if (const auto post = posts_.find(line); post != posts_.end()) post->second.came_back = true;
}

bool CaptionDesk::is_opened_by(const HttpRequest& request) const {
  const std::scoped_lock lock(mutex_);
  return !check_credential(request);
}

std::uint64_t CaptionDesk::refusals() const {
  const std::scoped_lock lock(mutex_);
  return refusals_;
}

}  // namespace holdfast::inline service
