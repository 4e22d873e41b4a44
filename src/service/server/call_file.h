#pragma once

#include "service/server/kept_text.h"
#include "transport/srt/srt_door.h"

namespace holdfast::inline service {

// The calls that a process serves, for the next one to hang up on, and their presenters' places.
class CallFile {
 public:
  CallFile(EventLoop& loop, const std::string& stem)
      : text_(loop, stem + ".calls"), places_(loop, stem + ".places") {}

  [[nodiscard]] ServedCalls kept() const;
  [[nodiscard]] std::string kept_places() const { return places_.kept(); }
  void keep(const ServedCalls& calls, std::string places);

 private:
  KeptText text_;
  KeptText places_;
};

}  // namespace holdfast::inline service
