#pragma once

#include <string>

#include "core/base/ids.h"

namespace holdfast::inline service {

// What the player shows and a relay logs, so that a student can read it out: the id's low 32 bits,
// "3FA9-C2D1".
inline std::string support_code(ViewerId viewer) {
  std::string code;
  for (int shift = 28; shift >= 0; shift -= 4) {
    code += "0123456789ABCDEF"[(raw(viewer) >> shift) & 0xf];
    if (shift == 16) code += '-';
  }
  return code;
}

}  // namespace holdfast::inline service
