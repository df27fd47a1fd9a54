// Roles and the passwords that grant them, on every port.
#ifndef PAIRKV_PROTOCOL_CREDENTIALS_H_
#define PAIRKV_PROTOCOL_CREDENTIALS_H_

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace pairkv {

// Each role includes the ones before it.
enum class Role : uint8_t { kNone, kApplication, kAdmin, kCluster };

// The password of one role. Copies share their values, so ReplaceValues reaches every part of a
// process. All copies belong to one thread.
class Password {
 public:
  // NOLINTBEGIN(google-explicit-constructor): it stands for the string that it presents.
  Password(std::string value = "") : Password(std::vector<std::string>{std::move(value)}) {}
  Password(const char* value) : Password(std::string(value)) {}
  // The value that outgoing connections present.
  operator const std::string&() const { return values_->front(); }
  // NOLINTEND(google-explicit-constructor)
  // The first of `values` is presented. During a rotation, the second is also accepted.
  explicit Password(std::vector<std::string> values)
      : values_(std::make_shared<std::vector<std::string>>(std::move(values))) {}

  bool empty() const { return values_->front().empty(); }
  const std::vector<std::string>& values() const { return *values_; }
  std::string& GetPresentedValue() const { return values_->front(); }
  bool MatchesValue(std::string_view candidate) const;
  void ReplaceValues(const Password& other) { *values_ = other.values(); }

 private:
  std::shared_ptr<std::vector<std::string>> values_;  // Has at least one element.
};

struct Credentials {
  Password application_password;
  Password admin_password;
  Password cluster_password;
  Password metrics_password;  // Grants no Role, so only the route /metrics accepts it.
  using Listeners = std::list<std::function<void()>>;
  std::shared_ptr<Listeners> listeners = std::make_shared<Listeners>();  // Shared by all copies.

  bool empty() const {
    return application_password.empty() && admin_password.empty() && cluster_password.empty();
  }

  // Returns the highest role that `password` grants. Without any password configured, everybody
  // has every role; otherwise an empty password grants nothing.
  Role Authenticate(std::string_view password) const;

  // Changes all copies, and then calls their listeners.
  void ReplacePasswords(const Credentials& other);
  // `listener` stays registered while the result exists, and must not add or remove a listener.
  [[nodiscard]] std::shared_ptr<void> AddListener(std::function<void()> listener) const;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CREDENTIALS_H_
