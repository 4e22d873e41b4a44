#include "transport/srt/backlog_watch.h"

#include <tuple>

#include "transport/srt/page_messages.h"

namespace holdfast::inline transport {
namespace {

// A page's pictures may queue while its sound does not.
constexpr Duration kPicturesFlowWithin = 1s;

}  // namespace

void BacklogWatch::put(Instant now, ByteView bytes, bool is_kept) {
  if (!is_page_) watch_.put(now, bytes);
  const std::optional<Instant> made_at = is_page_ ? date_piece(now, bytes) : watch_.newest_made_at();
  if (made_at) oldest_made_at_ = is_kept ? std::min(oldest_made_at_.value_or(kNever), *made_at) : *made_at;
}

std::optional<Instant> BacklogWatch::date_piece(Instant now, ByteView bytes) {
  const std::optional<PagePiece> piece = PagePiece::read(bytes);
  if (!piece) return std::nullopt;
  least_origin_ = std::min<Instant>(least_origin_, now - (piece->stamp_ms * 1ms));
  const Instant made_at = least_origin_ + (piece->stamp_ms * 1ms);
  if (!piece->is_sound) std::tie(picture_came_at_, picture_made_at_) = std::tie(now, made_at);
  return picture_came_at_ > now - kPicturesFlowWithin ? std::min(made_at, picture_made_at_) : made_at;
}

std::optional<Duration> BacklogWatch::backlog(Instant now) const {
  return oldest_made_at_ ? std::optional(now - *oldest_made_at_) : std::nullopt;
}

}  // namespace holdfast::inline transport
