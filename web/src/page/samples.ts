// What the speaker does to one channel of a packet.
type Samples = Float32Array<ArrayBuffer>;

/** Resamples to `length` by cubic interpolation. The ends stay where they are, so packets still join. */
export function stretch(samples: Samples, length: number): Samples {
  if (length === samples.length) return samples;
  const last = samples.length - 1;
  const at = (index: number) => samples[Math.min(Math.max(index, 0), last)] ?? 0;
  return Float32Array.from({ length }, (_, index) => {
    const place = (index * last) / (length - 1);
    const whole = Math.floor(place);
    const part = place - whole;
    const [before, from, to, after] = [at(whole - 1), at(whole), at(whole + 1), at(whole + 2)];
    const bend = 2 * before - 5 * from + 4 * to - after + part * (3 * (from - to) + after - before);
    return from + 0.5 * part * (to - before + part * bend);
  });
}

/**
 * Fades in over the first `seam` samples, and out over the last. If the next buffer starts with the same
 * `seam` samples and overlaps this one by them, the two add up to the original. If none comes, nothing clicks.
 */
export function fadeEnds(samples: Samples, seam: number): Samples {
  const tailAt = samples.length - seam;
  return samples.map((sample, index) => {
    if (index < seam) return (sample * index) / seam;
    return index < tailAt ? sample : sample * (1 - (index - tailAt) / seam);
  });
}

export function join(head: Samples, rest: Samples): Samples {
  const joined = new Float32Array(head.length + rest.length);
  joined.set(head);
  joined.set(rest, head.length);
  return joined;
}
