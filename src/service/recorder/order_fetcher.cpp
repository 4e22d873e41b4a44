#include "service/recorder/order_fetcher.h"

#include <sstream>

#include "service/server/log.h"

namespace holdfast::inline service {

bool OrderFetcher::fetch() try {
  constexpr PostLimits kLimits{.patience = 10s, .answer_bytes = std::size_t{256} << 20};
  const std::optional<std::string> answer = control_.post("/orders?known=" + edition_, "", kLimits);
  if (!answer || answer->empty()) return answer.has_value();
  std::istringstream lines(*answer);
  std::string edition;
  std::getline(lines, edition);
  AllOrders all;
  for (std::string line; std::getline(lines, line);) {
    for (const auto& [lecture, orders] : read_orders(line)) all[lecture].merge(orders);
  }
  library_->obey(all);
  edition_ = edition;
  return true;
} catch (const std::invalid_argument& error) {
  log_event(LogLevel::kError, "orders not read", {{"cause", error.what()}});
  return false;
} catch (const std::runtime_error&) {
  return true;  // it follows them all the same, and the librarian tells of the disk
}

}  // namespace holdfast::inline service
