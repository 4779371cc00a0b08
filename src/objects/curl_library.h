#pragma once

#include <curl/curl.h>

#include "base/status.h"

namespace coppice {

// The machine's own libcurl, loaded when it is first needed. Linking it would add 3 to 9 ms to
// every `coppice` command, and some thirty libraries to the package.
struct CurlLibrary {
  static absl::StatusOr<const CurlLibrary*> Load();

  decltype(&curl_easy_init) easy_init = nullptr;
  decltype(&curl_easy_cleanup) easy_cleanup = nullptr;
  decltype(&curl_easy_reset) easy_reset = nullptr;
  decltype(&curl_easy_setopt) easy_setopt = nullptr;
  decltype(&curl_easy_perform) easy_perform = nullptr;
  decltype(&curl_easy_getinfo) easy_getinfo = nullptr;
  decltype(&curl_easy_strerror) easy_strerror = nullptr;
  decltype(&curl_slist_append) slist_append = nullptr;
  decltype(&curl_slist_free_all) slist_free_all = nullptr;
};

}  // namespace coppice
