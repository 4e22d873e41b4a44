#include "lab/check/evidence.h"

#include <stdexcept>

namespace holdfast::inline lab::check {

std::vector<Subject> gather_subjects(const World& world, std::vector<ScannedLog>& logs) {
  std::map<ViewerId, Life> lives;
  for (ScannedLog& log : logs) {
    for (auto& [id, trace] : log.traces) {
      Life& life = lives.try_emplace(id, Life{.id = id}).first->second;
      life.sources.push_back({static_cast<std::size_t>(&log - logs.data()), &trace});
      if (log.owner.role != NodeRole::kViewers) {
        life.at_relays.push_back(&trace);
      }
    }
  }
  for (const ScannedLog& log : logs) {
    for (const auto& [id, at] : log.sent_away) {
      if (const auto life = lives.find(id); life != lives.end()) {
        life->second.sent_away.insert(at);
      }
    }
  }
  if (lives.empty() && !world.is_described()) {
    throw std::runtime_error("the records name no viewer, so there is nothing to judge");
  }
  std::vector<Subject> subjects;
  for (const auto& [number, viewer] : world.viewers) {
    Subject& subject = subjects.emplace_back(
        Subject{.name = fmt::format("viewer {} ({})", number, viewer.note->link), .described = &viewer});
    for (const LifeNote* note : viewer.lives) {
      auto node = lives.extract(note->viewer);
      Life& life = subject.lives.emplace_back(node ? std::move(node.mapped()) : Life{.id = note->viewer});
      life.born = std::min(life.born, note->born);
    }
  }
  for (auto& [id, life] : lives) {
    subjects.push_back({.name = world.name_of(id)});
    subjects.back().lives.push_back(std::move(life));
  }
  return subjects;
}

}  // namespace holdfast::inline lab::check
