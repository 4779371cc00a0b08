#pragma once

#include "host/api/api.h"

// The calls that carry clusters out of a fleet, and back into one.
namespace coppice::api {

// saving.cc. The last two run on the cluster's owner.
absl::StatusOr<v1::PlanBackupReply> PlanBackup(const StateParts& host,
                                               const v1::PlanBackupRequest& request);
absl::StatusOr<v1::BackupMarksReply> BackupMarks(const StateParts& host,
                                                 const v1::BackupMarksRequest& request);
absl::StatusOr<v1::SavedCluster> SaveCluster(const StateParts& host, const v1::SaveRequest& request,
                                             const Call& call);
absl::Status Export(const StateParts& host, const v1::ExportRequest& request,
                    const Writer<v1::FileChunk>& write, Call& call);

// blob_calls.cc. These run on a spare thread.
absl::StatusOr<v1::ReadBlobsReply> ReadBlobs(const StateParts& host,
                                             const v1::ReadBlobsRequest& request);
absl::StatusOr<v1::FindBlobsReply> FindBlobs(const StateParts& host,
                                             const v1::FindBlobsRequest& request);
absl::StatusOr<v1::WriteBlobsReply> WriteBlobs(const StateParts& host,
                                               const v1::WriteBlobsRequest& request);

// restore.cc
// Checks a v1::SavedCluster whose blobs a client has written here. The caller must have a hold.
absl::StatusOr<tree::Environment> FromSaved(const CreateParts& host, const std::string& bytes);
absl::StatusOr<v1::PlanRestoreReply> PlanRestore(const CreateParts& host,
                                                 const v1::PlanRestoreRequest& request);
absl::StatusOr<v1::RestoreReply> Restore(const CreateParts& host, const v1::RestoreRequest& request,
                                         const tree::Attempt& attempt);

}  // namespace coppice::api
