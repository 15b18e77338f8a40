package dev.catchup.connector.mysql.repair;

import com.google.common.base.Splitter;
import dev.catchup.connector.mysql.table.TableName;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The filters of one channel, as the server applies them to row events.
 *
 * @param channel a row of SHOW REPLICA STATUS
 */
record ReplicationFilter(List<String> channel) {
  private static final int DO_DATABASE_INDEX = 12;
  private static final int IGNORE_DATABASE_INDEX = 13;
  private static final int DO_TABLE_INDEX = 14;
  private static final int IGNORE_TABLE_INDEX = 15;
  private static final int WILD_DO_TABLE_INDEX = 16;
  private static final int WILD_IGNORE_TABLE_INDEX = 17;
  private static final Pattern LIKE_TOKEN = Pattern.compile("\\\\?(.)", Pattern.DOTALL);

  boolean appliesTable(TableName table) {
    boolean appliesDatabase =
        listRules(DO_DATABASE_INDEX).isEmpty()
            ? !hasName(IGNORE_DATABASE_INDEX, table.schema())
            : hasName(DO_DATABASE_INDEX, table.schema());
    String name = table.schema() + "." + table.table();
    if (!appliesDatabase || hasName(DO_TABLE_INDEX, name)) {
      return appliesDatabase;
    }
    boolean hasNoInclusion =
        listRules(DO_TABLE_INDEX).isEmpty() && listRules(WILD_DO_TABLE_INDEX).isEmpty();
    return !hasName(IGNORE_TABLE_INDEX, name)
        && (hasPattern(WILD_DO_TABLE_INDEX, name)
            || (hasNoInclusion && !hasPattern(WILD_IGNORE_TABLE_INDEX, name)));
  }

  private List<String> listRules(int index) {
    return Splitter.on(',').omitEmptyStrings().splitToList(channel.get(index));
  }

  private boolean hasName(int index, String name) {
    return listRules(index).stream().anyMatch(name::equalsIgnoreCase);
  }

  private boolean hasPattern(int index, String name) {
    return listRules(index).stream().anyMatch(rule -> compileLike(rule).matcher(name).matches());
  }

  private static Pattern compileLike(String rule) {
    String regex =
        LIKE_TOKEN
            .matcher(rule)
            .replaceAll(
                token ->
                    switch (token.group()) {
                      case "%" -> ".*";
                      case "_" -> ".";
                      default -> Matcher.quoteReplacement(Pattern.quote(token.group(1)));
                    });
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }
}
