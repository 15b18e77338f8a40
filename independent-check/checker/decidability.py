"""When a key cannot be judged, by the rows "Behind the history" and "Compaction" of docs/guarantees.md."""

import math

from deployment.topology import SOURCE_AGENTS

# An audit round has certainly seen a gap, or an entry, of this age.
OBSERVATION_SECONDS = 3
# A source agent writes a checkpoint every 60 rounds.
MAX_CHECKPOINT_AGE_SECONDS = 70


class Decidability:
    """The conditions for one key of one view-shard."""

    def __init__(self, truth, history, key):
        self._truth, self._history, self._key = truth, history, key

    def get_watermark_time(self, time):
        """Returns the commit time of the first entry that the copy had not applied at time."""
        return self._history.source_log.get_entry_above(self._history.get_progress(time)).latest

    def list_agents_without_history(self, time):
        """Returns the source agents whose history may have restarted above the copy's watermark."""
        if not self._is_lagging(time):
            return []
        start = self.get_watermark_time(time)
        return [agent for agent in SOURCE_AGENTS if self._truth.availability.has_history_restart(agent, start, time)]

    def is_on_compacted_log(self, time):
        return self._truth.plan["source"] == "kafka-compacted" and self._is_lagging(time)

    def is_superseded(self, time):
        version = self._get_last_version(time)
        return version is not None and version.position > self._history.get_progress(time)

    def is_history_unavailable(self, time):
        """The copy is behind a history, and the source lacks the key or may have written it since the watermark."""
        agents = self.list_agents_without_history(time)
        if not agents:
            return False
        return self._is_unexpected_record(time) or self.is_superseded(time) or self._has_snapshot_position(agents, time)

    def is_lag_by_compaction(self, row, time):
        """row is absent or an older version. Wrong content is covered only by is_history_unavailable."""
        is_wrong_content = row is not None and row[0] < 0
        return not is_wrong_content and self.is_on_compacted_log(time) and self.is_superseded(time)

    def may_hidden_entry_end_gap(self, gap_start, time):
        """Every source agent missed entries. In PostgreSQL, the watermark must also have passed those that one saw."""
        if self.list_agents_without_history(time) != SOURCE_AGENTS or not self.is_history_unavailable(time):
            return False
        last_read_time = self.get_watermark_time(time) + OBSERVATION_SECONDS
        return self._truth.plan["source"] != "postgresql" or all(
            self._truth.availability.has_history_restart(agent, gap_start, last_read_time) for agent in SOURCE_AGENTS
        )

    def _is_lagging(self, time):
        return self.get_watermark_time(time) <= time - OBSERVATION_SECONDS

    def _get_last_version(self, time):
        versions = self._history.source_log.get_versions(self._key)
        return next((entry for entry in reversed(versions) if entry.earliest <= time), None)

    def _is_absent_in_source(self, time):
        version = self._get_last_version(time)
        return version is None or version.changes[self._key] is None

    def _is_unexpected_record(self, time):
        gap = self._history.get_last_possible_gap(self._key, time)
        return self._is_absent_in_source(time) and gap is not None and time <= gap.end

    def _has_snapshot_position(self, agents, time):
        """A PostgreSQL snapshot does not date a row that is newer than the agent's checkpoint."""
        if self._truth.plan["source"] != "postgresql" or self._is_absent_in_source(time):
            return False
        version, watermark_time = self._get_last_version(time), self.get_watermark_time(time)
        for outage in self._truth.availability.list_restarts(agents, watermark_time, time):
            checkpoint_times = {"empty_disk": -math.inf, "old_disk": self._truth.end["start"]}
            if version.latest > checkpoint_times.get(outage["action"], outage["start"] - MAX_CHECKPOINT_AGE_SECONDS):
                return True
        return False
