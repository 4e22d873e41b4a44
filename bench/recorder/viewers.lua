-- For wrk: PREFIX SEGMENTS START. Each connection is a viewer at 1.5 times the speed, who needs a segment every 2 s.
-- wrk spins while a handshake waits, so until all have connected they ask only for a small file.
function init(args) prefix, count, start = args[1], tonumber(args[2]), tonumber(args[3]) end
function request()
  return wrk.format("GET", prefix .. (os.time() < start and "slides.vtt" or math.random(0, count - 1) .. ".m4s"))
end
function delay() return math.random(0, 4000) end
function done(summary, latency)
  local errors = summary.errors
  io.write(string.format("RESULT %d %d %d %d %d\n", summary.requests, summary.bytes, latency:percentile(50),
    latency:percentile(99), errors.read + errors.write + errors.connect + errors.status + errors.timeout))
end
