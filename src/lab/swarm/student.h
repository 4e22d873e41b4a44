#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>

#include "core/base/random.h"
#include "core/forum/viewer_forum.h"
#include "core/viewer/viewer.h"
#include "service/records/true_time.h"

namespace holdfast::inline lab {

struct StudentOptions {
  std::filesystem::path tickets;  // a line for each of the world's viewers
  std::filesystem::path answers;  // with none, they answer no poll
  double answer_within_s = 10;
};

// What a swarm's students share. Any thread may call it.
class StudentBody {
 public:
  // Throws std::runtime_error if a file does not open, or has too few tickets.
  StudentBody(const StudentOptions& options, std::size_t viewers);

  // Empty unless each has their own.
  [[nodiscard]] std::string ticket_of(std::uint32_t viewer) const {
    return tickets_.empty() ? "" : tickets_[viewer];
  }
  [[nodiscard]] bool answers() const { return log_.is_open(); }
  [[nodiscard]] Duration answer_within() const { return answer_within_; }
  // A line of JSON. `at` is since the run's start.
  void note(TrueTime at, std::uint32_t viewer, std::string_view event, const std::string& fields = "");

 private:
  std::vector<std::string> tickets_;
  Duration answer_within_;
  std::mutex mutex_;
  std::ofstream log_;
};

// Answers each poll at random, a random time after it is shown, and notes what a person would see of that.
class Student {
 public:
  Student(StudentBody& body, std::uint32_t viewer, bool is_modelled)
      : body_(body), viewer_(viewer), is_modelled_(is_modelled), random_(viewer) {}

  void on_message(TrueTime now, ByteView message);
  [[nodiscard]] TrueTime due() const;
  // When it is due. Gives what to send on the status's connection.
  std::optional<wire::Writer> step(TrueTime now, const ViewerStatus& status);
  // Call it a few times a second.
  void review(TrueTime now, const ViewerStatus& status);

 private:
  void take_news(TrueTime now);

  StudentBody& body_;
  std::uint32_t viewer_;
  bool is_modelled_;
  Random random_;
  ViewerForum forum_;
  wire::ShownPoll poll_;
  TrueTime answer_at_ = kForever;
  std::uint32_t freezes_ = 0;
};

}  // namespace holdfast::inline lab
