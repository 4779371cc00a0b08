// A confined engine can open no file, so it opens the one for a sanitizer's reports beforehand.

#include <sanitizer/common_interface_defs.h>

[[gnu::constructor]] static void OpenReport() { __sanitizer_get_report_path(); }
