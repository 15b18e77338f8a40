package dev.catchup.connector.postgresql.server;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Options;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.core.BaseConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to one database. Thread-safe. */
public final class Database {
  /** Reads something from a connection. */
  public interface Queries<T> {
    T run(Connection connection) throws SQLException, IOException;
  }

  /** The server type that accepts only the present primary. */
  public static final String PRIMARY = "primary";

  /** Like {@link #PRIMARY}, but accepts a standby if every host of the URL is one. */
  public static final String PREFER_PRIMARY = "preferPrimary";

  static final String APPLICATION_NAME = "catchup";

  private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final Pattern HOST_LIST = Pattern.compile("(?<=^jdbc:postgresql://)[^/?]*,[^/?]*");
  private static final int MAX_FETCH_BYTE_COUNT = 16 << 20;
  private static final int SHORT_SOCKET_TIMEOUT_MILLIS = 5000;
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROBE_POLL_INTERVAL = Duration.ofMillis(2);

  /** A verdict may rest on the former server for this long after its address has moved. */
  private static final Duration MOVE_DELAY = Duration.ofSeconds(3);

  /**
   * The first group gives each value one text form on every server. A standby refuses the
   * serializable level. The timeouts make the server release the locks, the snapshot and the slot
   * of an agent that is paused or unreachable.
   */
  private static final String SESSION_SETTINGS =
      """
      SET TimeZone = 'UTC'; SET DateStyle = 'ISO, YMD'; SET IntervalStyle = 'iso_8601';
      SET extra_float_digits = 3; SET bytea_output = 'hex'; SET lc_monetary = 'C';
      SET quote_all_identifiers = off; SET default_transaction_isolation = 'read committed';
      SET row_security = off; SET default_transaction_read_only = on; SET jit = off;
      SET max_parallel_workers_per_gather = 0; SET statement_timeout = '60s';
      SET lock_timeout = '2s'; SET idle_in_transaction_session_timeout = '60s';
      SET idle_session_timeout = '60s'; SET wal_sender_timeout = '60s';
      SET tcp_user_timeout = '60s'
      """;

  /**
   * A database in SQL_ASCII converts nothing, but fails a query whose result is invalid in the
   * client's encoding. Every byte is valid in this one, for which the driver has no charset, so
   * that it stays with the JVM's UTF-8.
   */
  private static final String ACCEPT_ALL_BYTES = "SET client_encoding = 'LATIN6'";

  private final Driver driver = new Driver();
  private final String url;

  /** Shared with {@link #pinHost}, so that a new password reaches open sessions. */
  private final Properties properties;

  private final boolean requiresPrimary;

  /** Null if the URL has one host, or if the driver selects among them. */
  private final @Nullable HostSelector selector;

  /** Shared with {@link #pinHost}. Null for one of {@link #listHosts}, whose sessions are short. */
  private final @Nullable AddressCheck addressCheck;

  /** A new connection delays the server's writers. */
  private final RateLimiter probeLimiter = RateLimiter.create(1);

  /** Reads the options; {@code serverType} selects among the hosts of the URL. */
  public Database(Options options, String serverType) {
    this(options, "url", serverType);
  }

