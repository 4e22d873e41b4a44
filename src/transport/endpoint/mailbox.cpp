#include "transport/endpoint/mailbox.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace holdfast::inline transport {
namespace {

// About a quarter of a second of one thread's work.
constexpr std::size_t kMaxUnreadNotifications = 100'000;

}  // namespace

Mailbox::Mailbox(EventLoop& loop, Reader reader) : loop_(loop), shared_(std::make_shared<Shared>()) {
  shared_->reader = std::move(reader);
}

void Mailbox::add(const Notification& notification) {
  if (notification.kind == Kind::kMessage && (behind_ || batch_.entries.size() >= kMaxUnreadNotifications))
    return;
  batch_.entries.push_back(
      {notification.kind, notification.connection, copy(notification.head), copy_once(notification.body)});
}

void Mailbox::deliver() {
  const std::size_t notifications = batch_.entries.size();
  behind_ = shared_->unread_notifications.fetch_add(notifications) >= kMaxUnreadNotifications;
  if (notifications == 0) return;
  // The next batch is likely to be like this one.
  Batch sent;
  sent.entries.reserve(notifications);
  sent.bytes.reserve(batch_.bytes.size());
  std::swap(sent, batch_);
  bodies_ = {};
  const bool posted = loop_.post([alive = std::weak_ptr(shared_), batch = std::move(sent)] {
    const std::shared_ptr<Shared> shared = alive.lock();
    if (!shared) return;
    for (const Entry& entry : batch.entries) {
      shared->reader({entry.kind, entry.connection, batch.at(entry.head), batch.at(entry.body)});
    }
    shared->unread_notifications -= batch.entries.size();
    shared->unread_notifications.notify_one();
  });
  if (!posted) shared_->unread_notifications -= notifications;
}

void Mailbox::await_reader(std::size_t notifications) const {
  for (std::size_t unread = shared_->unread_notifications; unread > notifications;
       unread = shared_->unread_notifications) {
    shared_->unread_notifications.wait(unread);
  }
}

Mailbox::Place Mailbox::copy(ByteView bytes) {
  const Place place{static_cast<std::uint32_t>(batch_.bytes.size()),
                    static_cast<std::uint32_t>(bytes.size())};
  batch_.bytes.insert(batch_.bytes.end(), bytes.begin(), bytes.end());
  return place;
}

// Most viewers of a turn are sent the same few pieces, and bytes that cross between cores are dear.
Mailbox::Place Mailbox::copy_once(ByteView bytes) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  Place& known = bodies_[(std::bit_cast<std::uintptr_t>(bytes.data()) * kGoldenRatio) >> 56];
  const ByteView copied = batch_.at(known);
  // This form is the one that becomes memcmp().
  if (copied.size() != bytes.size() || !std::equal(bytes.data(), bytes.data() + bytes.size(), copied.data()))
    known = copy(bytes);
  return known;
}

}  // namespace holdfast::inline transport
