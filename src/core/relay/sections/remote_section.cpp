#include "core/relay/sections/remote_section.h"

#include <tuple>
#include <utility>

namespace holdfast::inline core {
namespace {

auto wishes(const wire::Requests& requests) {
  return std::tuple(requests.key, requests.anchor, requests.least_term);
}

}  // namespace

RemoteSection::RemoteSection(WorkerIndex worker, RelayConfig config, RelayHost& host, Recorder& recorder,
                             Send to_trunk)
    : worker_(worker),
      config_(std::move(config)),
      recorder_(recorder),
      to_trunk_(std::move(to_trunk)),
      section_(config_, stream_, map_, *this, host, *this) {}

// Each section numbers its own views.
void RemoteSection::record(const Event& event) {
  if (event.kind != EventKind::kPromoted && event.kind != EventKind::kDemoted) return recorder_.record(event);
  Event own = event;
  own.count = worker_;
  recorder_.record(own);
}

ViewerConnections& RemoteSection::viewers(Instant now) {
  if (now >= news_.lease_end) {
    news_.lease_end = kNever;
    section_.on_upheaval(now, Upheaval::kMembersLost);
  }
  return section_.viewers();
}

void RemoteSection::on_trunk_message(Instant now, ToSection message) {
  if (auto* answer = std::get_if<SeatAnswer>(&message.content)) return use(now, *answer);
  read(now, *std::get<std::unique_ptr<TrunkNews>>(message.content));
}

void RemoteSection::read(Instant now, TrunkNews& news) {
  const SessionId session_before = stream_.session;
  news.state.deepest_level = stream_.deepest_level;
  std::swap(static_cast<StreamState&>(stream_), news.state);
  const bool is_new_epoch = news.epoch != stream_.cache.epoch();
  if (is_new_epoch || news.is_afresh) stream_.cache = FrameCache(news.epoch);
  const Upheaval missed = session_before == stream_.session ? Upheaval::kMembersLost : Upheaval::kDetached;
  if (news.is_afresh) undergo(now, missed, session_before);
  if (news.is_afresh && is_new_epoch) undergo(now, Upheaval::kNewEpoch, {});
  undergo(now, news.upheaval, session_before);
  for (const SharedFrame& frame : std::exchange(news.frames, {})) {
    stream_.cache.add(std::make_shared<CutFrame>(frame->header(), frame->sealed()));
    has_new_frame_ = true;
  }
  if (news.map != news_.map) map_ = *news.map;
  news_ = std::move(news);
  section_.viewers().turns().set_link_part(now, news_.link_part);
  if (news_.wants_answer) ++owed_answers_;
  for (SoundTrack::Entry& entry : std::exchange(news_.sound, {})) {
    stream_.cache.sound().append(std::move(entry));
    has_new_sound_ = true;
  }
}

void RemoteSection::undergo(Instant now, Upheaval upheaval, SessionId session_before) {
  if (upheaval == Upheaval::kNone) return;
  section_.on_upheaval(now, upheaval);
  if ((upheaval == Upheaval::kMoved || upheaval == Upheaval::kDetached) && session_before != SessionId{})
    recorder_.record({.kind = EventKind::kDetached, .session = session_before, .count = worker_});
  has_new_frame_ = true;
  told_.reset();
}

void RemoteSection::on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier) {
  viewers(now).on_opened(now, connection, carrier);
}

void RemoteSection::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  if (const auto request = requests_.find(connection); request != requests_.end()) {
    wire::dispatch<wire::Hello>(message, [&newest = request->second.hello](const wire::Hello& hello) {
      if (hello.report.number >= newest.report.number) newest = hello;
    });
  }
  viewers(now).on_message(now, connection, message);
}

void RemoteSection::on_viewer_closed(Instant now, ConnectionId connection) {
  viewers(now).on_closed(now, connection);
}

std::optional<SeatVerdict> RemoteSection::judge(Instant /*now*/, ConnectionId connection,
                                                const wire::Hello& hello, SeatPass pass) {
  if (answered_ && answered_->first == pass) return std::exchange(answered_, std::nullopt)->second;
  if (requests_.try_emplace(connection, Request{pass, hello}).second)
    to_trunk_({std::make_unique<SeatRequest>(SeatRequest{connection, hello, pass})});
  return std::nullopt;
}

// Anything may have happened meanwhile, so the Door begins again, and may not come to ask.
void RemoteSection::use(Instant now, SeatAnswer& answer) {
  const Request request = std::move(requests_.at(answer.connection));
  requests_.erase(answer.connection);
  answered_.emplace(request.pass, std::move(answer.verdict));
  viewers(now).door().reconsider(now, answer.connection, request.hello);
  if (const auto unused = std::exchange(answered_, std::nullopt); unused && unused->second.grants_seat())
    give_back(answer.occupant);
}

Instant RemoteSection::poll(Instant now) {
  section_.on_running(now);
  ViewerConnections& connections = viewers(now);
  if (std::exchange(has_new_sound_, false)) section_.on_sound(now);
  if (std::exchange(has_new_frame_, false) || owed_answers_ > 0) section_.replan(now);
  connections.poll(now);
  if (owed_answers_ > 0) answer(now);
  if (!told_ || wishes(*told_) != wishes(section_.requests())) {
    told_ = section_.requests();
    to_trunk_({SectionRequests{stream_.cache.epoch(), *told_}});
  }
  return std::min(connections.deadline(), news_.lease_end);
}

void RemoteSection::answer(Instant now) {
  auto answer = std::make_unique<SectionAnswer>();
  answer->at = now;
  answer->questions = std::exchange(owed_answers_, 0);
  answer->upheavals = news_.upheavals;
  if (stream_.session != SessionId{}) answer->held = section_.review(now, news_.others);
  answer->view = section_.view();
  answer->hearing = section_.hearing();
  answer->link = link_sampler_.take(now, {}, seats());
  answer->keys = section_.key_queue(now);
  section_.describe(now, answer->status);
  section_.add_load(answer->status.own);
  answer->seats = section_.seated_connections();
  to_trunk_({std::move(answer)});
}

}  // namespace holdfast::inline core
