#include "service/relay_server/attendance_taker.h"

#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>

#include "control/bulletin/host_report.h"
#include "control/plan/durable_file.h"
#include "service/control_link/any_control.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kTellPeriod = 5s;
constexpr std::size_t kStaysInACall = 10'000;
// Weeks of a large campus with control down.
constexpr std::size_t kMostUntoldStays = 500'000;

}  // namespace

struct AttendanceTaker::Book {
  Book(const ServerSettings& settings, RelayId id) : control(settings) {
    if (!settings.state_dir.empty())
      file = settings.state_dir + '/' + format_host_id(host_of(id)) + ".attendance";
  }

  void load() {
    std::ostringstream text;
    text << std::ifstream(file, std::ios::binary).rdbuf();
    untold = read_stays(text.str());
  }

  // False if nobody has been seen since the last time.
  bool gather() {
    std::unique_lock lock(mutex);
    std::vector<Stay> news = std::exchange(seen, {});
    lock.unlock();
    if (news.empty()) return false;
    // A stay that goes on keeps its start, and so its row in the catalogue.
    const sys_seconds first = news.front().until;
    std::ranges::move(news, std::back_inserter(going_on));
    join_stays(going_on);
    std::erase_if(going_on, [first](const Stay& stay) { return stay.until < first; });
    if (untold.size() >= kMostUntoldStays) {
      log_event(LogLevel::kError, "attendance not kept",
                {{"cause", "500,000 stays wait for control already"}});
      return false;
    }
    untold.insert(untold.end(), going_on.begin(), going_on.end());
    join_stays(untold);
    return true;
  }

  void tell() try {
    if (!std::exchange(is_loaded, true)) load();
    const bool has_news = gather();
    while (!untold.empty()) {
      const std::size_t count = std::min(untold.size(), kStaysInACall);
      if (!control.post("/stays", write_stays(std::span(untold).last(count)))) break;
      untold.resize(untold.size() - count);
    }
    if (untold.empty()) {
      std::filesystem::remove(file);
    } else if (has_news && !file.empty()) {
      const std::string text = write_stays(untold);
      replace_file(file, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
  } catch (const std::exception& error) {
    log_event(LogLevel::kError, "attendance not kept", {{"cause", error.what()}});
  }

  std::mutex mutex;
  std::vector<Stay> seen;
  // The rest is the thread's own.
  AnyControl control;
  std::filesystem::path file;
  bool is_loaded = false;
  std::vector<Stay> going_on;
  std::vector<Stay> untold;
};

AttendanceTaker::AttendanceTaker(EventLoop& loop, const ServerSettings& settings, RelayId id)
    : book_(std::make_shared<Book>(settings, id)),
      sender_(loop, kTellPeriod, [book = book_](bool /*is_asked*/) {
        book->tell();
        return SideThread::Sequel();
      }) {}

void AttendanceTaker::add(std::vector<Stay> seen) {
  const std::scoped_lock lock(book_->mutex);
  if (book_->seen.size() < kMostUntoldStays) std::ranges::move(seen, std::back_inserter(book_->seen));
}

}  // namespace holdfast::inline service
