#include "objects/archive.h"

#include <thread>

#include "base/file.h"
#include "store/store_fixture.h"
#include "tree/daemon.h"

namespace coppice {
namespace {

// SeaweedFS, listening only on loopback, with one bucket.
class S3Server {
 public:
  static const S3Server& Get() {
    static const S3Server server;
    return server;
  }
  ~S3Server() { daemon_.Kill(); }

  S3Options Options(const std::string& prefix) const {
    return {.bucket_url = "http://" + address_ + "/tests",
            .prefix = prefix,
            .region = "us-east-1",
            .access_key = "access",
            .secret_key = "secret"};
  }

 private:
  S3Server() {
    const std::string program = (folder_.path() / "weed").string();
    const std::string fetch = fmt::format("'{}' '{}'", FETCH_SEAWEEDFS, program);
    EXPECT_EQ(std::system(fetch.c_str()), 0);
    const std::string config = (folder_.path() / "s3.json").string();
    EXPECT_TRUE(
        WriteFile(
            config,
            R"({"identities": [{"name": "tests", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "access", "secretKey": "secret"}]}]})")
            .ok());
    std::vector<std::string> command = {program,
                                        "server",
                                        "-s3",
                                        "-s3.config=" + config,
                                        "-dir=" + folder_.path().string(),
                                        "-ip=127.0.0.1",
                                        "-ip.bind=127.0.0.1",
                                        "-master.telemetry=false",
                                        "-s3.port.iceberg=0",
                                        "-master.peers=none",
                                        "-master.volumeSizeLimitMB=256",
                                        "-volume.max=16",
                                        "-volume.minFreeSpace=0"};
    for (const char* part : {"master", "volume", "filer", "s3"}) {
      address_ = FreeLoopbackAddress().value();
      const int port = std::stoi(address_.substr(address_.find(':') + 1));
      command.push_back(fmt::format("-{}.port={}", part, port));
      command.push_back(fmt::format("-{}.port.grpc={}", part, port + 1));
    }
    for (const char* part : {"filer", "s3"}) {
      command.push_back(
          fmt::format("-{0}.localSocket={1}/{0}.sock", part, folder_.path().string()));
    }
    EXPECT_EQ(daemon_.Start(command, Daemon::Lifetime::kDiesWithThisThread,
                            Daemon::Priority::kOrdinary, {"PATH"}),
              absl::OkStatus());
    const auto bucket = S3Bucket(Options("")).value();
    const auto serves = [&] {
      bucket->Put("", "").IgnoreError();  // With no key, this makes the bucket.
      return bucket->Put("ready", "yes").ok();
    };
    EXPECT_EQ(daemon_.AwaitServing(serves, std::chrono::seconds(120)), absl::OkStatus());
  }

  const TemporaryFolder folder_;
  Daemon daemon_{"SeaweedFS", folder_.path() / "pid", folder_.path() / "log"};
  std::string address_;
};

// Counts a real bucket's reads, and spoils its writes on demand.
class Watched final : public Bucket {
 public:
  explicit Watched(Bucket& real) : real_(real) {}

  absl::Status Put(const std::string& key, std::string_view bytes) override {
    if (--puts_left < 0) return absl::ResourceExhaustedError("full");
    return real_.Put(key, shortens_writes ? bytes.substr(1) : bytes);
  }
  absl::Status MakeTopFolder(const std::string& name) override { return real_.MakeTopFolder(name); }
  absl::StatusOr<std::string> Get(const std::string& key, std::optional<Extent> extent) override {
    ASSIGN_OR_RETURN(std::string bytes, real_.Get(key, extent));
    ++gets;
    got_bytes += bytes.size();
    return bytes;
  }
  absl::StatusOr<std::vector<std::string>> List(const std::string& folder) override {
    return real_.List(folder);
  }
  absl::Status Delete(const std::string& key) override { return real_.Delete(key); }

  std::atomic<int> puts_left = INT32_MAX;
  bool shortens_writes = false;
  std::atomic<uint64_t> gets = 0;
  std::atomic<uint64_t> got_bytes = 0;

 private:
  Bucket& real_;
};

class ArchiveTest : public StoreFixture, public testing::WithParamInterface<std::string> {
 protected:
  ArchiveTest() { EXPECT_EQ(archive_.WriteMark(), absl::OkStatus()); }

  std::unique_ptr<Bucket> MakeBucket() {
    if (GetParam() == "folder") return OpenBucket(objects_.path().string()).value();
    static int count = 0;
    return S3Bucket(S3Server::Get().Options(fmt::format("a lab's/fleets+{}/", ++count))).value();
  }
  BlobSource Source() { return std::bind_front(&Store::ReadSound, store_.get()); }
  std::string FolderOf(const std::string& fleet) const { return fleet + "/" + ToHex(checkpoint_); }

  // Copies the checkpoint into an empty store, which then has it whole.
  absl::Status Restore(Archive& archive) {
    ASSIGN_OR_RETURN(const auto archived, archive.Open(name_));
    const TemporaryFolder folder;
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> empty, Store::Open(folder.path() / "store"));
    RETURN_IF_ERROR(CopyBlobs(std::bind_front(&ArchivedCheckpoint::Read, archived), SinkOf(*empty),
                              {&checkpoint_, 1}, /*threads=*/2));
    return empty->Verify(checkpoint_);
  }

