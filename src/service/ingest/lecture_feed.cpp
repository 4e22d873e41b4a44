#include "service/ingest/lecture_feed.h"

#include "control/pool/pool_placement.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

using enum Reception::Refusal;

constexpr Duration kLookPeriod = 50ms;

std::optional<Reception::Refusal> refusal_by(const Bulletin& bulletin, LectureId lecture) {
  if (bulletin.has_ended(lecture)) return kEnded;
  const auto open = bulletin.lectures.find(lecture);
  if (open != bulletin.lectures.end() && !open->second.booking.input.empty()) return kHasOwnInput;
  return std::nullopt;
}

}  // namespace

std::optional<CalledName> parse_called_name(std::string_view name) {
  const std::size_t dash = name.find('-');
  const std::optional<std::uint64_t> id = parse_hex_id(name.substr(0, dash));
  const std::optional<CallKind> kind =
      dash == std::string_view::npos ? CallKind{} : read_backup_mark(name.substr(dash + 1));
  if (!id || !kind) return std::nullopt;
  return CalledName{LectureId{*id}, *kind};
}

void log_call(LectureId lecture, const std::string& notice) {
  log_event(LogLevel::kInfo, "call", {{"lecture", format_lecture_id(lecture)}, {"notice", notice}});
}

void log_refused_call(const Address& caller, const std::string& way, const std::string& cause) {
  log_event(LogLevel::kInfo, "call refused", {{"from", format_ip(caller)}, {"by", way}, {"cause", cause}});
}

std::string_view Reception::explain(Refusal refusal) {
  constexpr std::array kCauses{"the lecture has ended", "the lecture is booked with an input of its own",
                               "there are too many calls", "the lecture has another presenter"};
  return kCauses.at(raw(refusal));
}

void Reception::follow(std::shared_ptr<const Bulletin> bulletin, std::string lent_secret) {
  const std::scoped_lock lock(mutex_);
  bulletin_.swap(bulletin);
  lent_secret_.swap(lent_secret);
}

std::shared_ptr<const Bulletin> Reception::bulletin() const {
  const std::scoped_lock lock(mutex_);
  return bulletin_;
}

std::string Reception::secret_of(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return bulletin_->has_lent_secret(lecture) ? presenters_secret_ + lent_secret_ : presenters_secret_;
}

std::string Reception::key_of(LectureId lecture) const {
  return presenter_key(secret_of(lecture), lecture);
}

bool Reception::is_full_for(LectureId lecture) const {
  const std::optional<HostLimit> limit = calls_.size() >= kMaxCalls
                                             ? HostLimit::kCalls
                                             : room_.limit_on_one_more(monotonic_now(), calls_.size());
  if (limit) note_reached(*limit);
  return limit || calls_.count(lecture) >= kMaxCallsOfALecture;
}

std::optional<Reception::Refusal> Reception::screen(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return is_full_for(lecture) ? kTooManyCalls : refusal_by(*bulletin_, lecture);
}

tl::expected<CalledName, std::string> Reception::admit(std::string_view name, const std::string& key) const {
  const std::optional<CalledName> called = parse_called_name(name);
  if (!called) return tl::unexpected<std::string>("its path is no lecture's id");
  if (!same_secret(key, key_of(called->lecture)))
    return tl::unexpected("it lacks the key of the lecture " + format_lecture_id(called->lecture));
  if (const std::optional<Refusal> refusal = screen(called->lecture))
    return tl::unexpected(std::string(explain(*refusal)));
  return *called;
}

std::vector<LectureId> Reception::lectures_with_a_call() const {
  const std::scoped_lock lock(mutex_);
  std::vector<LectureId> lectures;
  std::ranges::unique_copy(calls_, std::back_inserter(lectures));
  std::erase_if(lectures, [&](LectureId each) { return lapsed_.count(each) == calls_.count(each); });
  return lectures;
}

