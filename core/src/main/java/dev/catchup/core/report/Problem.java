package dev.catchup.core.report;

/**
 * The cause of an UNKNOWN status.
 *
 * @param detail a sentence for the operator that names the failed link; never document contents
 */
public record Problem(Reason reason, String detail) {}