  const TemporaryFolder objects_;
  const std::unique_ptr<Bucket> real_ = MakeBucket();
  Watched bucket_{*real_};
  Archive archive_{bucket_, "a"};
  const std::string memory_ = Noise(12_MiB);
  const Hash checkpoint_ = pager_->Save(FilesOf(memory_)).value();
  const ArchiveName name_{checkpoint_, 7};
};

TEST_P(ArchiveTest, ACheckpointComesBackWholeAndOnePageCostsOneSmallRead) {
  EXPECT_TRUE(absl::IsNotFound(archive_.Open(name_).status()));
  ASSERT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  EXPECT_EQ(Restore(archive_), absl::OkStatus());

  const auto archived = archive_.Open(name_).value();
  const std::string page =
      NodeBlob(0, AsBytes(std::string_view(memory_).substr(5_MiB, kPageBytes)));
  bucket_.gets = bucket_.got_bytes = 0;
  const std::vector<Hash> hashes = {HashOfBlob(page), HashOfBlob("another checkpoint's"),
                                    HashOfBlob(page)};
  const std::vector<FramedBlob> blobs = archived->Read(hashes).value();
  ASSERT_EQ(blobs.size(), 1);
  EXPECT_EQ(blobs[0].blob, page);
  EXPECT_EQ(bucket_.gets, 1);
  EXPECT_LT(bucket_.got_bytes, 2 * kPageBytes);
}

TEST_P(ArchiveTest, AnyObjectThatIsWrongShortOrMissingIsNoticedAndWritingAgainMendsIt) {
  ASSERT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  const std::vector<std::string> keys = bucket_.List(FolderOf("a")).value();
  ASSERT_GT(keys.size(), 3);
  for (const std::string& key : keys) {
    const std::string sound = bucket_.Get(key, std::nullopt).value();
    std::string flipped = sound;
    flipped[sound.size() / 2] ^= 0x55;
    for (const std::string& spoilt : {flipped, sound.substr(0, sound.size() - 1), std::string()}) {
      ASSERT_EQ(bucket_.Put(key, spoilt), absl::OkStatus());
      EXPECT_TRUE(absl::IsUnavailable(Restore(archive_))) << key;
      EXPECT_TRUE(absl::IsUnavailable(archive_.ReadThrough(name_).status())) << key;
    }
    ASSERT_EQ(bucket_.Delete(key), absl::OkStatus());
    EXPECT_EQ(Restore(archive_).code(), absl::StatusCode::kNotFound);
    EXPECT_EQ(archive_.ReadThrough(name_).status().code(), absl::StatusCode::kNotFound);
    ASSERT_EQ(bucket_.Put(key, sound), absl::OkStatus());
  }
  for (const std::string& key : keys) ASSERT_EQ(bucket_.Put(key, "wrong"), absl::OkStatus());
  ASSERT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  EXPECT_EQ(Restore(archive_), absl::OkStatus());
}

TEST_P(ArchiveTest, AWriteThatFailsLeavesNoIndexAndDeletingClearsWhatItLeft) {
  bucket_.puts_left = 2;
  EXPECT_TRUE(absl::IsResourceExhausted(archive_.Write(Source(), name_)));
  bucket_.puts_left = INT32_MAX;
  bucket_.shortens_writes = true;
  EXPECT_TRUE(absl::IsUnavailable(archive_.Write(Source(), name_)));
  bucket_.shortens_writes = false;
  for (const bool is_missing : {true, false}) {
    const BlobSource spoilt = [&](std::span<const Hash> hashes) {
      std::vector<FramedBlob> blobs = store_->ReadSound(hashes);
      if (blobs.size() < 50) return blobs;
      is_missing ? blobs.pop_back() : void(blobs.back().frame = blobs.front().frame);
      return blobs;
    };
    EXPECT_TRUE(absl::IsDataLoss(archive_.Write(spoilt, name_)));
  }
  EXPECT_TRUE(absl::IsNotFound(archive_.Open(name_).status()));

  EXPECT_FALSE(bucket_.List(FolderOf("a")).value().empty());
  EXPECT_EQ(archive_.Delete(name_), absl::OkStatus());
  EXPECT_TRUE(bucket_.List(FolderOf("a")).value().empty());
}

TEST_P(ArchiveTest, TwoFleetsWithTheSameCheckpointCannotHarmEachOther) {
  Archive other(bucket_, "ab");  // One id begins with the other.
  ASSERT_EQ(other.WriteMark(), absl::OkStatus());
  ASSERT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(other.Open(name_).status()));
  ASSERT_EQ(other.Write(Source(), name_), absl::OkStatus());
  ASSERT_EQ(archive_.Delete(name_), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(archive_.Open(name_).status()));
  EXPECT_EQ(Restore(other), absl::OkStatus());
}

