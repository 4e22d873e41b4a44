#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/bookings.h"
#include "service/console/calendars.h"
#include "service/console/lectures.h"

namespace holdfast::inline apps {
namespace {

struct BookingOrder {
  std::map<std::string, std::string> fields;
  std::string file;  // a timetable, in place of those
  std::string calendar;
};

CLI::App* declare_add(CLI::App& app, BookingOrder& order) {
  CLI::App* add =
      app.add_subcommand("add", "Book or change a lecture, or all those of a CSV file or a calendar");
  CLI::Option* file = add->add_option("--csv", order.file, "A file with the columns stream, from and until");
  CLI::Option* calendar =
      add->add_option("--calendar", order.calendar, "An iCalendar file, or a feed's URL")->excludes(file);
  const auto setter = [&order](const std::string& name) {
    return [&order, name](const std::string& value) { order.fields[name] = value; };
  };
  const auto add_field = [&](const std::string& name, const char* help) {
    std::string flag = "--" + name;
    std::ranges::replace(flag, '_', '-');
    add->add_option_function<std::string>(flag, setter(name), help)->excludes(file);
  };
  add_field("from", "Its start, such as 2027-02-01T09:00+01:00");
  add_field("until", "When it is ended, even if its presenter goes on");
  add_field("title", "For the list");
  add_field("class_size", "The seats that are kept for it; else 30");
  add_field("max_mbps", "Its stream's highest rate; else the highest that fits");
  add_field("site", "Where most of its class is");
  add_field("room", "The room whose encoder it gets for its hours");
  add_field("input", "What FFmpeg opens, such as a camera, or test; else a presenter calls by SRT");
  for (const char* flag : {"--from", "--until", "--title", "--room"}) calendar->excludes(flag);
  add->add_option_function<std::string>("--zone", setter("zone"), "For a calendar's times that name none")
      ->needs(calendar);
  add->add_flag("--record{yes},--no-record{no}")
      ->description("Record it, so that students can rewind and replay it")
      ->each(setter("record"))
      ->excludes(file);
  return add;
}

std::function<int()> declare_lecture(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"fleet.stream", "control.address"});
  const auto admin = std::make_shared<std::string>();
  const auto id = std::make_shared<std::string>();
  app.add_option("--admin", *admin, "An encoder's admin HOST:PORT; else that in the config");
  app.require_subcommand(1);
  app.fallthrough();
  const auto order = std::make_shared<BookingOrder>();
  const CLI::App* add = declare_add(app, *order);
  const CLI::App* list = app.add_subcommand("list", "Show the timetable, or with none the stream's lecture");
  CLI::App* start = app.add_subcommand(
      "start", "Begin an open lecture before its hour, or with no timetable the next after an end");
  const CLI::Option* this_call =
      start->add_flag("--this-call")
          ->description("With no timetable: show the call that is up, and not only a later one");
  start->add_option("id", *id, "On a campus: which one, or its stream");
  app.add_subcommand("end", "End a lecture for every student, and for good")
      ->add_option("id", *id, "Which one; else the one that has begun");
  CLI::App* remove =
      app.add_subcommand("remove", "Take a lecture out of the timetable, and end it if it is on");
  remove->add_option("id", *id, "Which one")->required();
  CLI::App* keys = app.add_subcommand("keys", "Show what a booked lecture's presenter and captioner need");
  CLI::App* record = app.add_subcommand("record", "Turn a booked lecture's recording on");
  CLI::App* no_record = app.add_subcommand("no-record", "Take a booked lecture off the record");
  for (CLI::App* each : {keys, record, no_record})
    each->add_option("id", *id, "Which one, or a stream for its open or next one")->required();
  app.fallthrough(false);
  const auto run = [=] {
    const bool asks_control = admin->empty() && has_control(sources());
    if (!order->file.empty()) return add_timetable(sources(), order->file, std::cout, std::cerr);
    if (!order->calendar.empty())
      return add_calendar(sources(), order->calendar, order->fields, std::cout, std::cerr);
    if (remove->parsed()) return close_booking(sources(), "remove", *id, std::cout);
    if (add->parsed()) {
      add_booking(sources(), order->fields, std::cout);
    } else if (keys->parsed()) {
      show_lecture_keys(sources(), *id, std::cout);
    } else if (record->parsed() || no_record->parsed()) {
      give_order(sources(), record->parsed() ? "record" : "no-record", *id, std::cout);
    } else if (list->parsed()) {
      asks_control ? list_bookings(sources(), std::cout) : list_lectures(sources(), *admin, std::cout);
    } else if (start->parsed()) {
      asks_control ? give_order(sources(), "start", *id, std::cout)
                   : start_lecture(sources(), *admin, this_call->count() > 0, std::cout);
    } else {
      return asks_control ? close_booking(sources(), "end", *id, std::cout)
                          : end_lecture(sources(), *admin, *id, std::cout);
    }
    return true;
  };
  return [run] { return run() ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered("lecture", declare_lecture);

}  // namespace
}  // namespace holdfast::inline apps
