#include "transport/http/file_response.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace holdfast {
namespace {

class FileResponse : public testing::Test {
 protected:
  FileResponse() { std::ofstream(path) << "0123456789"; }
  ~FileResponse() override { std::filesystem::remove(path); }

  HttpResponse ask(const decltype(HttpRequest::headers)& headers, const char* type = "video/mp4") {
    HttpResponse response = files.respond(path, type, {.headers = headers}, [] { ADD_FAILURE(); });
    if (response.rest_size > 0) response.body = response.read_rest().substr(0, response.rest_size);
    return response;
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / ("file-response-" + std::to_string(getpid()));
  FileResponder files;
};

TEST_F(FileResponse, GivesOneRangeAndPassesOverAnyOtherForm) {
  for (const auto& [range, status, body, told] :
       std::vector<std::tuple<const char*, int, const char*, const char*>>{
           {"bytes=2-4", 206, "234", "bytes 2-4/10"},
           {"bytes=7-", 206, "789", "bytes 7-9/10"},
           {"bytes=-2", 206, "89", "bytes 8-9/10"},
           {"bytes=-20", 206, "0123456789", "bytes 0-9/10"},
           {"bytes=9-18446744073709551615", 206, "9", "bytes 9-9/10"},
           {"bytes=10-", 416, "", "bytes */10"},
           {"bytes=-0", 416, "", "bytes */10"}}) {
    HttpResponse response = ask({{"range", range}});
    EXPECT_EQ(std::tie(response.status, response.body, response.headers["Content-Range"]),
              std::tie(status, body, told))
        << range;
  }
  for (const char* range : {"bytes=4-2", "bytes=0-1,4-5", "bytes=-", "bytes=", "bytes=--1", "bytes=a-",
                            "lines=0-1", "-", "bytes=99999999999999999999-"})
    EXPECT_EQ(ask({{"range", range}}).body, "0123456789") << range;
  EXPECT_EQ(ask({{"range", "bytes=2-4"}, {"if-range", "\"other\""}}).status, 200);
  EXPECT_EQ(ask({{"range", "bytes=2-4"}, {"if-range", ask({}).headers["ETag"]}}).status, 206);
}

TEST_F(FileResponse, PacksTextAgainOnceItHasChanged) {
  HttpResponse first = ask({{"accept-encoding", "gzip"}}, "text/vtt");
  EXPECT_TRUE(first.body.starts_with("\x1f\x8b"));
  EXPECT_EQ(ask({{"if-none-match", first.headers["ETag"]}}, "text/vtt").body, "0123456789");
  std::ofstream(path, std::ios::app) << "more";
  EXPECT_NE(ask({{"accept-encoding", "gzip"}}, "text/vtt").body, first.body);
  EXPECT_EQ(ask({{"accept-encoding", "gzip"}}).body, "0123456789more");
}

}  // namespace
}  // namespace holdfast