  /** Takes the URL from the option {@code urlOptionName}. */
  public Database(Options options, String urlOptionName, String serverType) {
    properties = new Properties();
    String jdbcUrl = UrlPolicy.convertToJdbcUrl(options.getString(urlOptionName));
    UrlPolicy.checkUrl(urlOptionName, jdbcUrl);
    requiresPrimary = serverType.equals(PRIMARY);
    // The driver would accept a former primary, and refuse one that is read-only by default.
    boolean selectsHost = requiresPrimary || serverType.equals(PREFER_PRIMARY);
    // A parameter of the URL would override the property of the same name.
    url =
        UrlPolicy.removeParameters(
            jdbcUrl,
            "binaryTransfer|binaryTransferEnable|binaryTransferDisable|user|password"
                + (selectsHost ? "|targetServerType" : ""));
    selector =
        selectsHost && listHostUrls().size() > 1
            ? new HostSelector(listHostUrls(), this::openProbeConnection)
            : null;
    addressCheck = new AddressCheck(this::openProbeConnection);
    options.findString("user").ifPresent(user -> PGProperty.USER.set(properties, user));
    options.findString("password").ifPresent(text -> PGProperty.PASSWORD.set(properties, text));
    // As properties, the URL's credentials can be replaced while a reader runs.
    Properties urlProperties = requireNonNull(Driver.parseURL(jdbcUrl, properties));
    for (PGProperty credential : List.of(PGProperty.USER, PGProperty.PASSWORD)) {
      if (!jdbcUrl.equals(UrlPolicy.removeParameters(jdbcUrl, credential.getName()))) {
        credential.set(properties, credential.getOrDefault(urlProperties));
      }
    }
    if (TlsPolicy.needsDefaultVerification(url)) {
      PGProperty.SSL_MODE.set(properties, "verify-full");
    }
    PGProperty.APPLICATION_NAME.set(properties, APPLICATION_NAME);
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "16");
    PGProperty.TARGET_SERVER_TYPE.set(properties, selectsHost ? "any" : serverType);
    PGProperty.ALLOW_ENCODING_CHANGES.set(properties, true);
    PGProperty.HOST_RECHECK_SECONDS.set(properties, 1);
    PGProperty.CONNECT_TIMEOUT.set(properties, 5);
    PGProperty.SOCKET_TIMEOUT.set(properties, 45);
    PGProperty.CANCEL_SIGNAL_TIMEOUT.set(properties, 2);
    // Query results must have the text form that the change feed has.
    PGProperty.BINARY_TRANSFER.set(properties, false);
    // The driver enables these two in spite of that, from a statement's sixth execution on.
    PGProperty.BINARY_TRANSFER_DISABLE.set(properties, "POINT,BOX");
  }

  private Database(
      String url,
      Properties properties,
      boolean requiresPrimary,
      @Nullable AddressCheck addressCheck) {
    this.addressCheck = addressCheck;
    this.requiresPrimary = requiresPrimary;
    selector = null;
    this.url = url;
    this.properties = properties;
  }

  /**
   * Returns this database on the host of {@code connection} alone. A scan of one host must not be
   * merged with the feed of another.
   */
  public Database pinHost(Connection connection) throws SQLException {
    return new Database(findHostUrl(connection), properties, requiresPrimary, addressCheck);
  }

  /** Throws if another server has replaced that of {@code connection}. Does not block. */
  public void checkHost(Connection connection) throws SQLException {
    if (selector != null && selector.isSuperseded(connection.getMetaData().getURL())) {
      throw new SQLException("another host of the URL has become a primary");
    }
    if (addressCheck != null && addressCheck.hasMoved(connection)) {
      throw new SQLException("the address of the URL now leads to another server");
    }
  }

  /** Throws if the address of a new {@code connection} has just led to another server. */
  public void checkAddressIsSettled(Connection connection) throws SQLException {
    if (addressCheck != null && addressCheck.hasChangedWithin(connection, MOVE_DELAY)) {
      throw new SQLException("the address of the URL has just led to another server");
    }
  }

  /**
   * Brings {@link #checkHost} up to date, at most once per second. Waits only briefly for a host
   * that does not answer.
   */
  public void probeHosts() {
    if (addressCheck == null || !probeLimiter.tryAcquire()) {
      return;
    }
    // The selector's probes are logins too.
    if (selector == null) {
      addressCheck.startProbes();
    } else {
      selector.startProbes();
    }
    long deadlineNanos = System.nanoTime() + PROBE_TIMEOUT.toNanos();
    while ((selector == null ? addressCheck.isProbing() : selector.isProbing())
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(PROBE_POLL_INTERVAL.toNanos());
    }
  }

  /** Keeps a lower timeline from being selected while a host of the URL does not answer. */
  public void recordTimeline(String systemId, long timeline) {
    if (selector != null) {
      selector.recordTimeline(systemId, timeline);
    }
  }

  /** Returns whether {@code other} differs at most in {@code user} and {@code password}. */
  public boolean hasSameTarget(Database other) {
    return url.equals(other.url);
  }

  /** Returns whether both URLs list the same hosts and ports. */
  public boolean hasSameAddress(Database other) {
    return listAddresses().equals(other.listAddresses());
  }

  public void adoptCredentials(Database other) {
    PGProperty.USER.set(properties, PGProperty.USER.getOrDefault(other.properties));
    PGProperty.PASSWORD.set(properties, PGProperty.PASSWORD.getOrDefault(other.properties));
  }

  /** Returns this database on each host of the URL, whether that is a primary or a standby. */
  public List<Database> listHosts() {
    Properties hostProperties = new Properties();
    hostProperties.putAll(properties);
    PGProperty.TARGET_SERVER_TYPE.set(hostProperties, "any");
    return listHostUrls().stream()
        .map(hostUrl -> UrlPolicy.removeParameters(hostUrl, "targetServerType"))
        .map(hostUrl -> new Database(hostUrl, hostProperties, false, null))
        .toList();
  }

  public Connection openConnection() throws SQLException {
    return connect(properties, SESSION_SETTINGS);
  }

  /** Opens a connection on which a fetch of too many bytes fails; see {@link #isResultTooLarge}. */
  public Connection openScanConnection() throws SQLException {
    Properties scanProperties = new Properties();
    scanProperties.putAll(properties);
    PGProperty.MAX_RESULT_BUFFER.set(scanProperties, MAX_FETCH_BYTE_COUNT);
    // The prepared query of a range of tuple IDs is planned once, and never as a sequential scan.
    return connect(
        scanProperties,
        SESSION_SETTINGS + "; SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan");
  }

  /** Opens a connection with short timeouts. */
  public Connection openLookupConnection() throws SQLException {
    Connection connection =
        connect(properties, SESSION_SETTINGS + "; SET statement_timeout = '3s'");
    connection.setNetworkTimeout(Runnable::run, SHORT_SOCKET_TIMEOUT_MILLIS);
    return connection;
  }

  /** Runs an operator's queries on a connection of their own, with a short timeout. */
  public <T> T runQueries(Queries<T> queries) throws IOException {
    try (Connection connection = openLookupConnection()) {
      return queries.run(connection);
    } catch (SQLException e) {
      throw convertException(e);
    }
  }

  /** Returns the least time that the server has taken to answer an empty query. */
  public static Duration measureRoundTrip(Connection connection) throws SQLException {
    long minNanos = Long.MAX_VALUE;
    for (int index = 0; index < ROUND_TRIP_SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      executeStatement(connection, "");
      minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
    }
    return Duration.ofNanos(minNanos);
  }

  public Connection openReplicationConnection(Duration roundTrip) throws SQLException {
    Properties replicationProperties = new Properties();
    replicationProperties.putAll(properties);
    PGProperty.REPLICATION.set(replicationProperties, "database");
    PGProperty.PREFER_QUERY_MODE.set(replicationProperties, "simple");
    PGProperty.RECEIVE_BUFFER_SIZE.set(
        replicationProperties, FeedSocketFactory.computeBufferByteCount(roundTrip));
    PGProperty.SOCKET_FACTORY.set(replicationProperties, FeedSocketFactory.class.getName());
    // The creation of a slot waits for every open write transaction.
    return connect(replicationProperties, SESSION_SETTINGS + "; SET lock_timeout = '30s'");
  }

  public static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns whether the database's text values need not be valid in any encoding. */
  public static boolean storesAnyBytes(Connection connection) throws SQLException {
    return "SQL_ASCII"
        .equals(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
  }

  /** The driver gives this failure no code of its own. It has closed the connection. */
  public static boolean isResultTooLarge(SQLException exception) {
    return String.valueOf(exception.getMessage()).contains("maxResultBuffer");
  }

  /** The driver's reads ignore an interrupt, so each loop over them calls this. */
  public static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while reading the table");
    }
  }

  /** Asks the server, over another connection, to end the running command. */
  static void cancelCommand(Connection connection) {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException e) {
      LOGGER.debug("Cannot cancel a command", e);
    }
  }

  /** Closes the socket, even if another thread is blocked on it. */
  public static void abortConnection(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      LOGGER.debug("Cannot abort a connection", e);
    }
  }

  /** Joins the lines of the server's detail and hint, because a reason is shown on one line. */
  public static IOException convertException(SQLException exception) {
    String message = String.valueOf(exception.getMessage()).replaceAll("\\R\\s*", "; ");
    return INSUFFICIENT_PRIVILEGE.equals(exception.getSQLState())
        ? new ConfigurationMismatchException(
            message
                + "; the role needs REPLICATION, SELECT on the table, and BYPASSRLS if it has policies")
        : new IOException(message, exception);
  }

  private Connection connect(Properties connectionProperties, String settings) throws SQLException {
    Connection connection =
        logIn(selector == null ? url : selector.selectUrl(), connectionProperties);
    try {
      if (requiresPrimary
          && "on"
              .equals(connection.unwrap(PGConnection.class).getParameterStatus("in_hot_standby"))) {
        throw new SQLException("option 'url' names no primary: each host is a standby");
      }
      boolean hasTransactionTimeout = connection.getMetaData().getDatabaseMajorVersion() >= 17;
      executeStatement(
          connection, settings + (hasTransactionTimeout ? "; SET transaction_timeout = 0" : ""));
      if (storesAnyBytes(connection)) {
        executeStatement(connection, ACCEPT_ALL_BYTES);
      }
      return connection;
    } catch (SQLException e) {
      abortConnection(connection);
      throw e;
    }
  }

  private List<String> listAddresses() {
    Properties parsed = requireNonNull(Driver.parseURL(url, null));
    return List.of(
        requireNonNull(PGProperty.PG_HOST.getOrDefault(parsed)),
        requireNonNull(PGProperty.PG_PORT.getOrDefault(parsed)));
  }

  private List<String> listHostUrls() {
    Matcher hosts = HOST_LIST.matcher(url);
    return hosts.find()
        ? Arrays.stream(hosts.group().split(",")).map(this::formatHostUrl).toList()
        : List.of(url);
  }

  private String findHostUrl(Connection connection) throws SQLException {
    return formatHostUrl(
        connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec().toString());
  }

  private String formatHostUrl(String host) {
    return HOST_LIST.matcher(url).replaceFirst(Matcher.quoteReplacement(host));
  }

  private Connection openProbeConnection(String hostUrl) throws SQLException {
    Properties probeProperties = new Properties();
    probeProperties.putAll(properties);
    PGProperty.SOCKET_TIMEOUT.set(probeProperties, SHORT_SOCKET_TIMEOUT_MILLIS / 1000);
    return logIn(hostUrl, probeProperties);
  }

  private Connection logIn(String hostUrl, Properties connectionProperties) throws SQLException {
    long startNanos = System.nanoTime();
    Connection connection = openDriverConnection(hostUrl, connectionProperties);
    try {
      if (addressCheck != null) {
        addressCheck.recordLogin(findHostUrl(connection), connection, startNanos);
      }
      return connection;
    } catch (SQLException e) {
      abortConnection(connection);
      throw e;
    }
  }

  private Connection openDriverConnection(String hostUrl, Properties connectionProperties)
      throws SQLException {
    try {
      return requireNonNull(driver.connect(hostUrl, connectionProperties));
    } catch (SQLException e) {
      if (PGProperty.SSL_MODE.isPresent(properties) && String.valueOf(e).contains("SSL")) {
        String hint = " (sslmode defaults to verify-full; set sslrootcert or sslmode in the url)";
        throw new SQLException(e.getMessage() + hint, e.getSQLState(), e);
      }
      throw e;
    }
  }
}
