#include "core/viewer/failover/contact_book.h"

#include <algorithm>
#include <ranges>

#include "core/wire/offers.h"

namespace holdfast::inline core {
namespace {

std::string_view address_of(std::string_view contact) {
  return contact.substr(0, contact.find('#'));
}

bool is_pinned(std::string_view contact) {
  return address_of(contact) != contact;
}

std::string_view host_of(std::string_view contact) {
  return contact.substr(0, address_of(contact).rfind(':'));
}

}  // namespace

bool is_same_relay(std::string_view left, std::string_view right) {
  return address_of(left) == address_of(right);
}

bool is_same_host(std::string_view left, std::string_view right) {
  return host_of(left) == host_of(right);
}

ContactBook::ContactBook(const std::vector<std::string>& contacts)
    : home_(contacts.empty() ? "" : contacts.front()) {
  for (const std::string& contact : std::views::reverse(contacts)) add(kLongAgo, contact);
}

void ContactBook::add(Instant now, const std::string& contact, std::uint16_t site) {
  if (contact.empty()) return;
  if (is_same_relay(contact, home_)) home_ = contact;
  Entry entry;
  const auto known =
      std::ranges::find_if(entries_, [&](const Entry& each) { return is_same_relay(each.contact, contact); });
  if (known != entries_.end()) {
    entry = *known;
    entries_.erase(known);
  } else if (entries_.size() == wire::kRelaysOfAViewer) {
    entries_.erase(entries_.end() - (is_same_relay(entries_.back().contact, home_) ? 2 : 1));
  }
  entries_.insert(entries_.begin(), {contact, site == 0 ? entry.site : site, now, entry.dialed_at,
                                     entry.redirected_at, entry.tried_as_spare_at});
}

void ContactBook::learn(const std::string& contact, std::uint16_t site) {
  const auto known =
      std::ranges::find_if(entries_, [&](const Entry& each) { return is_same_relay(each.contact, contact); });
  if (known != entries_.end()) {
    if (is_pinned(contact)) known->contact = contact;
    known->site = site;
  } else if (!contact.empty() && entries_.size() < wire::kRelaysOfAViewer) {
    entries_.push_back({contact, site});
  }
}

void ContactBook::put_first(Instant now, const std::string& contact, std::uint16_t site) {
  add(now, contact, site);
  if (contact.empty()) return;
  entries_.front().dialed_at.fill(kLongAgo);
  entries_.front().redirected_at = now;
}

void ContactBook::forget(const std::string& contact) {
  if (entries_.size() < 2) return;
  std::erase_if(entries_, [&](const Entry& each) { return is_same_relay(each.contact, contact); });
  if (is_same_relay(contact, home_)) home_ = entries_.front().contact;
}

void ContactBook::start_from_home(Instant now) {
  put_first(now, std::string(home_));
}

ContactBook::Entry ContactBook::renewed(const std::string& contact) const {
  const auto known =
      std::ranges::find_if(entries_, [&](const Entry& each) { return is_same_relay(each.contact, contact); });
  return known == entries_.end() ? Entry{contact} : *known;
}

std::string ContactBook::with_pins(const std::string& contact) const {
  return is_pinned(contact) ? contact : renewed(contact).contact;
}

bool ContactBook::may_lack_pins(const Entry& entry) const {
  return is_pinned(home_) && !is_pinned(entry.contact);
}

void ContactBook::on_tried_as_spare(Instant now, const std::string& contact) {
  for (Entry& entry : entries_) {
    if (entry.contact == contact) entry.tried_as_spare_at = now;
  }
}

Instant ContactBook::site_dialed_at(std::uint16_t site) const {
  Instant latest = kLongAgo;
  for (const Entry& entry : entries_) {
    if (entry.site == site) latest = std::max(latest, std::ranges::max(entry.dialed_at));
  }
  return latest;
}

std::string ContactBook::take(Instant now, Carrier carrier,
                              const std::function<std::optional<Turn>(const Entry&)>& turn_of) {
  Entry* best = nullptr;
  std::optional<Turn> first;
  for (Entry& entry : entries_) {
    const std::optional<Turn> turn = turn_of(entry);
    if (!turn || (first && turn >= first)) continue;
    best = &entry;
    first = turn;
  }
  if (best == nullptr) return {};
  best->dialed_at.at(raw(carrier)) = now;
  return best->contact;
}

}  // namespace holdfast::inline core
