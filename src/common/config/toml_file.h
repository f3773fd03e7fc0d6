// A strict reader of TOML files. Every refusal is a BadInput that reads "file:line: cause".
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace cotime::config {

constexpr std::size_t kMaxFileBytes = 1 << 20;

// The text of a file of at most kMaxFileBytes. Pipes work too.
[[nodiscard]] std::string read_text(const std::filesystem::path& file);

// Takes CRLF and a UTF-8 byte-order mark. `origin` names the file in messages.
[[nodiscard]] toml::table parse_toml(std::string_view text, const std::string& origin);

struct Limits {
  double least;
  double most;
};

// A view of a parsed table, which must outlive it. A getter is empty if its key is absent.
class Table {
 public:
  explicit Table(const toml::table& table) : table_(&table) {}

  // Refuses any other key, and suggests the likely one.
  void allow_only(const std::vector<std::string_view>& keys) const;
  void require(std::string_view key) const;

  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] int line() const;

  // 4 and 4.0 are the same to both.
  [[nodiscard]] std::optional<double> number(std::string_view key, Limits limits) const;
  [[nodiscard]] std::optional<std::int64_t> integer(std::string_view key, std::int64_t least,
                                                    std::int64_t most) const;
  // [a, b], or one number that stands for both.
  [[nodiscard]] std::optional<std::pair<double, double>> pair(std::string_view key, Limits limits) const;
  [[nodiscard]] std::optional<bool> boolean(std::string_view key) const;
  [[nodiscard]] std::optional<std::string> text(std::string_view key) const;
  // A string or a number, as it would be typed on a command line. 4.0 gives "4".
  [[nodiscard]] std::optional<std::string> argument(std::string_view key) const;
  // The same, but a number keeps the spelling that it has in `source`, the document's text.
  [[nodiscard]] std::optional<std::string> as_typed(std::string_view key, std::string_view source) const;
  // The value's place among the words.
  [[nodiscard]] std::optional<std::size_t> word(std::string_view key,
                                                const std::vector<std::string_view>& words) const;
  // Each [[key]].
  [[nodiscard]] std::vector<Table> tables(std::string_view key) const;

  // "FILE:LINE": the key's line, or the table's if the key is absent.
  [[nodiscard]] std::string place_of(std::string_view key) const;
  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const;

 private:
  [[nodiscard]] double checked(std::string_view key, const toml::node& node, Limits limits) const;

  const toml::table* table_;
};

}  // namespace cotime::config
