#pragma once

#include <iosfwd>

#include "service/config/load.h"
#include "service/recording_orders/give_order.h"

// These ask every recorder, and are false if one did not answer, which they tell `errors`.
namespace holdfast::inline service {

bool list_recordings(const Sources& sources, std::ostream& out, std::ostream& errors);
bool delete_recording(const Sources& sources, const std::string& lecture, std::ostream& out,
                      std::ostream& errors);
bool order_recording(const Sources& sources, const std::string& lecture, RecordingOrder order,
                     std::ostream& out, std::ostream& errors);

}  // namespace holdfast::inline service
