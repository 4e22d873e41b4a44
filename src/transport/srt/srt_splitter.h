#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/ids.h"
#include "transport/srt/encoder_copy.h"
#include "transport/srt/srt_listener.h"

namespace holdfast::inline transport {

// An encoder, and the input at which it listens.
struct CopyTarget {
  std::string host;
  std::string input;
  std::string passphrase;
};

// Takes a presenter's SRT call, and copies its bytes unchanged to each encoder. It works on threads of its
// own.
class SrtSplitter {
 public:
  // Presenters give the passphrase of the first target, unless `input` has its own. `tell` gets log lines, on
  // any thread. Those and the error are free of secrets. The last three are as for draw_copy_name(), SrtPort
  // and CallPlaces::read().
  static tl::expected<std::unique_ptr<SrtSplitter>, std::string> open(
      const std::string& input, const std::vector<CopyTarget>& targets, const SrtListener::Tell& tell,
      std::string copier = "", const ServedCalls& former = {}, const std::string& kept_places = "");

  // What open() would say is wrong with these, short of taking the port.
  static std::optional<std::string> find_fault(const std::string& input,
                                               const std::vector<CopyTarget>& targets);

  // Where the targets' hosts are, in their order. The splitter looks up no name itself. A host that is about
  // to replace a target's is sent a copy too, which goes on unbroken when it has.
  void set_hosts(const std::vector<Address>& hosts, const std::vector<Address>& successors = {});
  // A place is good for one lecture, from its start on. The first call tells which the kept ones are of.
  void follow(LectureId lecture, bool has_started);
  [[nodiscard]] ServedCalls served() { return listener_->served(); }
  [[nodiscard]] std::string places() { return places_->write(wall_us_now()); }

 private:
  SrtSplitter(std::unique_ptr<SrtListener> listener, std::vector<SrtUrl> copies, SrtListener::Tell tell,
              std::string copier, std::shared_ptr<CallPlaces> places);
  std::string pass_on(const std::stop_token& stop, SrtCall& call);
  void run(const std::stop_token& stop);

  std::unique_ptr<SrtListener> listener_;
  std::vector<SrtUrl> copies_;
  SrtListener::Tell tell_;
  std::string copier_;
  std::shared_ptr<CallPlaces> places_;
  std::optional<LectureId> lecture_;
  std::mutex mutex_;
  std::vector<EncoderInlet> inlets_;
  std::jthread thread_;
};

}  // namespace holdfast::inline transport
