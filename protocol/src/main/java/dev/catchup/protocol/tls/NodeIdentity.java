package dev.catchup.protocol.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** The node that a certificate names: its subject is {@code CN=<name>, OU=<role>}. */
public record NodeIdentity(Role role, String name) {
  /** The kind of node. */
  public enum Role {
    MONITOR,
    AGENT;

    /** Returns the value of the subject's {@code OU}. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Reads the subject, without verifying the certificate. */
  public static NodeIdentity parseCertificate(X509Certificate certificate)
      throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      LdapName name = new LdapName(subject);
      return new NodeIdentity(
          Role.valueOf(getAttribute(name, "OU").toUpperCase(Locale.ROOT)),
          getAttribute(name, "CN"));
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new CertificateException(
          "expected a subject with one CN and one OU of monitor or agent, but found " + subject, e);
    }
  }

  @Override
  public String toString() {
    return role + " '" + name + "'";
  }

  private static String getAttribute(LdapName subject, String type) {
    List<Rdn> matches =
        subject.getRdns().stream().filter(rdn -> rdn.getType().equalsIgnoreCase(type)).toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(type + " occurs " + matches.size() + " times");
    }
    return matches.getFirst().getValue().toString();
  }
}
