#pragma once

#include "images/buildah.h"

// Puts what an instruction reads in a folder of its own, where buildah cannot give it as Docker
// would. `preceding` is the Dockerfile's text up to that instruction.
namespace coppice::images {

// Fills in variables as in a here-document: a backslash escapes, and quotes mean nothing.
absl::StatusOr<std::string> ExpandInStage(const std::string& text, const std::string& preceding,
                                          Buildah& buildah);

// Has a COPY take its here-documents, if it has any, from files.
absl::Status PrepareDocuments(Instruction& copy, const std::string& preceding, Buildah& buildah);

// Copies a mount's source, without the context's ignored files, to the same path in a new folder.
// Returns that folder's name.
absl::StatusOr<std::string> CopyForMount(const BindMount& mount,
                                         const std::filesystem::path& context, Buildah& buildah);

}  // namespace coppice::images
