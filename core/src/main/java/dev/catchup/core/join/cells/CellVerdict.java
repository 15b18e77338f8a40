package dev.catchup.core.join.cells;

import dev.catchup.core.round.JoinState;
import java.util.List;

/**
 * How the cells of one stored record compare with the versions of the joined rows.
 *
 * @param validUntil every cell is correct through this position, or {@link Positions#NONE}
 * @param isUndecidable only versions that cannot be decoded or enumerated may explain the record
 * @param isCorrupt the cell that is unexplained first has content that no known versions yield
 * @param hasOnlyWrongCounts {@code fieldNames} has only counts, and at least one
 * @param readsFormerRows it rests on rows that the record no longer joins, whose changes add no
 *     entry to the derived log
 * @param fieldNames of the nodes with a cell that is not correct through the threshold
 */
public record CellVerdict(
    long validUntil,
    JoinState state,
    boolean isUndecidable,
    boolean isCorrupt,
    boolean hasOnlyWrongCounts,
    boolean readsFormerRows,
    List<String> fieldNames) {}
