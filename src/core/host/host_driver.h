#pragma once

#include "core/base/event.h"
#include "core/relay/relay.h"

namespace holdfast::inline core {

struct ToWorker;

// What a host needs from whatever drives it. No method may call the host.
class HostDriver : public RelayHost {
 public:
  // It must last until on_forgotten().
  virtual Recorder& recorder_for(LectureId lecture) = 0;
  // Only a host of several workers calls it.
  virtual void send_to_worker(WorkerIndex /*worker*/, ToWorker&& /*message*/) {}
  // For what travels beside the stream. `relay` lasts until on_detached().
  virtual void on_attached(LectureId /*lecture*/, Relay& /*relay*/) {}
  virtual void on_detached(LectureId /*lecture*/) {}
  virtual void on_forgotten(LectureId /*lecture*/) {}
};

}  // namespace holdfast::inline core
