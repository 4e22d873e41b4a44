#include "service/relay_server/attendance_taker.h"

#include <fstream>
#include <utility>

#include "control/bulletin/host_report.h"
#include "control/plan/durable_file.h"
#include "service/control_link/any_control.h"
#include "service/server/log.h"
#include "service/server/server_basics.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kTellPeriod = 5s;
constexpr Duration kLongestLastCall = 3s;
constexpr std::size_t kStaysInACall = 10'000;

namespace fs = std::filesystem;

class StayKeeper {
 public:
  StayKeeper(const ServerSettings& settings, RelayId id) {
    if (!settings.state_dir.empty())
      file_ = fs::path(settings.state_dir) / (format_host_id(host_of(id)) + ".attendance");
  }

  void serve(AttendanceBook& book) try {
    if (file_.empty()) return book.note_loaded();
    const std::scoped_lock lock(mutex_);
    if (!is_loaded_) load(book);
    book.note_loaded();
    std::string text = write_stays(book.untold());
    if (text.empty()) {
      fs::remove(file_);
    } else if (text != stored_) {
      replace_file(file_, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
    stored_ = std::move(text);
    for (const fs::path& each : std::exchange(taken_in_, {})) fs::remove(each);
  } catch (const std::exception& error) {
    log_event(LogLevel::kError, "attendance not kept", {{"cause", error.what()}});
  }

 private:
  // Takes every line that is sound, and tells whether all were.
  static bool read(const fs::path& path, AttendanceBook& book) {
    std::ifstream lines(path, std::ios::binary);
    std::vector<Stay> stays;
    bool is_whole = true;
    for (std::string line; std::getline(lines, line);) {
      try {
        // A line with no end may have only a part of its student's id.
        stays.push_back(read_stays(lines.eof() ? line : line + '\n').at(0));
      } catch (const std::invalid_argument&) {
        is_whole = false;
      }
    }
    book.add_kept(stays);
    return is_whole && lines.eof() && !lines.bad();
  }

  // A file that cannot be read whole is set aside, and tried again at each start.
  void load(AttendanceBook& book) {
    const std::string aside = file_.filename().string() + ".unread-";
    std::vector<fs::path> files;
    fs::create_directories(file_.parent_path());
    for (const fs::directory_entry& each : fs::directory_iterator(file_.parent_path())) {
      if (each.path().filename().string().starts_with(aside)) files.push_back(each);
    }
    if (fs::exists(file_) && !read(file_, book)) {
      files.push_back(file_.parent_path() / (aside + std::to_string(draw_seed())));
      fs::rename(file_, files.back());
    }
    for (const fs::path& each : files) {
      if (read(each, book)) {
        taken_in_.push_back(each);
      } else {
        log_event(LogLevel::kError, "attendance not read",
                  {{"file", each.string()}, {"cure", "mend that file and restart the relay, or remove it"}});
      }
    }
    is_loaded_ = true;
  }

  std::mutex mutex_;
  fs::path file_;
  bool is_loaded_ = false;
  std::string stored_;
  std::vector<fs::path> taken_in_;
};

class StaySender {
 public:
  explicit StaySender(const ServerSettings& settings) : control_(settings) {}

  void serve(AttendanceBook& book) {
    const std::vector<Stay> untold = book.untold();
    std::span<const Stay> left = untold;
    while (!left.empty()) {
      const std::span<const Stay> part = left.first(std::min(left.size(), kStaysInACall));
      if (!control_.post("/stays", write_stays(part))) break;
      book.strike_out(part);
      left = left.subspan(part.size());
    }
    const bool was_refused = std::exchange(is_refused_, !left.empty());
    if (is_refused_ && !was_refused) {
      log_event(LogLevel::kError, "attendance not taken",
                {{"stays", left.size()}, {"cause", "control does not answer, or its log says why"}});
    }
    if (was_refused && !is_refused_) log_event(LogLevel::kInfo, "attendance taken again");
  }

 private:
  AnyControl control_;
  bool is_refused_ = false;
};

SideThread::Job job_of(const auto& worker, const std::shared_ptr<AttendanceBook>& book) {
  return [worker, book](bool /*is_asked*/) {
    worker->serve(*book);
    return SideThread::Sequel();
  };
}

}  // namespace

AttendanceTaker::AttendanceTaker(EventLoop& loop, const ServerSettings& settings, RelayId id)
    : book_(std::make_shared<AttendanceBook>()),
      last_call_(std::make_shared<std::promise<void>>()),
      keep_(job_of(std::make_shared<StayKeeper>(settings, id), book_)),
      keeper_(loop, kTellPeriod, keep_),
      sender_(loop, kTellPeriod,
              [send = job_of(std::make_shared<StaySender>(settings), book_),
               last_call = last_call_](bool is_last) {
                send(is_last);
                if (is_last) last_call->set_value();
                return SideThread::Sequel();
              }) {}

AttendanceTaker::~AttendanceTaker() {
  keep_(true);
  if (book_->untold().empty()) return;
  const std::future<void> ended = last_call_->get_future();
  sender_.ask();
  if (ended.wait_for(kLongestLastCall) == std::future_status::ready) keep_(true);
}

void AttendanceTaker::add(std::vector<Stay> seen) {
  book_->add_seen(std::move(seen));
}

}  // namespace holdfast::inline service
