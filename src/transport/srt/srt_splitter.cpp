#include "transport/srt/srt_splitter.h"

#include <fmt/format.h>
#include <srt/srt.h>

#include <array>
#include <utility>

#include "transport/srt/call_copies.h"

namespace holdfast::inline transport {
namespace {

tl::expected<SrtUrl, std::string> parse_listener(const std::string& input, const std::string& passphrase) {
  const auto refusal = tl::unexpected<std::string>("it must be an SRT listener, such as srt://0.0.0.0:9000");
  if (!input.starts_with(kSrtScheme)) return refusal;
  auto url = parse_srt_url(input, passphrase);
  if (url && !url->listens) return refusal;
  return url;
}

SrtUrl caller_of(const SrtUrl& listener, const std::string& host) {
  const HostPort place{host, listener.place.port};
  return {.place = place,
          .options = {{"passphrase", listener.option("passphrase").value_or("")}},
          .label = std::string(kSrtScheme) + format_host_port(place)};
}

struct Plan {
  SrtUrl place;
  std::vector<SrtUrl> copies;
};

tl::expected<Plan, std::string> make_plan(const std::string& input, const std::vector<CopyTarget>& targets) {
  std::vector<SrtUrl> copies;
  for (const CopyTarget& target : targets) {
    const auto listener = parse_listener(target.input, target.passphrase);
    if (!listener) {
      return tl::unexpected(fmt::format("it is copied to the input that the file gives encoder {}: {}",
                                        copies.size() + 1, listener.error()));
    }
    copies.push_back(caller_of(*listener, target.host));
  }
  const auto place = parse_listener(input, copies.at(0).option("passphrase").value_or(""));
  if (!place) return tl::unexpected(place.error());
  return Plan{*place, std::move(copies)};
}

}  // namespace

std::optional<std::string> SrtSplitter::find_fault(const std::string& input,
                                                   const std::vector<CopyTarget>& targets) {
  const auto plan = make_plan(input, targets);
  return plan ? std::nullopt : std::optional(plan.error());
}

tl::expected<std::unique_ptr<SrtSplitter>, std::string> SrtSplitter::open(
    const std::string& input, const std::vector<CopyTarget>& targets, const SrtListener::Tell& tell,
    std::string copier, const ServedCalls& former, const std::string& kept_places) {
  auto plan = make_plan(input, targets);
  if (!plan) return tl::unexpected(plan.error());
  const auto tell_of_input = [tell, label = plan->place.label](const std::string& news) {
    tell("input " + label + " " + news);
  };
  const auto places = std::make_shared<CallPlaces>();
  places->read(kept_places);
  auto listener = SrtListener::open(plan->place, tell_of_input, former, places);
  if (!listener) return tl::unexpected(plan->place.label + ": " + listener.error());
  return std::unique_ptr<SrtSplitter>(new SrtSplitter(*std::move(listener), std::move(plan->copies),
                                                      tell_of_input, std::move(copier), places));
}

SrtSplitter::SrtSplitter(std::unique_ptr<SrtListener> listener, std::vector<SrtUrl> copies,
                         SrtListener::Tell tell, std::string copier, std::shared_ptr<CallPlaces> places)
    : listener_(std::move(listener)),
      copies_(std::move(copies)),
      tell_(std::move(tell)),
      copier_(std::move(copier)),
      places_(std::move(places)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void SrtSplitter::set_hosts(const std::vector<Address>& hosts, const std::vector<Address>& successors) {
  const std::scoped_lock lock(mutex_);
  inlets_.clear();
  const auto add = [&](const SrtUrl& url, Address host) {
    if (host != Address{}) host.port = url.place.port;
    inlets_.push_back({host, url.option("passphrase").value_or(""), url.label});
  };
  for (std::size_t target = 0; target < hosts.size(); ++target) {
    add(copies_.at(target), hosts[target]);
    if (target < successors.size() && successors[target] != Address{})
      add(copies_[target], successors[target]);
  }
}

void SrtSplitter::follow(LectureId lecture, bool has_started) {
  if (std::exchange(lecture_, lecture).value_or(lecture) != lecture) places_->set_closed(true);
  places_->set_closed(!has_started);
}

// Returns how the call ended.
std::string SrtSplitter::pass_on(const std::stop_token& stop, SrtCall& call) {
  CallCopies copies({.presenter = call.peer(),
                     .tell = tell_,
                     .copier = copier_,
                     .kind = call.kind(),
                     .places = places_.get()});
  std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message{};
  for (std::optional<std::size_t> bytes = 0; bytes && !stop.stop_requested(); bytes = call.read(message)) {
    copies.note_end(call.has_hung_up());
    {
      const std::scoped_lock lock(mutex_);
      copies.aim_at(inlets_);
    }
    if (*bytes != 0) copies.put(ByteView(message).first(*bytes));
    if (copies.is_turned_away()) {
      return fmt::format("turned away a second presenter, at {}: an encoder has another one",
                         format_ip(call.peer()));
    }
    if (copies.has_lapsed() && call.is_another_waiting()) {
      return "has dropped: it sends nothing, and another presenter is calling";
    }
  }
  copies.note_end(call.has_hung_up());
  return "has dropped";
}

void SrtSplitter::run(const std::stop_token& stop) {
  while (const std::unique_ptr<SrtCall> call = listener_->answer(stop)) tell_(pass_on(stop, *call));
}

}  // namespace holdfast::inline transport
