#pragma once

#include <string>
#include <thread>

#include "service/records/record_store.h"

namespace holdfast::inline service {

// Notes each second what this process has spent its time on, for as long as it lives.
class UsageNotes {
 public:
  // `store` must outlive it.
  UsageNotes(RecordStore& store, const LogOwner& owner);

 private:
  std::jthread thread_;
};

}  // namespace holdfast::inline service
