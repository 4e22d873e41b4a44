#pragma once

#include "lab/search/dice.h"

// What the search's events are made of. None has its `at_s` yet.
namespace holdfast::inline lab::search {

// No event starts in this last part of a run, so that the fleet has time to heal.
inline constexpr double kHealingS = 12;
// Check 6 allows 10 s after the last fault, and then asks for a picture every 2 s.
inline constexpr double kSettlingS = 14;
inline constexpr double kLongestKeyWaitS = 4.3;

int relay_count(const Json& scenario);
double last_event_s(const Json& scenario);
// The latest time at which one of its events may begin or end.
double last_change_s(const Json& scenario);
// Lengthens the run until check 6 can tell whether the events have left anyone stuck.
void leave_time_to_settle(Json& scenario);

Json role(const char* name);
Json one_relay(int id);
Json random_viewers(Dice& dice, const Json& scenario);

Json viewer_event(Dice& dice, Json who);
// `peer` is used if it turns out to be a partition.
Json server_event(Dice& dice, Json who, Json peer);
// A relay that is neither well nor dead from `at_s` for `for_s`: it flaps, or loses most of its packets.
Json sickness(Dice& dice, Json who, double at_s, double for_s);

void add_event(Dice& dice, Json& scenario, double at_s, Json event);

}  // namespace holdfast::inline lab::search
