#pragma once

#include "core/relay/sections/messages.h"

// What passes between a host and its workers. Each way, it comes in order and none is lost.
namespace holdfast::inline core {

// The worker is to have a section of the lecture.
struct Opening {
  RelayConfig config;
};

// The host does not carry the lecture, or no longer.
struct Closing {
  wire::Refusal refusal;
};

struct ToWorker {
  LectureId lecture{};
  std::variant<ToSection, std::unique_ptr<Opening>, Closing> content;
};

// A viewer of the lecture has come. The answer is an Opening or a Closing.
struct SectionWanted {};

struct ToHost {
  LectureId lecture{};
  std::variant<ToTrunk, SectionWanted, CpuBudget> content;
};

}  // namespace holdfast::inline core
