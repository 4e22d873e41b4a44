#include "lab/check/histogram.h"

#include <bit>

namespace holdfast::inline lab::check {
namespace {

constexpr unsigned kPrecisionBits = 9;
constexpr std::uint64_t kBucketsPerOctave = std::uint64_t{1} << kPrecisionBits;

std::size_t bucket_of(std::uint64_t value) {
  const auto shift = static_cast<unsigned>(std::bit_width(value >> (kPrecisionBits + 1)));
  return shift * kBucketsPerOctave + (value >> shift);
}

std::uint64_t largest_in(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / kBucketsPerOctave, 1) - 1;
  return ((bucket - shift * kBucketsPerOctave + 1) << shift) - 1;
}

}  // namespace

void Histogram::add(std::uint64_t value) {
  const std::size_t bucket = bucket_of(value);
  if (bucket >= buckets_.size()) {
    buckets_.resize(bucket + 1);
  }
  ++buckets_[bucket];
  ++samples_;
  sum_ += value;
  max_ = std::max(max_, value);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) {
    buckets_[bucket] += other.buckets_[bucket];
  }
  samples_ += other.samples_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

std::uint64_t Histogram::percentile(std::uint64_t per_mille) const {
  const std::uint64_t rank = (samples_ * per_mille + 999) / 1000;
  std::size_t bucket = 0;
  for (std::uint64_t seen = buckets_[0]; seen < rank; seen += buckets_[bucket]) {
    ++bucket;
  }
  return std::min(largest_in(bucket), max_);
}

Spread Histogram::spread(double divisor) const {
  if (samples_ == 0) {
    return {};
  }
  const auto scaled = [&](std::uint64_t value) { return static_cast<double>(value) / divisor; };
  return {.samples = samples_,
          .mean = scaled(sum_) / static_cast<double>(samples_),
          .p50 = scaled(percentile(500)),
          .p90 = scaled(percentile(900)),
          .p99 = scaled(percentile(990)),
          .p999 = scaled(percentile(999)),
          .max = scaled(max_)};
}

void AgeHistogram::add(Duration first, Duration lasts) {
  const std::int64_t from = std::max(first, Duration{}).count();
  const std::int64_t until = from + std::max(lasts, Duration{}).count();
  buckets_.resize(std::max(buckets_.size(), bucket_of(until) + 1));
  for (const auto& [age, sign] : {std::pair{from, 1}, {until, -1}}) {
    Bucket& bucket = buckets_[bucket_of(age)];
    bucket.opened += sign;
    bucket.sum += sign * age;
  }
  ++samples_;
  total_ += until - from;
  max_ = std::max(max_, until);
}

void AgeHistogram::merge(const AgeHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) {
    buckets_[bucket].opened += other.buckets_[bucket].opened;
    buckets_[bucket].sum += other.buckets_[bucket].sum;
  }
  samples_ += other.samples_;
  total_ += other.total_;
  max_ = std::max(max_, other.max_);
}

Spread AgeHistogram::spread_ms() const {
  if (total_ == 0) {
    return {};
  }
  Spread spread{.samples = samples_, .mean = 0, .max = static_cast<double>(max_) / 1000};
  Bucket so_far;
  double share_before = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    so_far = {so_far.opened + buckets_[bucket].opened, so_far.sum + buckets_[bucket].sum};
    const std::int64_t age = std::min(static_cast<std::int64_t>(largest_in(bucket)), max_);
    const double share = static_cast<double>(so_far.opened * age - so_far.sum) / static_cast<double>(total_);
    const double ms = static_cast<double>(age) / 1000;
    *spread.mean += ms * (share - share_before);
    for (const auto& [figure, rank] :
         {std::pair{&spread.p50, 0.5}, {&spread.p90, 0.9}, {&spread.p99, 0.99}, {&spread.p999, 0.999}}) {
      *figure = !*figure && share >= rank ? ms : *figure;
    }
    share_before = share;
  }
  return spread;
}

}  // namespace holdfast::inline lab::check
