#include "core/relay/trunk.h"

#include <utility>

#include "core/fleet/holdings.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

std::vector<wire::MapCard> cards_of(const std::vector<ListedContact>& listed) {
  std::vector<wire::MapCard> cards;
  cards.reserve(listed.size());
  for (const auto& [id, site, contact] : listed) cards.push_back({id, locate(site, {}).site, contact});
  return cards;
}

}  // namespace

Trunk::Trunk(Instant now, RelayConfig config, RelayHost& host, Recorder& recorder, WorkerPort* workers)
    : config_(std::move(config)),
      map_(cards_of(config_.listed)),
      admission_(config_, stream_, map_),
      sections_(config_, stream_, map_, admission_, host, recorder, workers),
      tree_(now, config_, stream_, map_, *this, host, recorder),
      box_office_(config_, stream_, map_, admission_, tree_, sections_) {
  box_office_.update_welcome(now);
}

ViewerConnections& Trunk::viewers(Instant now) {
  tree_.uplink().check_lease(now);
  return sections_.own().viewers();
}

void Trunk::on_server_message(Instant now, const Address& from, ByteView message) {
  tree_.uplink().check_lease(now);
  sections_.on_stream_changed();
  if (tree_.on_message(now, from, message)) requests_changed_ = true;
}

void Trunk::on_section_message(Instant now, WorkerIndex worker, ToTrunk message) {
  tree_.uplink().check_lease(now);
  if (sections_.on_message(now, worker, std::move(message))) requests_changed_ = true;
}

void Trunk::drain(Instant now, Duration timeout) {
  tree_.uplink().check_lease(now);
  box_office_.drain(now, timeout);
}

Instant Trunk::poll(Instant now) {
  sections_.own().on_running(now);
  tree_.uplink().check_lease(now);
  publish(now);  // so that no other worker waits while this one sends
  // A loan would shrink as the class fills, if its receipt left behind the frame's copies.
  if (stream_.stream_status.rate().is_dense()) {
    stream_.carried = std::min(admission_.carried(now), tree_.children().carried());
    tree_.poll_upward(now);
  }
  if (now >= tree_.children().deadline()) serve_children(now);
  const bool is_review_due = now >= next_review_at_;
  if (std::exchange(has_new_frame_, false) || is_review_due) {
    sections_.own().replan(now);
    requests_changed_ = true;
  }
  sections_.own().viewers().poll(now);
  if (is_review_due) review(now);
  if (std::exchange(requests_changed_, false) || sections_.requests().key)
    tree_.request(now, sections_.requests());
  tree_.poll_upward(now);
  if (now >= next_review_at_) review(now);  // it has just moved to another parent
  const Instant ask_at = publish(now);
  return std::min({next_review_at_, ask_at, tree_.deadline(), sections_.own().viewers().deadline()});
}

Instant Trunk::publish(Instant now) {
  const Uplink& uplink = tree_.uplink();
  return sections_.publish(now, next_review_at_, uplink.is_attached() ? uplink.lease_end() : kNever);
}

void Trunk::serve_children(Instant now) {
  box_office_.share_link(now);
  const std::uint64_t sent = tree_.serve_children(now);
  sections_.own().viewers().turns().charge_egress(now, sent);
  link_sampler_.on_sent_to_children(sent);
  sections_.own().viewers().turns().keep_deadline(now, tree_.children().deadline());
}

void Trunk::review(Instant now) {
  next_review_at_ = now + kReportInterval;
  Uplink& uplink = tree_.uplink();
  LinkGauge::Sample sample = link_sampler_.take(now, uplink.upward_queue(), sections_.own().seats());
  sections_.add_link_samples(sample);
  admission_.measure_link(now, sample);
  box_office_.review(now);
  sections_.set_link_part(now, admission_.link_part());
  stream_.deepest_level = std::min(admission_.deepest_level(), own_deepest_level_);
  if (tree_.children().counts_any()) sections_.own().viewers().turns().keep_pace(2 * kReportInterval);
  uplink.set_subtree(tree_.children().load(now).relays + 1);
  if (!uplink.is_attached()) return;
  if (uplink.has_lost_members(now)) {
    sections_.on_upheaval(now, Upheaval::kMembersLost);
    tree_.children().dismiss_counted();
  }
  box_office_.tell_of_seats(now);
  send_report(now);
}

void Trunk::send_report(Instant now) {
  Children& children = tree_.children();
  const Tally tally = children.tally(now, stream_.clock.at(now), sections_.review(now), stream_.lag_limit,
                                     stream_.common_age(now));
  wire::Report report{.epoch = stream_.cache.epoch(), .holdings = tally.holdings};
  // It may be read too late to keep the members, so no declaration may rest on it.
  if (stream_.is_carrying_members && (!tally.cited.empty() || sections_.has_members()))
    report.holdings.frames.clear();
  box_office_.fill_in(now, report);
  last_report_at_ = now;
  tree_.uplink().send_report(now, std::move(report), sections_.own().view(),
                             tally.cited.size() + sections_.citations(), [&] {
                               children.record_citations(tally);
                               sections_.record_citations();
                             });
  children.dismiss_given_up(tally);
}

void Trunk::on_attached(Instant now) {
  box_office_.update_welcome(now);
  next_review_at_ = std::max(now, last_report_at_ + kReportInterval);
}

void Trunk::on_moved(Instant now) {
  sections_.on_upheaval(now, Upheaval::kMoved);
  next_review_at_ = now;
}

void Trunk::on_detached(Instant now) {
  box_office_.update_welcome(now);
  sections_.on_upheaval(now, Upheaval::kDetached);
}

void Trunk::on_new_epoch() {
  sections_.on_upheaval(last_report_at_, Upheaval::kNewEpoch);
  has_new_frame_ = true;  // so that no request of the old epoch is passed on
}

void Trunk::on_frame(const SharedFrame& frame) {
  has_new_frame_ = true;
  admission_.on_frame(stream_.heard_at, *frame);
  sections_.on_frame(frame);
}

RelayStatus Trunk::status(Instant now) const {
  RelayStatus status{.starved = stream_.is_starved(now),
                     .source = stream_.stream_status.source,
                     .common_age = stream_.common_age(now),
                     .fleet = stream_.stream_status.fleet,
                     .stream_cap_mbps = stream_.stream_status.rate().counted_mbps(),
                     .stream_bytes = stream_.received_bytes};
  tree_.describe(now, status);
  sections_.describe(now, status);
  box_office_.describe(now, status);
  return status;
}

}  // namespace holdfast::inline core
