#pragma once

#include <vector>

#include "transport/http/message.h"

// What a browser is shown while it signs in. Any text is safe in these.
namespace holdfast::inline service {

struct PageLink {
  std::string label;
  std::string url;
  std::string time;  // if any, as format_time() gives it; the browser shows it in its own zone
};

HttpResponse see_other(const std::string& url);
HttpResponse refusal_page(int status, const std::string& cause);
HttpResponse revoked_page();
// For a frame that may keep no cookie at all.
HttpResponse new_window_page(const std::string& login_url);
// Each link opens a window of its own, since a platform's frame may not capture the screen.
HttpResponse choice_page(const std::string& headline, const std::string& advice,
                         const std::vector<PageLink>& links);

}  // namespace holdfast::inline service
