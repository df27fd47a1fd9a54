// Encodes RESP2 and RESP3 replies.
#ifndef PAIRKV_RESP_REPLY_WRITER_H_
#define PAIRKV_RESP_REPLY_WRITER_H_

#include <cstdint>
#include <string_view>

#include "commands/reply_builder.h"
#include "common/byte_buffer.h"

namespace pairkv::resp {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

class ReplyWriter final : public commands::ReplyBuilder {
 public:
  ReplyWriter(ByteBuffer& output, Protocol protocol) : output_(output), protocol_(protocol) {}

  void set_protocol(Protocol protocol) { protocol_ = protocol; }

  void WriteOk() { output_.Append("+OK\r\n"); }
  // These two replace line breaks with spaces, so that quoted input cannot forge a reply.
  void WriteStatus(std::string_view text) override { WriteLine('+', text); }
  void WriteError(std::string_view text) override { WriteLine('-', text); }
  void WriteInteger(int64_t number) override { WriteHeader(':', number); }
  void WriteString(std::string_view bytes) override;
  // A string that redis-cli prints without quotes.
  void WriteVerbatimText(std::string_view text);
  void WriteNull() override { output_.Append(is_resp3() ? "_\r\n" : "$-1\r\n"); }
  void WriteNullArray() { output_.Append(is_resp3() ? "_\r\n" : "*-1\r\n"); }
  void WriteArrayHeader(size_t element_count) override;
  void WriteMapHeader(size_t pair_count) override;
  void WriteSetHeader(size_t element_count) override;
  void WriteBoolean(bool is_true) override;
  void WriteDouble(std::string_view text) override;
  void WriteEncoded(std::string_view reply) { output_.Append(reply); }

 private:
  bool is_resp3() const { return protocol_ == Protocol::kResp3; }
  void WriteHeader(char marker, int64_t number);
  void WriteLine(char marker, std::string_view text);

  ByteBuffer& output_;
  Protocol protocol_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REPLY_WRITER_H_
