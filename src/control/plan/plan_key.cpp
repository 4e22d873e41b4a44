#include "control/plan/plan_key.h"

#include <nettle/eddsa.h>
#include <nettle/hmac.h>

namespace holdfast::inline control {
namespace {

ByteView signed_part(ByteView signed_plan) {
  return signed_plan.first(signed_plan.size() - std::min(signed_plan.size(), kPlanSignatureBytes));
}

const std::uint8_t* bytes_at(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

}  // namespace

std::optional<LecturePlan> peek_at_plan(ByteView signed_plan) {
  std::optional<LecturePlan> plan;
  wire::dispatch<LecturePlan>(signed_part(signed_plan), [&](const LecturePlan& read) { plan = read; });
  return plan;
}

PlanKey::PlanKey(std::string_view fleet_secret) {
  constexpr std::string_view kPurpose = "lecture plans";
  hmac_sha256_ctx mac{};
  hmac_sha256_set_key(&mac, fleet_secret.size(), bytes_at(fleet_secret));
  hmac_sha256_update(&mac, kPurpose.size(), bytes_at(kPurpose));
  hmac_sha256_digest(&mac, private_.size(), private_.data());
  ed25519_sha512_public_key(public_.data(), private_.data());
}

Bytes PlanKey::sign(const LecturePlan& plan) const {
  const wire::Writer writer = wire::write(plan);
  const ByteView message = writer.view();
  Bytes bytes(message.size() + kPlanSignatureBytes);
  std::ranges::copy(message, bytes.begin());
  ed25519_sha512_sign(public_.data(), private_.data(), message.size(), message.data(),
                      &bytes[message.size()]);
  return bytes;
}

bool PlanKey::has_signed(ByteView signed_plan) const {
  const ByteView message = signed_part(signed_plan);
  return !message.empty() && ed25519_sha512_verify(public_.data(), message.size(), message.data(),
                                                   &signed_plan[message.size()]) == 1;
}

}  // namespace holdfast::inline control
