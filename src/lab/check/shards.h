#pragma once

#include <span>

#include "lab/check/evidence.h"

// A large run's steps do not fit in memory, so its viewers are loaded and judged one shard at a time.
namespace holdfast::inline lab::check {

// Each has at most `most_steps`, or one viewer. Viewers whose records share logs stay together, so that few
// logs are read for each shard.
std::vector<std::span<Subject>> cut_into_shards(std::vector<Subject>& subjects, std::size_t most_steps);

void load_shard(const ScanContext& context, const Records& records, std::span<const Subject> shard,
                std::vector<ScannedLog>& logs, unsigned threads);

// For a viewer of the loaded shard, before and after it is judged.
void take_own_steps(Subject& subject, const std::vector<ScannedLog>& logs);
void unload(Subject& subject);

}  // namespace holdfast::inline lab::check
