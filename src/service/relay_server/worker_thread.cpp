#include "service/relay_server/worker_thread.h"

#include "core/wire/captions.h"
#include "core/wire/forum.h"
#include "core/wire/transcript.h"

namespace holdfast::inline service {
namespace {

// In a second. The core drops a connection for any more.
constexpr double kMostSideMessages = 500;
// What a slow thread carries with ease.
constexpr double kMbpsPerThread = 2000;
constexpr double kDenseMbpsPerThread = 800;  // about 600 seats
constexpr double kViewersPerThread = 500;

}  // namespace

std::uint32_t default_threads(double egress_mbps, bool is_stated, std::optional<std::uint32_t> max_viewers,
                              unsigned cores) {
  const double wanted = std::min(egress_mbps / (is_stated ? kDenseMbpsPerThread : kMbpsPerThread),
                                 max_viewers.value_or(WebTransportLimits().max_sessions) / kViewersPerThread);
  return std::clamp(static_cast<unsigned>(std::ceil(wanted)), 1U, std::clamp(cores * 3 / 4, 1U, 64U));
}

WorkerThread::WorkerThread(WorkerIndex index, double egress_mbps, ServerBasics& basics, Office& office)
    : egress_mbps_(egress_mbps),
      basics_(basics),
      office_(office),
      to_worker_(
          loop_,
          [this](ToWorker& message) { worker_.on_host_message(basics_.clock().now(), std::move(message)); }),
      worker_(index, *this),
      to_host_(basics.loop(),
               [&office, index](ToHost& message) { office.on_worker_message(index, std::move(message)); }),
      errands_(basics.loop(), [](const Errand& errand) { errand(); }) {}

std::jthread WorkerThread::start(WorkerPorts& ports) {
  ports_ = &ports;
  return std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), ("worker-" + std::to_string(ports_->index())).c_str());
    const std::stop_callback on_stop(stop, [this] { loop_.stop(); });
    try {
      loop_.run(std::bind_front(&WorkerThread::turn, this));
    } catch (const std::exception&) {
      basics_.loop().post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  });
}

Instant WorkerThread::turn(Instant machine_now) {
  const ServerClock& clock = basics_.clock();
  // Requests for seats do not wait for the sending.
  to_host_.deliver();
  const Instant core_due = clock.to_machine(worker_.poll(clock.from_machine(machine_now)));
  const Instant due = std::min(core_due, ports_->flush(machine_now));
  to_host_.deliver();
  errands_.deliver();
  return due;
}

void WorkerThread::send(ToWorker message) {
  to_worker_.add(std::move(message));
  to_worker_.deliver();
}

void WorkerThread::ask_to_measure(const HostState& host) {
  if (asked_at_ != kNever) return;
  const bool is_asked = loop_.post([this, host] {
    if (!meter_) meter_.emplace(kLongAgo, host.slowness, egress_mbps_);
    meter_->measure(*ports_, worker_.load(), host);
    worker_.set_cpu_budget(meter_->governor().budget());
    errands_.add([this, figures = meter_->figures()] {
      figures_ = figures;
      asked_at_ = kNever;
    });
  });
  if (is_asked) asked_at_ = monotonic_now();
}

void WorkerThread::send_to_viewer(ConnectionId connection, ByteView head, ByteView body) {
  ports_->send(connection, head, body);
}

void WorkerThread::close_viewer(ConnectionId connection) {
  ports_->close(connection);
  strike(connection);
}

void WorkerThread::visit_ended(const Visit& visit) {
  errands_.add([this, visit] { office_.visit_ended(visit); });
}

void WorkerThread::on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier,
                                    const Entrant& entrant) {
  errands_.add([this, connection, lecture = entrant.lecture, bearer = entrant.bearer] {
    office_.enrol(connection, lecture, bearer);
  });
  worker_.on_viewer_opened(now, entrant.lecture, connection, carrier, entrant.berth);
}

void WorkerThread::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  const auto may_ask = [&] {
    return side_messages_.try_emplace(connection, kMostSideMessages, kMostSideMessages)
        .first->second.try_spend(now, 1);
  };
  if (!wire::is_one_of<wire::CaptionRequest, wire::TranscriptRequest, wire::ForumPost, wire::ForumRequest>(
          message) ||
      !may_ask())
    return worker_.on_viewer_message(now, connection, message);
  errands_.add([this, connection, copy = Bytes(message.begin(), message.end())] {
    office_.take_side_message(connection, copy);
  });
}

void WorkerThread::on_viewer_closed(Instant now, ConnectionId connection) {
  worker_.on_viewer_closed(now, connection);
  strike(connection);
}

void WorkerThread::strike(ConnectionId connection) {
  side_messages_.erase(connection);
  errands_.add([this, connection] { office_.strike(connection); });
}

}  // namespace holdfast::inline service
