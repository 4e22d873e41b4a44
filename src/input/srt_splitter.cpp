#include "input/srt_splitter.h"

#include <fmt/format.h>
#include <srt/srt.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <utility>

#include "av1/wait.h"
#include "base/bytes.h"
#include "net/clock.h"

namespace holdfast {
namespace {

constexpr Duration kRedialPause = 200ms;
// Enough that an encoder which answers at once gets the presenter's first key frame.
constexpr Duration kLongestWait = 500ms;

// One call's way to one encoder. An encoder that is slow or away holds up no other.
class EncoderCopy {
 public:
  EncoderCopy(const InputPlace& place, const SrtListener::Tell& tell) : place_(place), tell_(tell) {}

  void put(ByteView bytes) {
    const Instant now = monotonic_now();
    const std::scoped_lock lock(mutex_);
    while (!waiting_.empty() && now - waiting_.front().first > kLongestWait) waiting_.pop_front();
    waiting_.emplace_back(now, Bytes(bytes.begin(), bytes.end()));
    changed_.notify_one();
  }

 private:
  std::optional<Bytes> take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !waiting_.empty(); })) return std::nullopt;
    Bytes bytes = std::move(waiting_.front().second);
    waiting_.pop_front();
    return bytes;
  }

  AVIOContext* dial(std::stop_token& stop) const {
    const AVIOInterruptCB interrupt{
        [](void* token) { return static_cast<std::stop_token*>(token)->stop_requested() ? 1 : 0; }, &stop};
    AVDictionary* options = nullptr;
    for (const auto& [name, value] : place_.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
    AVIOContext* call = nullptr;
    avio_open2(&call, place_.url.c_str(), AVIO_FLAG_WRITE, &interrupt, &options);
    av_dict_free(&options);
    return call;
  }

  void run(std::stop_token stop) {
    std::optional<bool> was_reached;
    do {
      AVIOContext* call = dial(stop);
      if (!stop.stop_requested() && std::exchange(was_reached, call != nullptr) != (call != nullptr)) {
        tell_(call != nullptr ? "is copied to " + place_.label
                              : "cannot be copied to " + place_.label + ": no answer, or a wrong passphrase");
      }
      while (call != nullptr && call->error == 0) {
        const std::optional<Bytes> bytes = take(stop);
        if (!bytes) break;
        avio_write(call, bytes->data(), static_cast<int>(bytes->size()));
        avio_flush(call);
      }
      avio_closep(&call);
    } while (sleep_until(stop, monotonic_now() + kRedialPause));
  }

  const InputPlace& place_;
  const SrtListener::Tell& tell_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::pair<Instant, Bytes>> waiting_;
  std::jthread thread_{[this](std::stop_token stop) { run(std::move(stop)); }};
};

tl::expected<InputPlace, std::string> parse_listener(const std::string& input,
                                                     const std::string& passphrase) {
  const auto refusal = tl::unexpected<std::string>("it must be an SRT listener, such as srt://0.0.0.0:9000");
  if (input.empty()) return refusal;
  auto place = parse_input(input, passphrase);
  if (place && !place->srt_listens_at) return refusal;
  return place;
}

InputPlace caller_of(const InputPlace& listener, const std::string& host) {
  const std::string url = "srt://" + format_host_port({host, listener.srt_listens_at->port});
  InputPlace caller{
      .url = url,
      .options = {{"mode", "caller"}, {"linger", "0"}, {"payload_size", std::to_string(SRT_LIVE_MAX_PLSIZE)}},
      .label = url};
  if (const auto passphrase = listener.option("passphrase"))
    caller.options.emplace_back("passphrase", *passphrase);
  return caller;
}

}  // namespace

tl::expected<std::unique_ptr<SrtSplitter>, std::string> SrtSplitter::open(
    const std::string& input, const std::vector<CopyTarget>& targets, const SrtListener::Tell& tell) {
  av_log_set_level(AV_LOG_QUIET);
  std::vector<InputPlace> copies;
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
  const auto tell_of_input = [tell, label = place->label](const std::string& news) {
    tell("input " + label + " " + news);
  };
  auto listener = SrtListener::open(*place, tell_of_input);
  if (!listener) return tl::unexpected(place->label + ": " + listener.error());
  return std::unique_ptr<SrtSplitter>(
      new SrtSplitter(*std::move(listener), std::move(copies), tell_of_input));
}

SrtSplitter::SrtSplitter(std::unique_ptr<SrtListener> listener, std::vector<InputPlace> copies,
                         SrtListener::Tell tell)
    : listener_(std::move(listener)),
      copies_(std::move(copies)),
      tell_(std::move(tell)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

// The encoders are called afresh for each presenter, so they see just what a direct call would show them.
void SrtSplitter::run(const std::stop_token& stop) {
  while (const std::unique_ptr<ByteFeed> call = listener_->answer(stop)) {
    std::list<EncoderCopy> copies;
    for (const InputPlace& place : copies_) copies.emplace_back(place, tell_);
    std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message{};
    for (int bytes = 0; bytes >= 0 && !stop.stop_requested(); bytes = call->read(message)) {
      if (bytes == 0) continue;
      for (EncoderCopy& copy : copies) copy.put(ByteView(message).first(static_cast<std::size_t>(bytes)));
    }
    tell_("has dropped");
  }
}

}  // namespace holdfast
