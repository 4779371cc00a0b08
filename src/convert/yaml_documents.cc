#include "convert/yaml_documents.h"

#include <yaml-cpp/eventhandler.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace coppice::convert {
namespace {

// At a token that can begin no value, yaml-cpp gives an empty document and does not move on.
class StallDetector final : public YAML::EventHandler {
 public:
  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(last_start_, mark.pos) == mark.pos)
      throw YAML::ParserException(mark, "a comma, or some other mark, is outside any list or map");
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnScalar(const YAML::Mark&, const std::string&, YAML::anchor_t,
                const std::string&) override {}
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                  YAML::EmitterStyle::value) override {}
  void OnMapEnd() override {}

 private:
  int last_start_ = -1;
};

YAML::Node ValueOf(const YAML::Node& map, const char* key) {
  constexpr size_t kMostMerged = 256;  // A map can be merged into itself.
  std::vector<YAML::Node> maps = {map};
  for (size_t i = 0; i < std::min(maps.size(), kMostMerged); ++i) {
    const YAML::Node each = maps[i];
    if (each.IsSequence() && i > 0) {
      for (const YAML::Node& merged : each) maps.push_back(merged);
    }
    if (!each.IsMap()) continue;
    if (each[key]) return each[key];
    if (each["<<"]) maps.push_back(each["<<"]);
  }
  return {};
}

}  // namespace

std::vector<YAML::Node> LoadDocuments(const std::string& text) {
  std::istringstream stream(text);
  YAML::Parser parser(stream);
  for (StallDetector detector; parser.HandleNextDocument(detector);) {
  }
  return YAML::LoadAll(text);
}

YAML::Node At(const YAML::Node& top, std::initializer_list<const char*> keys) {
  YAML::Node node = top;
  for (const char* key : keys) node.reset(ValueOf(node, key));
  return node;
}

}  // namespace coppice::convert
