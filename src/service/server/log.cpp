#include "service/server/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <future>
#include <nlohmann/json.hpp>

#include "service/server/log_budget.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMaxWaitingLines = 4096;
constexpr std::chrono::seconds kLongestLastWrite{1};

struct Level {
  std::string_view name;
  spdlog::level::level_enum value;
};
constexpr std::array<Level, 5> kLevels{{{"debug", spdlog::level::debug},
                                        {"info", spdlog::level::info},
                                        {"warn", spdlog::level::warn},
                                        {"error", spdlog::level::err},
                                        {"off", spdlog::level::off}}};

// spdlog's own sink would wait with the stream's lock held, and exit() needs that lock.
template <int kDescriptor>
class Output final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = ::write(kDescriptor, line.data(), line.size());
  }
  void flush_() override {}
};

// spdlog's thread, whose own destructor would wait for ever for a reader.
struct Writer {
  ~Writer() {
    const auto finish =
        std::make_shared<std::packaged_task<void()>>([last = std::move(pool)]() mutable { last.reset(); });
    const std::future<void> finished = finish->get_future();
    start_detached([finish] { (*finish)(); });
    finished.wait_for(kLongestLastWrite);
  }

  std::shared_ptr<spdlog::details::thread_pool> pool =
      std::make_shared<spdlog::details::thread_pool>(kMaxWaitingLines, 1);
};

// Each has a thread of its own, so that neither holds up the other.
template <int kDescriptor>
spdlog::logger& lines_to(const char* pattern) {
  static Writer writer;
  static const auto instance = [&] {
    auto made =
        std::make_shared<spdlog::async_logger>("", std::make_shared<Output<kDescriptor>>(), writer.pool,
                                               spdlog::async_overflow_policy::overrun_oldest);
    made->set_pattern(pattern, spdlog::pattern_time_type::utc);
    return made;
  }();
  return *instance;
}

spdlog::logger& logger() {
  return lines_to<STDERR_FILENO>(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ",%v})");
}

std::string& common_members() {
  static auto* const members = new std::string;  // NOLINT(*-owning-memory): threads may log during exit
  return *members;
}

std::optional<std::uint64_t> admit(std::string_view event, std::string_view line) {
  static auto* const shared = new std::pair<std::mutex, LogBudget>;  // NOLINT(*-owning-memory): as above
  const std::scoped_lock lock(shared->first);
  return shared->second.admit(monotonic_now(), event, line);
}

std::string join(std::string text, Fields fields) {
  for (const LogField& field : fields) {
    text += text.empty() ? "" : ",";
    text += field.json();
  }
  return text;
}

}  // namespace

LogField::LogField(std::string_view name, std::string_view text)
    : json_(fmt::format("\"{}\":{}", name,
                        nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace))) {
}

std::string LogField::number_member(std::string_view name, double number) {
  return std::isfinite(number) ? fmt::format("\"{}\":{}", name, std::round(number * 1000) / 1000)
                               : fmt::format("\"{}\":null", name);
}

void set_log_level(const std::string& level) {
  const auto* found = std::ranges::find(kLevels, level, &Level::name);
  if (found == kLevels.end()) {
    throw std::runtime_error("log level: must be debug, info, warn, error or off");
  }
  logger().set_level(found->value);
}

void add_to_every_log_line(Fields fields) {
  common_members() += ',' + join({}, fields);
}

void log_event(LogLevel level, std::string_view event, Fields fields) {
  const Level& chosen = kLevels.at(static_cast<std::size_t>(level));
  if (!logger().should_log(chosen.value)) return;
  const std::string line =
      join(join({}, {{"level", chosen.name}, {"event", event}}) + common_members(), fields);
  const std::optional<std::uint64_t> left_out = level == LogLevel::kDebug ? 0 : admit(event, line);
  if (!left_out) return note_reached(HostLimit::kLogLines);
  logger().log(chosen.value, *left_out == 0 ? line : join(line, {{"left_out", *left_out}}));
}

void announce(Fields fields) {
  lines_to<STDOUT_FILENO>("{%v}").info(join({}, fields));
}

}  // namespace holdfast::inline service
