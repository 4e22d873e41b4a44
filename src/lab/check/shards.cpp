#include "lab/check/shards.h"

#include <utility>

#include "lab/check/parallel.h"

namespace holdfast::inline lab::check {
namespace {

std::size_t count_steps(const Subject& subject) {
  std::size_t steps = 0;
  for (const Life& life : subject.lives) {
    for (const Source& source : life.sources) {
      steps += source.trace->step_count;
    }
  }
  return steps;
}

void add_own_steps(Life& life, std::vector<Step> steps) {
  if (life.own.empty()) {
    life.own = std::move(steps);
  } else {
    life.own.insert(life.own.end(), steps.begin(), steps.end());
    std::ranges::stable_sort(life.own, {}, &Step::at);
  }
  if (!life.own.empty()) {
    life.born = std::min(life.born, life.own.front().at);
  }
}

}  // namespace

std::vector<std::span<Subject>> cut_into_shards(std::vector<Subject>& subjects, std::size_t most_steps) {
  std::ranges::stable_sort(subjects, {}, [](const Subject& subject) {
    return subject.note() == nullptr ? kRoot : subject.note()->home;
  });
  std::vector<std::span<Subject>> shards;
  std::size_t steps = 0;
  for (Subject& subject : subjects) {
    const std::size_t own = count_steps(subject);
    steps += own;
    if (shards.empty() || steps > most_steps) {
      shards.emplace_back(&subject, 1);
      steps = own;
    } else {
      shards.back() = {shards.back().data(), shards.back().size() + 1};
    }
  }
  return shards;
}

void load_shard(const ScanContext& context, const Records& records, std::span<const Subject> shard,
                std::vector<ScannedLog>& logs, unsigned threads) {
  std::vector<std::vector<ViewerId>> wanted(logs.size());
  for (const Subject& subject : shard) {
    for (const Life& life : subject.lives) {
      for (const Source& source : life.sources) {
        wanted[source.log].push_back(life.id);
      }
    }
  }
  std::vector<ScanContext> workers(threads, context);
  for_each_in_parallel(workers, logs.size(), [&](const ScanContext& own, std::size_t index) {
    if (!wanted[index].empty()) {
      load_steps(own, records.logs[index], wanted[index], logs[index]);
    }
  });
}

void take_own_steps(Subject& subject, const std::vector<ScannedLog>& logs) {
  for (Life& life : subject.lives) {
    for (const Source& source : life.sources) {
      if (logs[source.log].owner.role == NodeRole::kViewers) {
        add_own_steps(life, std::move(source.trace->steps));
      }
    }
  }
}

void unload(Subject& subject) {
  for (const Life& life : std::exchange(subject.lives, {})) {
    for (const Source& source : life.sources) {
      *source.trace = {};
    }
  }
}

}  // namespace holdfast::inline lab::check
