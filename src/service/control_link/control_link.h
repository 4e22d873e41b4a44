#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "control/bulletin/bulletin.h"
#include "service/server/side_thread.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

// A report holds no time before 1970 or after 2106, and a certificate may.
inline sys_seconds reported_time(std::chrono::system_clock::time_point time) {
  return std::clamp(std::chrono::floor<std::chrono::seconds>(time), sys_seconds(),
                    sys_seconds(UINT32_MAX * 1s));
}

// A relay's or an agent's side of the control service. On threads of its own it reports to every control
// host, checks the signature of each new bulletin, and keeps the newest on disk. It belongs to the loop's
// thread.
class ControlLink {
 public:
  // It reads the stored bulletin at once, whose plans are recalled ones until control answers. `on_bulletin`
  // is called on the loop then, and for each newer one. Control takes that one to be in force once it has
  // returned.
  ControlLink(EventLoop& loop, const ServerSettings& settings, HostId id, std::function<void()> on_bulletin);
  ~ControlLink();

  // Of revision 0 if it has never had one.
  [[nodiscard]] const Bulletin& bulletin() const { return *bulletin_; }
  // For other threads to keep.
  [[nodiscard]] std::shared_ptr<const Bulletin> share() const { return bulletin_; }
  // In place of a control.input_secret. Empty if this host's file has one.
  [[nodiscard]] std::string lent_secret() const;
  // The newest as control signed it, with its revision.
  [[nodiscard]] std::pair<std::uint64_t, std::shared_ptr<const std::string>> signed_bulletin() const;
  // Follows it as if it had read it from its own disk, if it is sound and newer.
  void take_from_peer(std::string signed_text);
  // What it says from now on. It says nothing before the first.
  void report(HostReport report);
  // Why no control host answers. Empty if one does.
  [[nodiscard]] std::string trouble() const;
  // A control host that can read its database answers, and has no newer bulletin.
  [[nodiscard]] bool is_current() const;
  // Since any control host last answered, or since this was made.
  [[nodiscard]] Duration silence() const;
  // As ForumDesk::news_of() the lectures in its report. Zero if none has a sheet.
  [[nodiscard]] std::uint64_t forum_news() const;
  // Run on from control's last word of it.
  [[nodiscard]] std::optional<std::chrono::sys_time<Duration>> campus_time(Instant now) const;
  // That, or this host's own time while it has been told none.
  [[nodiscard]] sys_seconds best_time(Instant now) const;

 private:
  struct Shared;

  void follow();
  void hurry();

  std::shared_ptr<Shared> shared_;
  std::shared_ptr<const Bulletin> bulletin_;
  std::function<void()> on_bulletin_;
  std::optional<SideThread> storer_;
  std::optional<SideThread> copier_;
  std::deque<SideThread> callers_;
};

}  // namespace holdfast::inline service
