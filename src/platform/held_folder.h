// Lets root work in a folder whose owner may swap it for a link at any moment.
//
// The path is walked one name at a time, and the work then goes through the descriptor that the walk ended
// with.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace cotime::platform {

// Gives `work` another name for the entry, which stays in the same folder. Throws BadInput if root would get
// there by a link of a user who does not own what it leads to. Other users get the path as it is.
void in_held_folder(const std::filesystem::path& entry,
                    const std::function<void(const std::filesystem::path&)>& work);

// Makes that plain file hold `bytes`, in a held folder and through no link. False if it cannot.
[[nodiscard]] bool write_in_held_folder(const std::filesystem::path& file, std::string_view bytes) noexcept;

// The folder's one spelling, with no link in it and no slash at its end. It need not exist. Throws the same.
[[nodiscard]] std::filesystem::path honest_path(const std::filesystem::path& folder);

}  // namespace cotime::platform
