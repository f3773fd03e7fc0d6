#include "common/config/toml_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <numeric>

#include "common/base/errors.h"
#include "common/platform/whole_file.h"

namespace cotime::config {
namespace {

// Case, and the choice of '-' or '_', cost nothing.
std::size_t edit_distance(std::string_view a, std::string_view b) {
  const auto plain = [](unsigned char c) { return c == '-' ? '_' : std::tolower(c); };
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 1; j < row.size(); ++j) {
      const std::size_t replaced = diagonal + (plain(letter) == plain(b[j - 1]) ? 0 : 1);
      diagonal = row[j];
      row[j] = std::min({replaced, row[j] + 1, row[j - 1] + 1});
    }
  }
  return row.back();
}

std::string advice(std::string_view typed, const std::vector<std::string_view>& known) {
  const auto distance = [&](std::string_view word) { return edit_distance(typed, word); };
  const auto nearest = std::ranges::min_element(known, {}, distance);
  if (nearest != known.end() && distance(*nearest) <= std::min<std::size_t>(3, (nearest->size() + 1) / 2))
    return fmt::format("did you mean \"{}\"?", *nearest);
  return fmt::format("expected one of {}", fmt::join(known, ", "));
}

// Short, and with control characters escaped, so that a message stays one line.
std::string shown(std::string_view text) { return fmt::format("{:?}", text.substr(0, 60)); }

std::string place(const toml::source_region& where) {
  return fmt::format("{}:{}", where.path ? *where.path : "", where.begin.line);
}

[[noreturn]] void refuse_at(const toml::source_region& where, std::string_view cause) {
  throw BadInput(fmt::format("{}: {}", place(where), cause));
}

// toml++ limits the nesting of brackets to 256, but not of dotted keys, which can overflow its stack. Each
// bracket can carry a key from another line, so the depth is at most 256 ordinary lines and all the others.
void require_shallow(std::string_view text, const std::string& origin) {
  constexpr int kOrdinaryDots = 32;
  constexpr int kMostFurtherDots = 4000;
  int line = 1;
  int dots = 0;
  int further = 0;
  for (const char letter : text) {
    if (letter == '\n') {
      ++line;
      dots = 0;
    } else if (letter == '.' && ++dots > kOrdinaryDots && ++further > kMostFurtherDots) {
      throw BadInput(fmt::format("{}:{}: more than the limit of {} dots, beyond the first {} of each line",
                                 origin, line, kMostFurtherDots, kOrdinaryDots));
    }
  }
}

}  // namespace

std::string read_text(const std::filesystem::path& file) try {
  std::string text =
      platform::read_up_to(platform::Descriptor::open(file, O_RDONLY), kMaxFileBytes + 1, file);
  if (text.size() > kMaxFileBytes)
    throw BadInput(fmt::format("{}: larger than the limit of {} MiB", file.string(), kMaxFileBytes >> 20));
  return text;
} catch (const std::system_error& error) {
  throw BadInput(fmt::format("{}: {}", file.string(), error.code().message()));
}

toml::table parse_toml(std::string_view text, const std::string& origin) {
  if (text.find('\0') != std::string_view::npos)
    throw BadInput(origin + ":1: this is UTF-16 or binary; save the file as UTF-8 text");
  require_shallow(text, origin);
  try {
    return toml::parse(text, origin);
  } catch (const toml::parse_error& error) {
    refuse_at(error.source(), error.description());
  }
}

void Table::allow_only(const std::vector<std::string_view>& keys) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(keys, key.str()) == keys.end())
      refuse_at(key.source(), fmt::format("unknown key {}; {}", shown(key.str()), advice(key.str(), keys)));
  }
}

void Table::require(std::string_view key) const {
  if (!has(key)) refuse(key, "is missing");
}

int Table::line() const { return static_cast<int>(table_->source().begin.line); }

std::string Table::place_of(std::string_view key) const {
  const toml::node* node = table_->get(key);
  return place((node != nullptr ? node : table_)->source());
}

void Table::refuse(std::string_view key, std::string_view cause) const {
  throw BadInput(fmt::format("{}: {} {}", place_of(key), key, cause));
}

