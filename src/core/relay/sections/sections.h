#pragma once

#include "core/relay/section.h"
#include "core/relay/sections/section_link.h"
#include "core/relay/sections/whereabouts.h"

namespace holdfast::inline core {

// All of a trunk's sections, as if they were one: its own, which it calls, and those of other workers, to
// which it writes.
class Sections final : private AdmissionDesk {
 public:
  // With no `workers` there is only its own.
  Sections(const RelayConfig& config, const Stream& stream, const FleetMap& map, Admission& admission,
           RelayHost& host, Recorder& recorder, WorkerPort* workers);

  [[nodiscard]] Section& own() { return own_; }
  [[nodiscard]] const Section& own() const { return own_; }
  void open(WorkerIndex worker);
  // True if it changed the requests.
  bool on_message(Instant now, WorkerIndex worker, ToTrunk message);

  void on_frame(const SharedFrame& frame);
  void on_sound(Instant now);
  void on_stream_changed() { has_news_ = true; }
  void on_upheaval(Instant now, Upheaval upheaval);
  // Tells the others what is new, and asks for their answers in time for the report. Returns when to call it
  // again.
  Instant publish(Instant now, Instant report_at, Instant lease_end);
  // The lecture's part, which the sections share by their needs.
  void set_link_part(Instant now, double part);

  // For a report: what all their members hold.
  wire::Holdings review(Instant now);
  [[nodiscard]] std::size_t citations() const { return cited_.size(); }
  void record_citations() const;
  void add_link_samples(LinkGauge::Sample& sum);

  [[nodiscard]] bool has_members();
  [[nodiscard]] wire::Requests requests() const;
  [[nodiscard]] std::size_t seated() const;
  // Those of them for whom their own thread has no CPU. A seat never changes its thread.
  [[nodiscard]] std::size_t crowded() const;
  [[nodiscard]] std::vector<ConnectionId> seats() const;
  [[nodiscard]] KeyQueue key_queue(Instant now) const;
  // Adds what only the seats know.
  void add_load(Load& load) const;
  void describe(Instant now, RelayStatus& status) const;

 private:
  std::optional<SeatVerdict> judge(Instant now, ConnectionId connection, const wire::Hello& hello,
                                   SeatPass pass) override;
  void give_back(Occupant occupant) override { take_back(0, occupant); }
  void tell(Note note) override { note(admission_); }
  [[nodiscard]] bool is_closed() const override { return admission_.is_closed(); }
  [[nodiscard]] double stream_cap_mbps() const override { return admission_.stream_cap_mbps(); }
  [[nodiscard]] wire::Audience audience() const override { return admission_.audience(); }
  [[nodiscard]] Vacancy room() const override { return room_beside(own_.waiting()); }
  [[nodiscard]] std::size_t to_move() const override { return to_move_of(0, own_.seats().size()); }

  SeatAnswer answer(Instant now, WorkerIndex worker, const wire::Hello& hello, SeatPass pass);
  void take_back(WorkerIndex worker, Occupant occupant);
  void write_to(SectionLink& link, Upheaval upheaval, bool wants_answer = false);
  [[nodiscard]] std::size_t waiting() const;
  [[nodiscard]] Hearing hearing_beside(const SectionLink* section) const;
  [[nodiscard]] Vacancy room_beside(std::size_t own_waiting) const;
  [[nodiscard]] std::size_t to_move_of(WorkerIndex worker, std::size_t own_seated) const;
  [[nodiscard]] double share_of(std::size_t own_seated, std::size_t own_waiting) const;

  const Stream& stream_;
  const FleetMap& map_;
  Admission& admission_;
  Recorder& recorder_;
  WorkerPort* workers_;
  Section own_;
  std::vector<SectionLink> links_;
  Whereabouts viewers_;
  Whereabouts holders_;
  std::vector<std::pair<WorkerIndex, std::uint32_t>> cited_;  // the views in the last review
  std::shared_ptr<const FleetMap> published_map_;
  Instant lease_end_ = kNever;
  Instant asked_for_ = kLongAgo;  // the report
  double link_part_ = 1;
  bool has_news_ = false;
};

}  // namespace holdfast::inline core
