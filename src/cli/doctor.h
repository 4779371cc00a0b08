#pragma once

#include <string>
#include <vector>

#include "cli/command_line.h"

// What `coppice doctor` looks at. It changes nothing, and goes on past whatever it finds.
namespace coppice::cli {

struct Finding {
  enum Grade { kOk, kWarning, kProblem };

  Grade grade;
  std::string check;  // One word, for scripts.
  std::string seen;
  std::string remedy;  // Unless it is kOk.
};

class Findings {
 public:
  void Ok(std::string check, std::string seen) {
    all.push_back({Finding::kOk, std::move(check), std::move(seen)});
  }
  void Warning(std::string check, std::string seen, std::string remedy) {
    all.push_back({Finding::kWarning, std::move(check), std::move(seen), std::move(remedy)});
  }
  void Problem(std::string check, std::string seen, std::string remedy) {
    all.push_back({Finding::kProblem, std::move(check), std::move(seen), std::move(remedy)});
  }
  // Says so only if nothing else was said of that check.
  void OtherwiseOk(const std::string& check, std::string seen) {
    if (std::ranges::count(all, check, &Finding::check) == 0) Ok(check, std::move(seen));
  }

  std::vector<Finding> all;
};

// Whether this machine would make a good host.
void ExamineMachine(Findings& findings);
// The folder, the way to each endpoint, etcd if this user has its key, and each host.
void ExamineFleet(const Invocation& invocation, Findings& findings);

}  // namespace coppice::cli
