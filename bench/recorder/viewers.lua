-- For wrk: PREFIX SEGMENTS. Each connection is a viewer at 1.5 times the speed, who needs a segment every 2 s.
function init(args) prefix, count = args[1], tonumber(args[2]) end
function request() return wrk.format("GET", prefix .. math.random(0, count - 1) .. ".m4s") end
function delay() return math.random(0, 4000) end
function done(summary, latency)
  local errors = summary.errors
  io.write(string.format("RESULT %d %d %d %d %d\n", summary.requests, summary.bytes, latency:percentile(50),
    latency:percentile(99), errors.read + errors.write + errors.connect + errors.status + errors.timeout))
end
