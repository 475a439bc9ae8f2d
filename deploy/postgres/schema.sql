-- The pacing query's flat rows. For another query, change the group fields and the measures.
-- See docs/how-to/export.md.
CREATE TABLE pacing_rows (
  id text PRIMARY KEY,
  source text NOT NULL,
  kind text NOT NULL,
  window_start bigint NOT NULL,
  window_end bigint,
  shard bigint NOT NULL,
  shards bigint,
  rows bigint,
  campaign_id text,
  region text,
  spend float8, spend_low float8, spend_high float8,
  impressions float8, impressions_low float8, impressions_high float8,
  clicks float8, clicks_low float8, clicks_high float8,
  ctr float8, ctr_low float8, ctr_high float8,
  basis text,
  confidence float8,
  degraded boolean,
  reasons text,
  late boolean,
  cut_by text
);

-- A B-tree refuses long text, and one such campaign would stop the sink, so only its start is indexed.
CREATE INDEX ON pacing_rows (left(campaign_id, 100), window_start);
CREATE INDEX ON pacing_rows (window_start, shard) WHERE kind = 'window';
CREATE INDEX ON pacing_rows (window_start) WHERE kind = 'late';

-- The best answer for each window that has arrived whole: a shard's correction or else its recount, and
-- otherwise its result. A shard's 'window' row arrives after all its other rows. A 'late' row
-- says that a shard's result could not be read in time, although its own rows do not say so.
CREATE VIEW pacing AS
SELECT to_timestamp(r.window_start / 1000.0) AS time,
  id, source, kind, window_start, window_end, shard, shards, rows, campaign_id, region,
  spend, spend_low, spend_high, impressions, impressions_low, impressions_high,
  clicks, clicks_low, clicks_high, ctr, ctr_low, ctr_high, basis, confidence, degraded, reasons,
  r.late OR EXISTS (
    SELECT FROM pacing_rows m
    WHERE m.kind = 'late' AND m.window_start = r.window_start AND m.window_end = r.window_end
      AND m.shard = r.shard AND m.source = r.source) AS late,
  cut_by
FROM pacing_rows r
WHERE r.kind <> 'late'
  AND r.source = (
    SELECT w.source FROM pacing_rows w
    WHERE w.kind = 'window' AND w.window_start = r.window_start AND w.window_end = r.window_end
      AND w.shard = r.shard
    ORDER BY w.source = 'correction' DESC, w.source = 'recount' DESC LIMIT 1)
  AND (
    SELECT count(DISTINCT w.shard) = max(w.shards) FROM pacing_rows w
    WHERE w.kind = 'window' AND w.window_start = r.window_start AND w.window_end = r.window_end);

-- One campaign's spend in each window that starts in [from_ms, to_ms). The 'window' rows add what
-- groups without a row may have had. SUM passes over a null, but a null high means no upper bound.
CREATE FUNCTION campaign_spend(campaign text, from_ms bigint, to_ms bigint)
RETURNS TABLE ("time" timestamptz, estimate float8, low float8, high float8)
LANGUAGE sql STABLE AS $$
  SELECT time, coalesce(sum(spend), 0), sum(spend_low),
         CASE WHEN count(spend_high) = count(*) THEN sum(spend_high) END
  FROM pacing
  WHERE (kind = 'window' OR (left(campaign_id, 100) = left(campaign, 100) AND campaign_id = campaign))
    AND window_start >= from_ms AND window_start < to_ms
  GROUP BY time ORDER BY time
$$;
