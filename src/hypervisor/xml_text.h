// An XML document that is edited as text, so that every byte which an edit does not touch stays as its author
// wrote it: layout, quotes, character references and a template's lines.
#pragma once

#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace cotime::vm {

class XmlText {
 public:
  // Text that is not UTF-8 is converted to it. Throws BadInput unless it is XML.
  explicit XmlText(const std::string& bytes);

  [[nodiscard]] const std::string& xml() const { return text_; }
  [[nodiscard]] pugi::xml_node root() const { return document_.document_element(); }
  // The first element that an XPath from the root selects.
  [[nodiscard]] pugi::xml_node find(const std::string& path) const;

  // Each edit ends the life of every node. One whose element is empty does nothing.
  void append(pugi::xml_node parent, const std::vector<std::string>& lines);
  void remove(pugi::xml_node element);
  void set_content(pugi::xml_node element, std::string_view content);  // Requires that it has some.
  void add_attribute(pugi::xml_node element, std::string_view name, std::string_view value);
  void remove_attribute(pugi::xml_node element, const char* name);

 private:
  void parse();
  void replace(std::size_t begin, std::size_t end, std::string_view with);
  [[nodiscard]] std::size_t end_of(pugi::xml_node node) const;
  [[nodiscard]] std::size_t end_of(pugi::xml_node element, pugi::xml_attribute attribute) const;
  [[nodiscard]] std::size_t content_of(pugi::xml_node element) const;
  [[nodiscard]] std::size_t end_tag_of(pugi::xml_node element) const;
  [[nodiscard]] std::size_t line_break_before(std::size_t at) const;

  std::string text_;
  pugi::xml_document document_;
};

// A step of an XPath. It selects by namespace, whatever prefix the document gives that.
[[nodiscard]] std::string in_namespace(std::string_view uri, std::string_view name);

// True if it holds nothing but white space.
[[nodiscard]] bool is_bare(pugi::xml_node element);

}  // namespace cotime::vm
