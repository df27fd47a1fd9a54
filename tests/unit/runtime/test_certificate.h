// Self-signed certificates for TLS tests.
#ifndef PAIRKV_TESTS_UNIT_RUNTIME_TEST_CERTIFICATE_H_
#define PAIRKV_TESTS_UNIT_RUNTIME_TEST_CERTIFICATE_H_

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "runtime/event_loop.h"

namespace pairkv {

// Returns options that present a new certificate for `alternative_names` and trust only it.
inline TlsOptions WriteCertificate(const std::string& path, const char* alternative_names) {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* certificate = X509_new();
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_set_pubkey(certificate, key);
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>("test"), -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_EXTENSION* extension =
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_names);
  X509_add_ext(certificate, extension, -1);
  X509_sign(certificate, key, nullptr);
  BIO* file = BIO_new_file(path.c_str(), "w");
  PEM_write_bio_X509(file, certificate);
  PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr);
  BIO_free(file);
  X509_EXTENSION_free(extension);
  X509_free(certificate);
  EVP_PKEY_free(key);
  return {path, path, path};
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_RUNTIME_TEST_CERTIFICATE_H_
