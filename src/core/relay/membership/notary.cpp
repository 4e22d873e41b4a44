#include "core/relay/membership/notary.h"

#include "core/relay/admission/signature.h"

namespace holdfast::inline core {

wire::Credit Notary::signed_for(ViewerId viewer, Epoch epoch, wire::Credit credit) const {
  std::string text = "holdfast credit ";
  for (const std::uint64_t number :
       {raw(viewer), credit.serial, std::uint64_t{credit.keys},
        static_cast<std::uint64_t>(credit.well_at.count()), credit.is_handover() ? raw(epoch) : 0})
    text += std::to_string(number) + " ";
  text += lecture_;
  credit.proof = sign(secret_, text) >> 1;  // a number on the wire has 63 bits
  return credit;
}

bool Notary::honours(ViewerId viewer, Epoch epoch, const wire::ViewerReport& report) const {
  const wire::Credit& credit = report.credit;
  return credit.keys <= report.keys_verified && credit.proof == signed_for(viewer, epoch, credit).proof;
}

}  // namespace holdfast::inline core
