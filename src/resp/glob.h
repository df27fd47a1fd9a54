// Redis's glob patterns. fnmatch(3) does not fit, because keys may contain NUL bytes.
#ifndef PAIRKV_RESP_GLOB_H_
#define PAIRKV_RESP_GLOB_H_

#include <string_view>

namespace pairkv::resp {

// Supports *, ?, [abc], [^a-c] and \x. Takes at most pattern.size() * text.size() steps.
bool MatchGlob(std::string_view pattern, std::string_view text);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GLOB_H_
