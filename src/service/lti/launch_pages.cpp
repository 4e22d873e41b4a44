#include "service/lti/launch_pages.h"

#include "service/access/secrets.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kHead = R"(<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1"><title>Holdfast</title><style>
body { margin: 0; min-height: 100vh; display: grid; place-items: center; text-align: center;
  background: #0b0f15; color: #eef2f7; font: 100%/1.45 system-ui, sans-serif }
main { max-width: 36rem; padding: 1.5rem; overflow-wrap: anywhere }
h1 { font-size: 1.5rem }
p { color: #aab6c5 }
a { display: block; margin: .75rem 0; padding: .7rem 1.2rem; border: 1px solid #5ad1c0; border-radius: .5rem;
  color: inherit; font-weight: 600; text-decoration: none }
a:first-of-type { background: #5ad1c0; color: #0b0f15 }
</style><main>)";

constexpr const char* kLocalTimes = R"(for (const time of document.querySelectorAll("time"))
  time.textContent = new Date(time.dateTime).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });)";

std::string escaped(std::string_view text) {
  std::string html;
  for (const char letter : text) {
    if (std::string_view("&<>\"'").find(letter) == std::string_view::npos) {
      html += letter;
    } else {
      html.append("&#").append(std::to_string(letter)) += ';';
    }
  }
  return html;
}

HttpResponse private_response(int status) {
  return {.status = status,
          .headers = {
              {"Cache-Control", "no-store"},
              {"Referrer-Policy", "no-referrer"},
              {"Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'"}}};
}

}  // namespace

HttpResponse see_other(const std::string& url) {
  HttpResponse response = private_response(303);
  response.headers["Location"] = url;
  return response;
}

HttpResponse choice_page(const std::string& headline, const std::string& advice,
                         const std::vector<PageLink>& links) {
  HttpResponse response = private_response(200);
  response.content_type = "text/html; charset=utf-8";
  response.body = kHead + ("<h1>" + escaped(headline)) + "</h1><p>" + escaped(advice) + "</p>";
  for (const auto& [label, url, time] : links) {
    response.body += R"(<a target="_blank" href=")" + escaped(url) + "\">" + escaped(label);
    if (!time.empty()) {
      response.body += ", <time datetime=\"" + time + "\">" + time.substr(0, 10) + " at " +
                       time.substr(11, 5) + " UTC</time>";
    }
    response.body += "</a>";
  }
  if (!links.empty() && !links.front().time.empty()) {
    const std::string nonce = make_secret();
    response.headers["Content-Security-Policy"] += "; script-src 'nonce-" + nonce + '\'';
    response.body += "<script nonce=\"" + nonce + "\">" + kLocalTimes + "</script>";
  }
  response.body += "</main></html>\n";
  return response;
}

HttpResponse refusal_page(int status, const std::string& cause) {
  HttpResponse response = choice_page(
      "You could not be signed in",
      cause +
          " Open the lecture again from your course page. If that fails too, show this to your help desk.",
      {});
  response.status = status;
  return response;
}

HttpResponse revoked_page() {
  HttpResponse response = choice_page("You could not be signed in",
                                      "Your access has been withdrawn by whoever runs this course.", {});
  response.status = 403;
  return response;
}

HttpResponse new_window_page(const std::string& login_url) {
  return choice_page("The lecture needs a window of its own",
                     "Signing in takes one cookie, which your browser does not allow here.",
                     {{"Open the lecture", login_url}});
}

}  // namespace holdfast::inline service
