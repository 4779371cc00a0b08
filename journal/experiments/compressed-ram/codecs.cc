// Compares ways to compress one page, on the output of sample_pages.py.
// g++ -O2 -std=c++20 codecs.cc -lzstd -l:liblz4.so.1

#include <zstd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

extern "C" {
int LZ4_compress_default(const char*, char*, int, int);
int LZ4_decompress_safe(const char*, char*, int, int);
void* LZ4_createStream();
int LZ4_loadDict(void*, const char*, int);
int LZ4_compress_fast_continue(void*, const char*, char*, int, int, int);
int LZ4_decompress_safe_usingDict(const char*, char*, int, int, const char*, int);
}

constexpr int kPage = 4096;
struct Record {
  char page[kPage], parent[kPage], sibling[kPage];
};
using Base = const char (Record::*)[kPage];
using Compress = std::function<size_t(const char* page, const char* base, char* out)>;
using Restore = std::function<void(const std::string& frame, const char* base, char* out)>;

std::vector<Record> records;
ZSTD_DCtx* const decompressor = ZSTD_createDCtx();

double Micros() { return clock() * 1e6 / CLOCKS_PER_SEC; }

void Measure(const std::string& name, Base base, Compress compress, Restore restore) {
  std::vector<std::string> frames;
  char out[2 * kPage];
  size_t bytes = 0;
  const double began = Micros();
  for (const Record& record : records) {
    bytes += frames.emplace_back(out, compress(record.page, record.*base, out)).size();
  }
  const double compressed = Micros();
  for (size_t i = 0; i < records.size(); ++i) {
    restore(frames[i], records[i].*base, out);
    if (std::memcmp(out, records[i].page, kPage) != 0) std::abort();
  }
  const double count = records.size();
  std::printf("%-44s %5.1f MiB %5.0f B  compress %5.1f us  restore %4.1f us\n", name.c_str(),
              bytes / 1048576.0, bytes / count, (compressed - began) / count,
              (Micros() - compressed) / count);
}

ZSTD_CCtx* Context(int level, int min_match = 0, int hash_log = 0) {
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, min_match);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, hash_log);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  return context;
}

void Zstd(const std::string& name, ZSTD_CCtx* context, Base base, bool adjacent = true) {
  const bool prefix = base != &Record::page;
  Measure(
      name, base,
      [&](const char* page, const char* older, char* out) {
        static char window[3 * kPage];
        char* input = window + (adjacent ? kPage : 2 * kPage);
        std::memcpy(input, page, kPage);
        if (prefix) ZSTD_CCtx_refPrefix(context, std::memcpy(window, older, kPage), kPage);
        return ZSTD_compress2(context, out, 2 * kPage, input, kPage);
      },
      [&](const std::string& frame, const char* older, char* out) {
        if (prefix) ZSTD_DCtx_refPrefix(decompressor, older, kPage);
        ZSTD_decompressDCtx(decompressor, out, kPage, frame.data(), frame.size());
      });
}

// A bit for each word that differs from the base's, and then those words, through zstd.
void ChangedWords(const std::string& name, ZSTD_CCtx* context, Base base) {
  Measure(
      name, base,
      [&](const char* page, const char* older, char* out) {
        char delta[64 + kPage] = {};
        size_t size = 64;
        for (int word = 0; word < 512; ++word) {
          const bool differs = std::memcmp(page + 8 * word, older + 8 * word, 8) != 0;
          delta[word / 8] |= differs << word % 8;
          if (differs) std::memcpy(delta + size, page + 8 * word, 8), size += 8;
        }
        return ZSTD_compress2(context, out, 2 * kPage, delta, size);
      },
      [&](const std::string& frame, const char* older, char* out) {
        char delta[64 + kPage];
        ZSTD_decompressDCtx(decompressor, delta, sizeof delta, frame.data(), frame.size());
        std::memcpy(out, older, kPage);
        for (int word = 0, at = 64; word < 512; ++word) {
          if (delta[word / 8] >> word % 8 & 1) std::memcpy(out + 8 * word, delta + at, 8), at += 8;
        }
      });
}

int main(int, char** argv) {
  std::ifstream file(argv[1]);
  for (Record record; file.read(record.page, sizeof record);) records.push_back(record);
  std::printf("%zu pages, %.0f MiB\n", records.size(), records.size() / 256.0);

  Measure(
      "LZ4", &Record::page,
      [](auto page, auto, char* out) { return LZ4_compress_default(page, out, kPage, 2 * kPage); },
      [](auto& frame, auto, char* out) {
        LZ4_decompress_safe(frame.data(), out, frame.size(), kPage);
      });
  void* stream = LZ4_createStream();
  Measure(
      "LZ4, parent", &Record::parent,
      [&](auto page, auto older, char* out) {
        LZ4_loadDict(stream, older, kPage);
        return LZ4_compress_fast_continue(stream, page, out, kPage, 2 * kPage, 1);
      },
      [](auto& frame, auto older, char* out) {
        LZ4_decompress_safe_usingDict(frame.data(), out, frame.size(), kPage, older, kPage);
      });
  for (const int level : {-1, 1, 3}) {
    const std::string name = "zstd " + std::to_string(level);
    Zstd(name, Context(level), &Record::page);
    Zstd(name + ", parent", Context(level), &Record::parent);
    Zstd(name + ", parent, not adjacent", Context(level), &Record::parent, false);
    Zstd(name + ", sibling", Context(level), &Record::sibling);
    ChangedWords(name + " of words unlike the parent's", Context(level), &Record::parent);
  }
  for (const int level : {-1, 1}) {
    for (const int min_match : {4, 5, 6, 7}) {
      for (const int hash_log : {11, 13}) {
        Zstd("zstd " + std::to_string(level) + ", parent, match " + std::to_string(min_match) +
                 ", hash " + std::to_string(hash_log),
             Context(level, min_match, hash_log), &Record::parent);
      }
    }
  }
}
