package dev.catchup.monitor.http.support;

import java.util.List;

/** The part of a list that the parameters {@code offset} and {@code limit} select. */
public record Page(int offset, int limit) {
  public static Page parse(Query query) {
    return new Page(
        query.findNumber("offset").orElse(0), query.findNumber("limit").orElse(Integer.MAX_VALUE));
  }

  public <T> List<T> selectRows(List<T> rows) {
    return rows.stream().skip(offset).limit(limit).toList();
  }
}
