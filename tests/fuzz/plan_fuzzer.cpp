#include "control/plan/plan_exchange.h"
#include "control/plan/plan_file.h"
#include "core/wire/lecture_id.h"

// Nothing that a server is sent brings a lecture back, or names a host.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  static const PlanExchange first({}, "lecture",
                                  [](const Address& /*to*/, const PlanNews& news) { wire::write(news); });
  const ByteView bytes(data, size);
  PlanExchange plans = first;
  wire::dispatch<PlanNews>(bytes, [&](const PlanNews& news) { plans.on_news(Instant{1h}, {}, news); });
  invariant(!first.plan().is_newer_than(plans.plan()), "a plan gives way only to a newer one");
  invariant(plans.plan().relays.empty() && plans.plan().encoders.empty(), "only control names hosts");
  if (const auto entry = parse_plan_file(bytes)) plans.adopt({}, read_plan(entry->written_plan).value());
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const auto id = parse_hex_id(text))
    invariant(parse_hex_id(format_lecture_id(LectureId{*id})) == id, "an id is read as it was written");
  return 0;
}
