#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/scenario.h"

namespace holdfast::inline lab {

// A value in a JSON document that knows its own path, so that each refusal can name it.
class Field {
 public:
  struct Bounds {
    double low;
    double high;
  };

  static Field parse(std::string_view text);

  [[noreturn]] void refuse(std::string_view cause) const;

  // Refuses any other member of this object.
  void allow(const std::vector<std::string_view>& names) const;
  [[nodiscard]] Field operator[](std::string_view name) const;
  // Nothing if the member is absent or null.
  [[nodiscard]] std::optional<Field> find(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> names() const;
  [[nodiscard]] std::vector<Field> items(std::size_t at_least, std::size_t at_most) const;
  // None if the member is absent.
  [[nodiscard]] std::vector<Field> optional_items(std::string_view name, std::size_t at_most) const;

  [[nodiscard]] bool is_null() const;
  [[nodiscard]] bool flag() const;
  [[nodiscard]] std::string text() const;
  // The position of this text in `words`.
  [[nodiscard]] std::size_t choice(const std::vector<std::string_view>& words) const;
  [[nodiscard]] double number(Bounds bounds) const;
  [[nodiscard]] std::uint32_t whole(Bounds bounds) const;
  [[nodiscard]] std::uint64_t seed() const;
  // A number, or [low, high].
  [[nodiscard]] Range range(Bounds bounds) const;

 private:
  using Json = nlohmann::ordered_json;

  Field(std::shared_ptr<const Json> value, std::string path);
  [[nodiscard]] Field child(const Json& value, std::string path) const;
  [[nodiscard]] std::string path_of(std::string_view name) const;
  [[nodiscard]] const Json& object() const;
  [[noreturn]] void expected(std::string_view what) const;

  std::shared_ptr<const Json> value_;
  std::string path_;
};

// Text from the file, made short and safe to print on one line.
std::string printable(std::string_view text);

}  // namespace holdfast::inline lab
