#pragma once

#include <set>
#include <string>
#include <vector>

#include "lab/check/fleet.h"

namespace holdfast::inline lab::check {

// All that is known of the run as a whole.
struct Evidence {
  const World& world;
  const Stream& stream;
  const RelayNumbering& numbering;
  const Fleet& fleet;
  Duration clock_error{};
};

struct Source {
  std::size_t log = 0;
  Trace* trace = nullptr;
};

struct Life {
  ViewerId id{};
  std::vector<Source> sources;  // every log that speaks of it
  TrueTime born = kForever;
  std::vector<Step> own;
  std::vector<const Trace*> at_relays;
  std::set<TrueTime> sent_away;  // by any relay
};

// One viewer through all its lives.
struct Subject {
  std::string name;
  const DescribedViewer* described = nullptr;
  std::vector<Life> lives;

  [[nodiscard]] const ViewerNote* note() const { return described == nullptr ? nullptr : described->note; }
  [[nodiscard]] bool is_covered() const { return described != nullptr && described->note->covered; }
  // A browser leaves no record, so only what the relays say of it can be judged.
  [[nodiscard]] bool keeps_records() const { return described != nullptr || !lives.front().own.empty(); }
};

// Their steps are not loaded yet: see lab/check/shards.h.
std::vector<Subject> gather_subjects(const World& world, std::vector<ScannedLog>& logs);

}  // namespace holdfast::inline lab::check
