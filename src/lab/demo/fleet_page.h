#pragma once

#include "lab/demo/stage.h"
#include "transport/http/server.h"

namespace holdfast::inline lab {

// Shows the fleet page of whichever encoder leads, with buttons that act on the stage. So the page outlives
// any encoder that its buttons kill.
class DemoFleetPage {
 public:
  explicit DemoFleetPage(Stage& stage);

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }

 private:
  HttpResponse handle(const HttpRequest& request);

  Stage& stage_;
  HttpServer server_;
};

}  // namespace holdfast::inline lab
