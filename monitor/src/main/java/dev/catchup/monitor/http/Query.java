package dev.catchup.monitor.http;

import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.verdict.ViewShard;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The validated query parameters of one request. An empty value counts as absent. */
final class Query {
  private final QueryParams parameters;

  /**
   * Rejects any other parameter than {@code allowedNames}, because a typo would widen the query.
   */
  Query(ServiceRequestContext context, String... allowedNames) {
    parameters = context.queryParams();
    for (String name : parameters.names()) {
      if (!List.of(allowedNames).contains(name)) {
        throw createError(
            "unknown query parameter '" + name + "'; expected one of " + List.of(allowedNames));
      }
      if (parameters.getAll(name).size() > 1) {
        throw createError("query parameter '" + name + "' is given more than once");
      }
    }
  }

  static int parseNumber(String name, String value) {
    if (!value.matches("[0-9]{1,9}")) {
      throw createError(name + " must be an integer from 0 to 999999999, but is '" + value + "'");
    }
    return Integer.parseInt(value);
  }

  Optional<String> findText(String name) {
    return Optional.ofNullable(parameters.get(name)).filter(value -> !value.isEmpty());
  }

  Optional<Integer> findNumber(String name) {
    return findText(name).map(value -> parseNumber(name, value));
  }

  /** Ignores letter case. */
  <E extends Enum<E>> Optional<E> findEnum(String name, Class<E> type) {
    List<E> constants = List.of(type.getEnumConstants());
    return findText(name)
        .map(
            value ->
                constants.stream()
                    .filter(constant -> constant.name().equalsIgnoreCase(value))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            createError(
                                name
                                    + " must be one of "
                                    + constants
                                    + ", but is '"
                                    + value
                                    + "'")));
  }

  /** Combines the parameters {@code view} and {@code shard}. */
  Predicate<ViewShard> createViewShardFilter() {
    String view = findText("view").orElse(null);
    int shard = findNumber("shard").orElse(-1);
    return viewShard ->
        (view == null || view.equals(viewShard.view()))
            && (shard < 0 || shard == viewShard.shard());
  }

  /** Returns a 404, so that a misspelled filter does not read as an absence of problems. */
  ApiException createNoMatchError() {
    return new ApiException(
        HttpStatus.NOT_FOUND,
        "no view-shard matches the query '" + parameters.toQueryString() + "'");
  }

  private static ApiException createError(String message) {
    return new ApiException(HttpStatus.BAD_REQUEST, message);
  }
}