LectureFeed::LectureFeed(Reception& reception, LectureId lecture, const Address& presenter,
                         const CallKind& kind, std::uint32_t latency_ms)
    : reception_(reception),
      lecture_(lecture),
      key_(reception.key_of(lecture)),
      is_page_(kind.is_page()),
      copies_({presenter, std::bind_front(log_call, lecture), reception.copier_, kind, &reception.places_,
               format_lecture_id(lecture) + '/', latency_ms * 1ms}) {
  const std::scoped_lock lock(reception_.mutex_);
  if (reception_.is_full_for(lecture)) refusal_ = kTooManyCalls;
  reception_.calls_.insert(lecture);
}

LectureFeed::~LectureFeed() {
  note_lapse(false);
  if (refusal_) cause_ = Reception::explain(*refusal_);
  log_call(lecture_, cause_.empty() ? "has dropped" : "is hung up on: " + cause_);
  const std::scoped_lock lock(reception_.mutex_);
  reception_.calls_.extract(lecture_);
}

std::optional<Reception::Refusal> LectureFeed::pass_on(ByteView bytes) {
  if (const Instant now = monotonic_now(); !refusal_ && now >= next_look_at_) {
    next_look_at_ = now + kLookPeriod;
    const std::shared_ptr<const Bulletin> bulletin = reception_.bulletin();
    refusal_ = copies_.is_turned_away() ? kHasPresenter : refusal_by(*bulletin, lecture_);
    const auto open = bulletin->lectures.find(lecture_);
    if (!is_page_ && open != bulletin->lectures.end() &&
        open->second.booking.takes_only_a_page(reception_.time()))
      refusal_ = kHasPresenter;
    // The machine of a program that has frozen keeps its call up for good.
    if (!refusal_ && copies_.has_lapsed()) refusal_ = reception_.screen(lecture_);
    aim(*bulletin);
    note_lapse(copies_.has_lapsed());
  }
  if (!refusal_ && !bytes.empty()) copies_.put(bytes);
  return refusal_;
}

std::optional<Reception::Refusal> LectureFeed::pass_on_packets(ByteView packets) {
  constexpr std::size_t kSevenPackets = 1316;
  for (; packets.size() > kSevenPackets; packets = packets.subspan(kSevenPackets))
    pass_on(packets.first(kSevenPackets));
  return pass_on(packets);
}

bool LectureFeed::pass_on_all(const std::stop_token& stop, SrtCall& call,
                              const std::function<void(ByteView)>& watch) {
  std::array<std::uint8_t, kLargestSrtMessage> message{};
  for (std::optional<std::size_t> bytes = 0; bytes && !stop.stop_requested(); bytes = call.read(message)) {
    copies_.note_end(call.has_hung_up());
    if (watch) watch(ByteView(message).first(*bytes));
    if (pass_on(ByteView(message).first(*bytes)) || !cause_.empty()) return false;
  }
  copies_.note_end(call.has_hung_up());
  return true;
}

void LectureFeed::note_lapse(bool has_lapsed) {
  if (std::exchange(has_lapsed_, has_lapsed) == has_lapsed) return;
  const std::scoped_lock lock(reception_.mutex_);
  if (has_lapsed) {
    reception_.lapsed_.insert(lecture_);
  } else {
    reception_.lapsed_.extract(lecture_);
  }
}

void LectureFeed::aim(const Bulletin& bulletin) {
  const auto open = bulletin.lectures.find(lecture_);
  if (open == bulletin.lectures.end()) return copies_.aim_at({});
  // An encoder that the plan has dropped serves until its successor is ready, and then hangs up.
  std::vector<EncoderInlet> inlets = copies_.takers();
  for (const EncoderSlot& slot : open->second.plan.encoders) {
    if (slot.address == Address{}) continue;
    const Address inlet = source_port_of(slot.address);
    inlets.push_back({inlet, key_, std::string(kSrtScheme) + format_address(inlet)});
  }
  copies_.aim_at(inlets);
}

void FeedEndings::add(std::unique_ptr<LectureFeed> feed) {
  if (!feed) return;
  endings_.remove_if([](const auto& ending) { return ending.wait_for(0s) == std::future_status::ready; });
  // With no room for a thread, it ends here.
  std::ignore = try_to_start([&] {
    endings_.push_back(std::async(std::launch::async, [last = std::move(feed)]() mutable { last.reset(); }));
  });
}

}  // namespace holdfast::inline service
