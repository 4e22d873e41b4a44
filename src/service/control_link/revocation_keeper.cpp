#include "service/control_link/revocation_keeper.h"

#include <utility>

#include "core/wire/lecture_id.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kAskPeriod = 1s;
constexpr std::size_t kAskedAtOnce = 3;
constexpr std::size_t kWordsInAMessage = 40;

struct RevocationQuestion {
  static constexpr std::uint8_t kType = 58;
  std::uint64_t after = 0;  // a stamp

  static void fields(auto& io, auto& self) { io.fixed(self.after); }
};

// The oldest of those that were asked for.
struct RevocationNews {
  static constexpr std::uint8_t kType = 59;
  std::vector<Revocation> words;
  bool is_behind = false;  // the sender is

  static void fields(auto& io, auto& self) {
    io.list(self.words, kWordsInAMessage, [&](auto& word) {
      io.fixed(word.id);
      io.fixed(word.stamp);
      io.number(word.until);
      io.flags(word.is_undone);
    });
    io.tagged(1, self.is_behind);
  }

  [[nodiscard]] bool goes_beyond(std::uint64_t stamp) const {
    return !words.empty() && words.back().stamp > stamp;
  }
};

RevocationNews news_after(std::uint64_t stamp, const Revocations& known) {
  std::vector<Revocation> later;
  std::ranges::copy_if(known.words(), std::back_inserter(later),
                       [stamp](const Revocation& word) { return word.stamp > stamp; });
  RevocationNews news{std::vector<Revocation>(std::min(later.size(), kWordsInAMessage))};
  std::ranges::partial_sort_copy(later, news.words, {}, &Revocation::stamp, &Revocation::stamp);
  return news;
}

}  // namespace

void RevocationKeeper::keep_on_disk(EventLoop& loop, const std::filesystem::path& state_dir,
                                    const Bulletin& stored) {
  if (state_dir.empty()) return;
  file_.emplace(loop, state_dir / (format_host_id(id_) + ".revocations"));
  // Beside no bulletin of this campus, the file may be another's.
  if (stored.revision == 0 || file_->found()->words().empty()) return;
  to_store_ = file_->found();
  learn(*to_store_);
}

void RevocationKeeper::take(const AccessSettings& settings) {
  std::vector<Revocation> words(settings.revoked.size());
  std::ranges::transform(settings.revoked, words.begin(), [](const std::string& id) {
    return Revocation{RevocationId{parse_hex_id(id).value_or(0)}};
  });
  of_file_ = Revocations(std::move(words));
  publish();
}

void RevocationKeeper::take(const Bulletin& bulletin) {
  has_bulletin_ = bulletin.revision > 0;
  peers_ = relays_beside(id_, bulletin);
  of_campus_.forget_lapsed(bulletin.made_at);
  newest_stamp_ = of_campus_.newest_stamp();
  learn(bulletin.revocations);
}

void RevocationKeeper::learn(const Revocations& more) {
  if (more.words().empty() || more == of_campus_) return;
  of_campus_.merge(more);
  newest_stamp_ = of_campus_.newest_stamp();
  publish();
}

void RevocationKeeper::learn_from_server(const Revocations& more) {
  learn(more);
  if (!file_) return;
  to_store_ = std::make_shared<Revocations>(of_campus_);
  file_->keep(to_store_);
}

void RevocationKeeper::publish() {
  Revocations all = of_campus_;
  all.merge(of_file_);
  all_ = std::make_shared<Revocations>(std::move(all));
}

wire::Writer RevocationKeeper::question() const {
  return wire::write(RevocationQuestion{newest_stamp_});
}

std::optional<wire::Writer> RevocationKeeper::agents_answer(ByteView question, const Revocations& known,
                                                            bool is_current) {
  std::optional<wire::Writer> answer;
  wire::dispatch<RevocationQuestion>(question, [&](const RevocationQuestion& asked) {
    RevocationNews news = news_after(asked.after, known);
    news.is_behind = !is_current;
    answer = wire::write(news);
  });
  return answer;
}

std::optional<bool> RevocationKeeper::take_agents_answer(ByteView answer) {
  RevocationNews news{.is_behind = true};
  wire::dispatch<RevocationNews>(answer, [&](const RevocationNews& read) { news = read; });
  if (!news.goes_beyond(newest_stamp_)) return !news.is_behind;
  learn(Revocations(news.words));
  return std::nullopt;
}

void RevocationKeeper::keep_house(Instant now, bool is_current) {
  const auto is_heard_out = [this](const Address& relay) { return heard_out_.contains(relay); };
  if (is_current || (has_bulletin_ && std::ranges::all_of(peers_, is_heard_out)))
    behind_until_ = std::min(behind_until_, now);
  is_current_ = is_current;
  // One that control has lost for good could not be undone, so it must not be kept for ever.
  if (file_) file_->keep(is_current ? nullptr : to_store_);
  if (is_current || (now < ask_at_ && !(has_bulletin_ && is_behind(now)))) return;
  ask_at_ = now + kAskPeriod;
  for (std::size_t count = std::min(kAskedAtOnce, peers_.size()); count > 0; --count)
    neighbours_.insert(peers_[(id_.number + asked_++) % peers_.size()]);
  for (const Address& server : std::exchange(neighbours_, {})) ask(server);
}

void RevocationKeeper::on_message(Instant now, const Address& from, ByteView message) {
  wire::dispatch<RevocationQuestion>(message, [&](const RevocationQuestion& question) {
    RevocationNews news =
        question.after < newest_stamp_ ? news_after(question.after, of_campus_) : RevocationNews{};
    news.is_behind = is_behind(now) || !has_bulletin_;
    fleet_.send_to_server(from, wire::write(news).view(), {});
  });
  wire::dispatch<RevocationNews>(message, [&](const RevocationNews& news) {
    if (is_behind(now) && news.words.empty()) {
      heard_out_.insert(from);
      if (!news.is_behind) behind_until_ = now;
    }
    if (!news.goes_beyond(newest_stamp_)) return;
    learn_from_server(Revocations(news.words));
    ask(from);
  });
}

}  // namespace holdfast::inline service