TEST_P(ArchiveTest, TwoHostsMayWriteOneCheckpointAtOnce) {
  {
    const std::jthread rival([&] { EXPECT_EQ(archive_.Write(Source(), name_), absl::OkStatus()); });
    EXPECT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  }
  EXPECT_EQ(Restore(archive_), absl::OkStatus());
}

TEST_P(ArchiveTest, ACheckpointStoresOnlyWhatItsBaseLacksAndNeedsThatBase) {
  std::string earlier = memory_;
  earlier[5_MiB] ^= 1;
  const ArchiveName base{pager_->Save(FilesOf(earlier)).value(), 1};
  ASSERT_EQ(archive_.Write(Source(), base), absl::OkStatus());
  ASSERT_EQ(archive_.Write(Source(), name_, base), absl::OkStatus());
  uint64_t bytes = 0;
  const std::vector<std::string> keys = bucket_.List(FolderOf("a")).value();
  for (const std::string& key : keys) bytes += bucket_.Get(key, std::nullopt)->size();
  EXPECT_LT(bytes, 32_KiB);
  Archive on_another_host(bucket_, "a");
  EXPECT_EQ(Restore(on_another_host), absl::OkStatus());

  EXPECT_EQ(archive_.FindObjects(base), absl::OkStatus());
  ASSERT_EQ(archive_.Delete(base), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(archive_.FindObjects(base)));
  EXPECT_FALSE(Restore(archive_).ok());
}

TEST_P(ArchiveTest, DeletingOneGenerationLeavesAnother) {
  const ArchiveName earlier{checkpoint_, 6};
  ASSERT_EQ(archive_.Write(Source(), earlier), absl::OkStatus());
  ASSERT_EQ(archive_.Write(Source(), name_), absl::OkStatus());
  ASSERT_EQ(archive_.Delete(earlier), absl::OkStatus());
  EXPECT_EQ(archive_.ListGenerations(checkpoint_).value(), std::vector{name_});
  EXPECT_EQ(Restore(archive_), absl::OkStatus());
}

INSTANTIATE_TEST_SUITE_P(, ArchiveTest, testing::Values("folder", "s3"),
                         [](const auto& each) { return each.param; });

TEST(Bucket, OnlyAStoreThatAnswersCanSayThatAnObjectIsAbsent) {
  const auto code_of = [](const S3Options& options) {
    return S3Bucket(options).value()->Get("absent", std::nullopt).status().code();
  };
  S3Options options = S3Server::Get().Options("");
  EXPECT_EQ(code_of(options), absl::StatusCode::kNotFound);
  options.bucket_url += "-misspelt";
  EXPECT_EQ(code_of(options), absl::StatusCode::kUnavailable);
  options.secret_key = "wrong";
  EXPECT_EQ(code_of(options), absl::StatusCode::kPermissionDenied);
  options.bucket_url = "http://" + FreeLoopbackAddress().value() + "/tests";
  EXPECT_EQ(code_of(options), absl::StatusCode::kUnavailable);

  const TemporaryFolder folder;
  const auto unmounted = FolderBucket(folder.path() / "unmounted");
  EXPECT_TRUE(absl::IsUnavailable(unmounted->Get("a/b", std::nullopt).status()));
  EXPECT_TRUE(absl::IsUnavailable(unmounted->Put("a/b", "bytes")));
  EXPECT_TRUE(absl::IsUnavailable(unmounted->List("a").status()));
}

TEST(Bucket, NothingIsWrittenToABareMountPoint) {
  const TemporaryFolder mount_point;
  const auto bucket = FolderBucket(mount_point.path());
  EXPECT_TRUE(absl::IsUnavailable(Archive(*bucket, "fleet").WriteNote(1, "note")));
  EXPECT_TRUE(std::filesystem::is_empty(mount_point.path()));
}

TEST(Bucket, AListOfSeveralPagesIsWhole) {
  constexpr size_t kObjects = 1100;
  const auto bucket = S3Bucket(S3Server::Get().Options("long/")).value();
  for (size_t i = 0; i < kObjects; ++i) {
    ASSERT_EQ(bucket->Put(fmt::format("list/{}", i), "x"), absl::OkStatus());
  }
  const std::vector<std::string> keys = bucket->List("list").value();
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), kObjects);
}

TEST(Bucket, APlaceIsReadAsPeopleTypeIt) {
  setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1/", 1);
  setenv("AWS_ACCESS_KEY_ID", "access", 1);
  unsetenv("AWS_SECRET_ACCESS_KEY");
  EXPECT_NE(OpenBucket("s3://lab").status().message().find("AWS_SECRET_ACCESS_KEY"),
            std::string::npos);
  setenv("AWS_SECRET_ACCESS_KEY", "secret", 1);
  const S3Options options = S3Options::From("s3://lab//runs/june/").value();
  EXPECT_EQ(options.bucket_url, "http://127.0.0.1:1/lab");
  EXPECT_EQ(options.prefix, "runs/june/");
  for (const char* place : {"s3://", "s3://lab/../other", "gs://lab", ""}) {
    EXPECT_TRUE(absl::IsInvalidArgument(OpenBucket(place).status())) << place;
  }
}

}  // namespace
}  // namespace coppice
