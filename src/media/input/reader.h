#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <tl/expected.hpp>

#include "media/input/input_place.h"
#include "media/input/playback.h"
#include "transport/srt/srt_listener.h"

namespace holdfast::inline media {

// Feeds a source from an input, on threads of its own. It opens a live input again whenever it drops.
class Reader {
 public:
  Reader(InputPlace place, WantedTracks wanted, Outlet output, std::function<void(const std::string&)> notice,
         std::unique_ptr<SrtListener> listener = {});

  // Waits until the input is open or listening. After an error the reader does nothing more. Call it once.
  tl::expected<void, std::string> wait_until_open() { return opened_.get_future().get(); }

 private:
  std::optional<Duration> attempt(const std::stop_token& stop);
  void run(const std::stop_token& stop);
  tl::expected<std::unique_ptr<Demuxer>, std::string> open(const std::stop_token& stop);
  tl::expected<std::unique_ptr<Demuxer>, std::string> answer_srt(const std::stop_token& stop);
  std::optional<Duration> play(const std::stop_token& stop, std::unique_ptr<Demuxer> demuxer);
  bool is_short_of_leader(const std::stop_token& stop);
  void end(const std::stop_token& stop);
  // Returns false if the first opening was reported before.
  bool report_opened(const tl::expected<void, std::string>& result);
  void tell(const std::string& news);

  const InputPlace place_;
  const WantedTracks wanted_;
  Outlet output_;
  std::function<void(const std::string&)> notice_;
  bool is_short_ = false;  // of the leader, when it was last played
  // A server that comes back has the same presenter, unless it has hung up, or said that it has none.
  bool awaits_presenter_ = true;
  std::string last_news_;
  std::atomic<bool> reported_ = false;
  std::promise<tl::expected<void, std::string>> opened_;
  std::unique_ptr<SrtListener> listener_;
  std::unique_ptr<DeviceThread> device_thread_;
  std::unique_ptr<Reader> backup_;  // of the presenter's second output
  std::jthread thread_;
};

}  // namespace holdfast::inline media
