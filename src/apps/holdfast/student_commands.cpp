#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "control/timetable/booking.h"
#include "service/console/students.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_revoke(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto order = std::make_shared<RevocationOrder>();
  CLI::Option* list = app.add_flag("--list")->description("Show what is revoked");
  app.add_option("--student", order->students, "Shut these students out, whatever link they have")
      ->excludes(list);
  app.add_option("--stream", order->stream, "Only from this stream; else from all")->excludes(list);
  app.add_option("--link", order->links, "End these links, whoever has them")->excludes(list);
  app.add_option("--id", order->ids, "As the list shows them")->excludes(list);
  app.add_flag("--undo", order->undoes, "Let them in again")->excludes(list);
  return [=] {
    order->stream = stream_if_any(order->stream);
    if (list->count() == 0) return revoke(sources(), *order, std::cout) ? 0 : kExitFailed;
    list_revocations(sources(), std::cout);
    return 0;
  };
}

std::function<int()> declare_student(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto text = std::make_shared<std::string>();
  app.add_option("text", *text, "A part of a name, an e-mail address or an id")->required();
  return [=] { return find_students(sources(), *text, std::cout) ? 0 : kExitFailed; };
}

std::function<int()> declare_course(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto course = std::make_shared<std::string>();
  const auto stream = std::make_shared<std::string>();
  app.require_subcommand(1);
  app.fallthrough();
  const CLI::App* list =
      app.add_subcommand("list", "Show the courses that are linked, or were launched from");
  CLI::App* link =
      app.add_subcommand("link", "Let a course's students watch a stream, and its instructors present");
  CLI::App* unlink = app.add_subcommand("unlink", "Take no more launches from a course");
  for (CLI::App* verb : {link, unlink})
    verb->add_option("course", *course, "The platform's id for it")->required();
  link->add_option("--stream", *stream, "As in the timetable")->required();
  app.fallthrough(false);
  return [=] {
    list->parsed() ? list_courses(sources(), std::cout)
                   : link_course(sources(), *course, stream_if_any(*stream), std::cout);
    return 0;
  };
}

std::function<int()> declare_attendance(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto lecture = std::make_shared<std::string>();
  const auto stream = std::make_shared<std::string>();
  CLI::Option* one = app.add_option("--lecture", *lecture, "Of the lecture with this id");
  app.add_option("--stream", *stream, "Of every lecture that this stream has had")->excludes(one);
  return [=] {
    print_attendance(sources(), *lecture, stream_if_any(*stream), std::cout);
    return 0;
  };
}

const RegisterCommand kRevoke("revoke", declare_revoke);
const RegisterCommand kStudent("student", declare_student);
const RegisterCommand kCourse("course", declare_course);
const RegisterCommand kAttendance("attendance", declare_attendance);

}  // namespace
}  // namespace holdfast::inline apps
