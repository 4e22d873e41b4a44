#pragma once

#include "transport/rtmp/ts_writer.h"

namespace holdfast::inline transport {

// Puts the units of H.264 or H.265 into the form that MPEG-TS has, and repeats their parameter sets.
class TsPictures {
 public:
  void set_h265(bool is_h265) { is_h265_ = is_h265; }
  [[nodiscard]] bool is_h265() const { return is_h265_; }
  [[nodiscard]] int type_of(ByteView unit) const;

  [[nodiscard]] bool has_sets() const { return !parameter_sets_.empty(); }
  void forget_sets();
  // False if it is no parameter set.
  bool remember(ByteView unit);
  // Nothing if they are all parameter sets.
  std::optional<TsFrame> pack(Instant now, std::span<const ByteView> units, bool is_key);

 private:
  bool is_h265_ = false;
  std::map<std::pair<int, int>, Bytes> parameter_sets_;  // by type and id
  Instant sets_sent_at_ = kLongAgo;
};

}  // namespace holdfast::inline transport
