#pragma once

#include <cstddef>
#include <type_traits>

namespace coppice {

// Whether fields of these types take up exactly `bytes`, with no padding in or between them.
template <typename... Fields>
constexpr bool FieldsFill(size_t bytes) {
  return (std::has_unique_object_representations_v<Fields> && ...) &&
         (sizeof(Fields) + ...) == bytes;
}

}  // namespace coppice
