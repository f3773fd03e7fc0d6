#include "hypervisor/xml_text.h"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/errors.h"

namespace cotime::vm {
namespace {

// With these, each byte belongs to a node, so one node ends where the next begins.
constexpr unsigned kEveryNode = pugi::parse_full | pugi::parse_ws_pcdata | pugi::parse_fragment;
constexpr const char* kWhiteSpace = " \t\r\n";

std::optional<std::string> to_utf8(std::string bytes, const char* encoding) {
  iconv_t converter = ::iconv_open("UTF-8", encoding);
  if (reinterpret_cast<std::intptr_t>(converter) == -1) return std::nullopt;
  std::string text(4 * bytes.size(), '\0');
  char* from = bytes.data();
  char* to = text.data();
  std::size_t unread = bytes.size();
  std::size_t room = text.size();
  ::iconv(converter, &from, &unread, &to, &room);
  ::iconv_close(converter);
  text.resize(text.size() - room);
  return unread == 0 ? std::optional{text} : std::nullopt;
}

std::string encoding_of(const std::string& bytes) {
  pugi::xml_document document;
  switch (document.load_buffer(bytes.data(), bytes.size(), kEveryNode).encoding) {
    case pugi::encoding_utf16_le:
      return "UTF-16LE";
    case pugi::encoding_utf16_be:
      return "UTF-16BE";
    case pugi::encoding_utf32_le:
      return "UTF-32LE";
    case pugi::encoding_utf32_be:
      return "UTF-32BE";
    default:
      return document.first_child().attribute("encoding").as_string("UTF-8");
  }
}

std::string decoded(const std::string& bytes) {
  if (bytes.find('\0') == std::string::npos && to_utf8(bytes, "UTF-8")) return bytes;
  const std::string encoding = encoding_of(bytes);
  auto text = to_utf8(bytes, encoding.c_str());
  if (!text || text->find('\0') != std::string::npos) {
    throw BadInput(
        fmt::format("the VM's definition is not text in the encoding {:?}. Save it as UTF-8", encoding));
  }
  // The byte order mark and the declaration were about the old encoding.
  if (text->starts_with("\uFEFF")) text->erase(0, text->find('<'));
  if (text->starts_with("<?xml ")) text->erase(0, text->find('<', 1));
  return *text;
}

// pugixml gives the offset of a node's name, or else of its value.
std::size_t begin_of(pugi::xml_node node) {
  const auto offset = static_cast<std::size_t>(node.offset_debug());
  switch (node.type()) {
    case pugi::node_pcdata:
      return offset;
    case pugi::node_element:
      return offset - std::string_view{"<"}.size();
    case pugi::node_comment:
      return offset - std::string_view{"<!--"}.size();
    case pugi::node_cdata:
      return offset - std::string_view{"<![CDATA["}.size();
    default:
      return offset - std::string_view{"<?"}.size();
  }
}

// Names stay where they were in pugixml's copy of the text.
std::size_t begin_of(pugi::xml_node element, pugi::xml_attribute attribute) {
  return static_cast<std::size_t>(element.offset_debug() + (attribute.name() - element.name()));
}

}  // namespace

XmlText::XmlText(const std::string& bytes) : text_(decoded(bytes)) { parse(); }

pugi::xml_node XmlText::find(const std::string& path) const {
  return root().select_node(path.c_str()).node();
}

void XmlText::append(pugi::xml_node parent, const std::vector<std::string>& lines) {
  if (parent.empty()) return;
  const std::size_t begin = begin_of(parent);
  const std::size_t line_break = line_break_before(begin);
  const std::string margin = line_break != begin ? text_.substr(line_break, begin - line_break)
                             : text_.find("\r\n") != std::string::npos ? "\r\n"
                                                                       : "\n";
  std::string added;
  for (const std::string& line : lines) added += fmt::format("{}  {}", margin, line);

  const std::size_t content = content_of(parent);
  if (text_[content - 2] == '/')
    return replace(content - 2, content, fmt::format(">{}{}</{}>", added, margin, parent.name()));
  const std::size_t at = line_break_before(end_tag_of(parent));
  replace(at, at, added);
}

void XmlText::remove(pugi::xml_node element) {
  if (element.empty()) return;
  const std::size_t begin = begin_of(element);
  const std::size_t end = end_of(element);
  const auto parent = element.parent();
  const std::size_t content = content_of(parent);
  if (text_.find_first_not_of(kWhiteSpace, content) == begin &&
      text_.find_first_not_of(kWhiteSpace, end) == end_tag_of(parent))
    return replace(content - 1, end_of(parent), "/>");
  replace(line_break_before(begin), end, "");
}

void XmlText::set_content(pugi::xml_node element, std::string_view content) {
  if (!element.empty()) replace(content_of(element), end_tag_of(element), content);
}

void XmlText::add_attribute(pugi::xml_node element, std::string_view name, std::string_view value) {
  if (element.empty()) return;
  const std::size_t at = end_of(element, element.last_attribute());
  replace(at, at, fmt::format(" {}='{}'", name, value));
}

void XmlText::remove_attribute(pugi::xml_node element, const char* name) {
  if (const auto attribute = element.attribute(name))
    replace(end_of(element, attribute.previous_attribute()), end_of(element, attribute), "");
}

void XmlText::parse() {
  const auto result = document_.load_buffer(text_.data(), text_.size(), kEveryNode, pugi::encoding_utf8);
  if (!result) {
    const auto line = std::ranges::count(text_.substr(0, static_cast<std::size_t>(result.offset)), '\n') + 1;
    throw BadInput(fmt::format("the VM's definition is not XML: {}, in line {}", result.description(), line));
  }
  if (!document_.find_child([](pugi::xml_node node) { return node.type() == pugi::node_doctype; }).empty())
    throw BadInput("the XML has a DOCTYPE, which cotime does not expand");
}

void XmlText::replace(std::size_t begin, std::size_t end, std::string_view with) {
  text_.replace(begin, end - begin, with);
  parse();
}

std::size_t XmlText::end_of(pugi::xml_node node) const {
  if (!node.next_sibling().empty()) return begin_of(node.next_sibling());
  return node.parent() == document_ ? text_.size() : end_tag_of(node.parent());
}

// With no attribute, the end of the element's name.
std::size_t XmlText::end_of(pugi::xml_node element, pugi::xml_attribute attribute) const {
  if (attribute.empty()) return text_.find_first_of(" \t\r\n/>", begin_of(element));
  const std::size_t quote = text_.find_first_of("'\"", begin_of(element, attribute));
  return text_.find(text_[quote], quote + 1) + 1;
}

std::size_t XmlText::content_of(pugi::xml_node element) const {
  return text_.find('>', end_of(element, element.last_attribute())) + 1;
}

std::size_t XmlText::end_tag_of(pugi::xml_node element) const {
  return text_.rfind("</", end_of(element) - 1);
}

// If only an indent is between them; otherwise `at` itself.
std::size_t XmlText::line_break_before(std::size_t at) const {
  const std::size_t last = std::string_view{text_}.substr(0, at).find_last_not_of(" \t");
  if (last == std::string::npos || text_[last] != '\n') return at;
  return last > 0 && text_[last - 1] == '\r' ? last - 1 : last;
}

std::string in_namespace(std::string_view uri, std::string_view name) {
  return fmt::format("*[local-name()='{}' and namespace-uri()='{}']", name, uri);
}

bool is_bare(pugi::xml_node element) {
  return !element.empty() && !element.select_node("node()[not(self::text()) or normalize-space()]");
}

}  // namespace cotime::vm
