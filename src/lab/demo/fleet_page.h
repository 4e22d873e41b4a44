#pragma once

#include <map>

#include "lab/demo/stage.h"
#include "transport/http/server.h"

namespace holdfast::inline lab {

// Shows the fleet page, with buttons that act on the stage.
class DemoFleetPage {
 public:
  explicit DemoFleetPage(Stage& stage);

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }

 private:
  HttpResponse handle(const HttpRequest& request);
  std::string dress(const std::string& status_text);

  // Each encoder counts from its own start, and the page counts on from where the last one was.
  struct Total {
    std::uint64_t shown = 0;
    std::uint64_t last_told = 0;
    int teller = 0;  // the encoder that was last asked
  };

  Stage& stage_;
  std::map<std::pair<std::string, std::string>, Total> totals_;  // by stream and name
  HttpServer server_;
};

}  // namespace holdfast::inline lab