double Table::checked(std::string_view key, const toml::node& node, Limits limits) const {
  if (!node.is_number())
    refuse(key, node.is_string() ? "must be a number, without quotes" : "must be a number");
  const double value =
      node.is_integer() ? static_cast<double>(node.as_integer()->get()) : node.as_floating_point()->get();
  if (std::isnan(value) || value < limits.least || value > limits.most)
    refuse(key, fmt::format("must be from {} to {}, not {}", limits.least, limits.most, value));
  return value;
}

std::optional<double> Table::number(std::string_view key, Limits limits) const {
  if (!has(key)) return std::nullopt;
  return checked(key, table_->at(key), limits);
}

std::optional<std::int64_t> Table::integer(std::string_view key, std::int64_t least,
                                           std::int64_t most) const {
  if (!has(key)) return std::nullopt;
  const toml::node& node = table_->at(key);
  const std::string cause = fmt::format("must be a whole number from {} to {}", least, most);
  if (!node.is_number()) refuse(key, node.is_string() ? cause + ", without quotes" : cause);
  if (const auto* real = node.as_floating_point();
      real != nullptr && !(std::abs(real->get()) < 0x1p63 && std::trunc(real->get()) == real->get()))
    refuse(key, fmt::format("{}, not {}", cause, real->get()));
  const auto value = node.is_integer() ? node.as_integer()->get()
                                       : static_cast<std::int64_t>(node.as_floating_point()->get());
  if (value < least || value > most) refuse(key, fmt::format("{}, not {}", cause, value));
  return value;
}

std::optional<std::pair<double, double>> Table::pair(std::string_view key, Limits limits) const {
  if (!has(key)) return std::nullopt;
  const toml::array* ends = table_->at(key).as_array();
  if (ends == nullptr) {
    const double value = checked(key, table_->at(key), limits);
    return std::pair{value, value};
  }
  if (ends->size() != 2) refuse(key, "must be one number, or two in brackets");
  return std::pair{checked(key, ends->front(), limits), checked(key, ends->back(), limits)};
}

std::optional<bool> Table::boolean(std::string_view key) const {
  if (has(key) && !table_->at(key).is_boolean()) refuse(key, "must be true or false, without quotes");
  return (*table_)[key].value_exact<bool>();
}

std::optional<std::string> Table::text(std::string_view key) const {
  if (has(key) && !table_->at(key).is_string()) refuse(key, "must be text in quotes");
  auto value = (*table_)[key].value_exact<std::string>();
  if (value && value->find('\0') != std::string::npos) refuse(key, "must not contain a zero byte");
  return value;
}

std::optional<std::string> Table::argument(std::string_view key) const {
  if (!has(key)) return std::nullopt;
  const toml::node& node = table_->at(key);
  if (node.is_integer()) return fmt::to_string(node.as_integer()->get());
  if (node.is_floating_point()) return fmt::format("{}", node.as_floating_point()->get());
  if (node.is_boolean()) refuse(key, "cannot be true or false; leave it out to get its default");
  if (!node.is_string()) refuse(key, "must be a single value");
  return text(key);
}

std::optional<std::string> Table::as_typed(std::string_view key, std::string_view source) const {
  if (!has(key) || !table_->at(key).is_number()) return argument(key);
  for (auto line = table_->at(key).source().begin.line; line > 1; --line)
    source.remove_prefix(source.find('\n') + 1);
  source.remove_prefix(source.find_first_not_of(" \t", source.find('=') + 1));
  return std::string{source.substr(0, source.find_first_of(" \t\r\n#"))};
}

std::optional<std::size_t> Table::word(std::string_view key,
                                       const std::vector<std::string_view>& words) const {
  const auto typed = text(key);
  if (!typed) return std::nullopt;
  const auto found = std::ranges::find(words, *typed);
  if (found == words.end())
    refuse(key, fmt::format("cannot be {}; {}", shown(*typed), advice(*typed, words)));
  return static_cast<std::size_t>(found - words.begin());
}

std::vector<Table> Table::tables(std::string_view key) const {
  std::vector<Table> result;
  if (!has(key)) return result;
  const toml::array* array = table_->at(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables()))
    refuse(key, fmt::format("must be written [[{}]]", key));
  for (const toml::node& node : *array) result.emplace_back(*node.as_table());
  return result;
}

}  // namespace cotime::config
