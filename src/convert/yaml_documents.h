#pragma once

#include <yaml-cpp/yaml.h>

#include <string>
#include <vector>

namespace coppice::convert {

// YAML::LoadAll, except that it throws at a stray comma, where that never returns.
std::vector<YAML::Node> LoadDocuments(const std::string& text);

// What these keys lead to, also by way of merge keys. A null node if there is nothing there.
YAML::Node At(const YAML::Node& top, std::initializer_list<const char*> keys);

}  // namespace coppice::convert
