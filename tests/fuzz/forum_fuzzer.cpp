#include <nlohmann/json.hpp>

#include "control/forum_call/forum_call.h"
#include "core/forum/viewer_forum.h"

namespace {

using namespace holdfast;

constexpr LectureId kLecture{1};
constexpr ConnectionId kConnection{1};

// A relay and a viewer that hear each other, and the input too.
class Pair final : RelayForum::Host {
 public:
  void hear(ByteView message) {
    relay_.on_viewer_message(now_, kConnection, {kLecture, "", {}}, message);
    viewer_.on_message(now_, message);
    wire::dispatch<wire::ForumPost>(message, [&](const wire::ForumPost& post) { viewer_.post(now_, post); });
    run();
  }

  void reply(ForumReply reply) {
    relay_.keep_house(now_, 1);
    run();
    relay_.on_reply(now_, std::move(reply));
    for (int round = 0; round < 8; ++round) run();
  }

 private:
  void run() {
    now_ += 100ms;
    relay_.poll(now_);
    if (const auto message = viewer_.poll(now_, {kConnection, 200ms}))
      relay_.on_viewer_message(now_, kConnection, {kLecture, "ada", {}}, message->view());
    const Sheet sheet = viewer_.take_sheet().value_or(Sheet{});
    for (const wire::TextKey& key : texts_named_by(sheet.head))
      invariant(sheet.texts.contains(key), "a sheet that is shown has its texts");
  }

  std::vector<LectureId> lectures() override { return {kLecture}; }
  std::vector<ConnectionId> seats(LectureId /*lecture*/) override { return {kConnection}; }
  Instant link_idle_from() override { return kLongAgo; }
  void send(Instant now, LectureId /*lecture*/, ConnectionId /*connection*/, ByteView message) override {
    viewer_.on_message(now, message);
  }
  // No viewer can make control refuse the call that has the others' posts too.
  void call_control(ForumCall call) override {
    const ForumCall read = read_forum_call(write_forum_call(call));
    for (std::size_t at = 0; at < call.posts.size(); ++at) {
      invariant(read.posts.at(at).post.text == call.posts[at].post.text,
                "a question reaches control as it is");
    }
  }

  Instant now_{1h};
  RelayForum relay_{*this, true};
  ViewerForum viewer_;
};

void may_refuse(auto read) try { read(); } catch (const std::invalid_argument&) {
  return;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  if (fault_of_text(text) == PostOutcome::kPending)
    invariant(!nlohmann::json(text).dump().empty(), "a text that is taken is UTF-8");
  may_refuse([&] { write_forum_call(read_forum_call(text)); });
  std::optional<ForumReply> reply;
  may_refuse([&] { reply = read_forum_reply(text); });
  Pair pair;
  if (reply) pair.reply(*reply);
  wire::Reader messages({data, size});
  for (ByteView message; messages.text(message), messages.ok();) pair.hear(message);
  return 0;
}
