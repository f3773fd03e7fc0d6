#include "hypervisor/amounts.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <string>

#include "common/base/errors.h"

namespace cotime::vm {
namespace {

// "M" and "MiB" are powers of 1,024, and "MB" is a power of 1,000.
long double bytes_in_unit(pugi::xml_node owner) {
  const std::string unit = boost::to_lower_copy(std::string{owner.attribute("unit").as_string("KiB")});
  if (unit == "b" || unit == "byte" || unit == "bytes") return 1;
  const std::size_t power = unit.empty() ? std::string_view::npos : std::string_view{"kmgtpe"}.find(unit[0]);
  if (power == std::string_view::npos ||
      !(unit.size() == 1 || unit.substr(1) == "ib" || unit.substr(1) == "b")) {
    throw BadInput(fmt::format("<{}> has the unit {:?}, which is not one such as KiB, MiB or GiB",
                               owner.name(), owner.attribute("unit").value()));
  }
  return std::pow(unit.substr(1) == "b" ? 1000.0L : 1024.0L, power + 1);
}

}  // namespace

std::int64_t whole_number(pugi::xml_node owner, std::string_view text) {
  const std::string digits = boost::trim_copy(std::string{text});
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error != std::errc{} || end != digits.data() + digits.size() || number <= 0)
    throw BadInput(fmt::format("<{}> has {:?}, which is not a whole number above 0", owner.name(), digits));
  return number;
}

std::int64_t kibibytes(pugi::xml_node owner, std::string_view text) {
  constexpr long double kMost = 1LL << 50;
  const long double amount =
      static_cast<long double>(whole_number(owner, text)) * bytes_in_unit(owner) / 1024;
  if (amount > kMost) throw BadInput(fmt::format("<{}> is more than an exbibyte", owner.name()));
  return static_cast<std::int64_t>(std::ceil(amount));
}

}  // namespace cotime::vm
