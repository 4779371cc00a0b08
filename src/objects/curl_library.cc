#include "objects/curl_library.h"

#include <dlfcn.h>

namespace coppice {
namespace {

// Earlier ones sign neither a body's hash nor all the headers that S3 wants signed.
constexpr unsigned kOldestVersion = CURL_VERSION_BITS(7, 86, 0);

absl::Status Unusable(std::string_view why) {
  return absl::FailedPreconditionError(fmt::format(
      "s3:// needs libcurl 7.86 or later, such as the package libcurl4 of Debian 12: {}", why));
}

absl::StatusOr<CurlLibrary> Open() {
  void* library = dlopen("libcurl.so.4", RTLD_NOW);
  if (library == nullptr) return Unusable(dlerror());
  bool has_all = true;
  const auto find = [&]<typename Function>(const char* name, Function& function) {
    function = reinterpret_cast<Function>(dlsym(library, name));
    has_all &= function != nullptr;
  };
  CurlLibrary curl;
  decltype(&curl_global_init) global_init = nullptr;
  decltype(&curl_version_info) version_info = nullptr;
  find("curl_global_init", global_init);
  find("curl_version_info", version_info);
  find("curl_easy_init", curl.easy_init);
  find("curl_easy_cleanup", curl.easy_cleanup);
  find("curl_easy_reset", curl.easy_reset);
  find("curl_easy_setopt", curl.easy_setopt);
  find("curl_easy_perform", curl.easy_perform);
  find("curl_easy_getinfo", curl.easy_getinfo);
  find("curl_easy_strerror", curl.easy_strerror);
  find("curl_slist_append", curl.slist_append);
  find("curl_slist_free_all", curl.slist_free_all);
  if (!has_all) return Unusable("this machine's lacks a function");
  if (global_init(CURL_GLOBAL_DEFAULT) != CURLE_OK) return Unusable("this machine's cannot start");
  const curl_version_info_data& found = *version_info(CURLVERSION_FIRST);
  if (found.version_num >= kOldestVersion) return curl;
  return Unusable(fmt::format("this machine has {}", found.version));
}

}  // namespace

absl::StatusOr<const CurlLibrary*> CurlLibrary::Load() {
  static const auto& loaded = *new absl::StatusOr<CurlLibrary>(Open());
  RETURN_IF_ERROR(loaded.status());
  return &*loaded;
}

}  // namespace coppice
