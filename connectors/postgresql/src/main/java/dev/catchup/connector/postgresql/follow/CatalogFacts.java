package dev.catchup.connector.postgresql.follow;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.postgresql.table.Relations;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the catalog says of a table's relations, apart from the properties whose change is known to
 * be harmless, or is handled by a comparison of schemas. Any other change may have altered rows
 * without the feed. A new relation and a new column add facts, and change none.
 *
 * @param digestsByOid for each relation, the number of its facts in the high 16 bits, and a hash of
 *     them
 */
public record CatalogFacts(Map<Long, Long> digestsByOid) {
  static final CatalogFacts NONE = new CatalogFacts(Map.of());

  private static final int HASH_BIT_COUNT = 48;

  /**
   * A relation can leave its parent or its published schema and return within one transaction,
   * which only the xmin of the linking row shows. With its parameter in a subquery, it is planned
   * once.
   */
  private static final String QUERY =
      """
      SELECT c.oid, concat(
          ARRAY(SELECT concat(
              ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = member ORDER BY inhseqno),
              ARRAY(SELECT xmin FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = member
                AND refclassid = 'pg_namespace'::regclass))
            FROM unnest(c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid))) member),
          to_jsonb(c) - '{relname, relowner, relacl, reloptions, relam, relfilenode, reltablespace,
            reltoastrelid, relpages, reltuples, relallvisible, relallfrozen, relfrozenxid, relminmxid,
            relnatts, relchecks, relhasindex, relhasrules, relhastriggers, relhassubclass,
            relrowsecurity, relforcerowsecurity, relreplident}'::text[])
        || ARRAY(SELECT md5((to_jsonb(a) - '{attname, attisdropped, atttypid, atttypmod, attlen,
            attbyval, attalign, attndims, attcollation, attstorage, attcompression, attnotnull,
            atthasdef, attidentity, atthasmissing, attmissingval, attstattarget, attacl, attoptions,
            attcacheoff}'::text[])::text)
          FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
      FROM pg_class c WHERE c.oid = ANY ((SELECT ?::oid[])::oid[])
      """;

  /** The present facts, and whether one of the earlier ones has changed. */
  record Comparison(CatalogFacts present, boolean hasChange) {}

  Comparison compareWithCatalog(Connection connection, Relations relations) throws SQLException {
    Map<Long, Long> digests = new HashMap<>();
    boolean hasChange = false;
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setArray(1, connection.createArrayOf("int8", relations.oids().toArray()));
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        List<String> facts = List.of((String[]) result.getArray(2).getArray());
        Long earlier = digestsByOid.get(result.getLong(1));
        if (earlier != null) {
          int earlierCount = (int) Math.min(earlier >>> HASH_BIT_COUNT, facts.size());
          hasChange |= earlier != computeDigest(facts.subList(0, earlierCount));
        }
        digests.put(result.getLong(1), computeDigest(facts));
      }
    }
    return new Comparison(new CatalogFacts(Map.copyOf(digests)), hasChange);
  }

  private static long computeDigest(List<String> facts) {
    long hash = Hashing.xxh3_64().hashCharsToLong(facts.toString());
    return ((long) facts.size() << HASH_BIT_COUNT) | (hash >>> (Long.SIZE - HASH_BIT_COUNT));
  }
}
